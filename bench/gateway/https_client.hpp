// One client's connection. It uses the lab's TLS, whose handshake costs a fraction of the server's, so that
// the clients are not the first to run out of CPU.
#pragma once

#include "lab/traffic/tls/client.hpp"
#include "proxy/http/parser.hpp"
#include "proxy/io/stream.hpp"

namespace seawall::bench {

class HttpsClient {
 public:
  HttpsClient(proxy::Poller& poller, proxy::Fiber& fiber, UniqueFd socket, lab::traffic::tls::Context& tls);

  /// The handshake's last message leaves with the first request.
  proxy::Task<bool> connect(Instant deadline);
  [[nodiscard]] bool was_let_in() const { return was_let_in_; }
  /// False if the connection ended before the answer did.
  proxy::Task<bool> ask(std::string_view request, proxy::Parser& answer);

 private:
  proxy::Task<bool> flush();
  proxy::Task<bool> receive(std::string& data, Instant deadline);

  proxy::Stream tcp_;
  std::string unsent_;
  lab::traffic::tls::Client tls_;
  bool was_let_in_ = false;
};

}  // namespace seawall::bench
