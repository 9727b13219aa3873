// Finds the server name in a ClientHello, however that is cut into records and segments. It answers nothing.
#pragma once

#include "proxy/tls/context.hpp"

namespace seawall::proxy {

/// The record with which a server says that it has no such name (RFC 6066).
constexpr std::string_view kUnrecognizedNameAlert{"\x15\x03\x03\x00\x02\x02\x70", 7};

/// For OpenSSL's callback on a hello. Empty if that has no name.
std::string name_in_hello(SSL* session);

class HelloReader {
 public:
  /// A longer hello is refused, counting its records' headers.
  static constexpr size_t kMostBytes = size_t{64} << 10;

  /// Takes the next bytes of the connection.
  void feed(std::string_view bytes);
  [[nodiscard]] bool needs_input() const { return needs_input_; }
  /// Empty if the hello has none, and nothing if the bytes were no hello.
  [[nodiscard]] const std::optional<std::string>& server_name() const { return server_name_; }

 private:
  static int on_hello(SSL* session, int* alert, void*);

  TlsSession session_;  // it never gets past the hello
  size_t bytes_ = 0;
  bool needs_input_ = true;
  std::optional<std::string> server_name_;
};

}  // namespace seawall::proxy
