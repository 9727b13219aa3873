// Serves the API over HTTP/1.1. What a caller may do follows from the door that it came through.
#pragma once

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/loop.hpp"
#include "http/allowance.hpp"
#include "http/api.hpp"
#include "identity/profile.hpp"

namespace seawall::http {

/// Of each port or socket, and of each user with a certificate.
constexpr size_t kMaxConnections = 512;

/// Connections last as long as the loop runs, so this must too.
class Server {
 public:
  /// Between all connections.
  struct Shared {
    Handler handler;
    Allowance connections{kMaxConnections};
    Allowance bytes{3 * kMaxBodyBytes};  ///< Of bodies that come in, and of answers that wait to be read.
  };

  Server(Loop& loop, Handler handler) : loop_(loop), shared_{std::move(handler)} {}

  /// Whoever may open the socket may write.
  void listen_on_socket(const Path& path);
  /// Anyone on this machine may read.
  void listen_on_loopback(std::uint16_t port);
  /// Users show a certificate that `profile`, as it is at each call, admits as a reader or writer.
  void listen_with_tls(const Endpoint& endpoint, const identity::Profile& profile);

 private:
  Loop& loop_;
  Shared shared_;
};

}  // namespace seawall::http
