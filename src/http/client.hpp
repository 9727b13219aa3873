// A blocking HTTP client that keeps its connection open. One thread may use it at a time.
#pragma once

#include <memory>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/time.hpp"
#include "http/api.hpp"

namespace seawall::http {

class Client {
 public:
  /// Plain HTTP on a Unix socket.
  explicit Client(const Path& socket);
  /// HTTPS to a controller, as the holder of a profile. A call ends early if the controller falls silent.
  Client(const Endpoint& controller, const Path& profile_folder);

  /// Status 0 means that no answer came, and then the body says why.
  Response send(const Request& request, Duration timeout);

 private:
  explicit Client(std::string base_url);

  std::string base_url_;
  std::unique_ptr<void, void (*)(void*)> curl_;
  std::unique_ptr<int> socket_;                   // of the latest connection to a controller
  std::unique_ptr<void, void (*)(void*)> probe_;  // the settings for a bare handshake
};

/// One call to anybody's server, without a proxy or redirects. It blocks. The answer's body is discarded, and
/// status 0 is as above.
Response post_json(const std::string& url, const std::string& body, Duration timeout);

}  // namespace seawall::http
