// The ClientHello that nearly every client sends: TLS 1.3 in one record, with a key share of X25519.
#pragma once

#include <optional>
#include <string_view>

#include "proxy/tls/cipher_suite.hpp"

namespace seawall::proxy {

/// Its views point into the record.
struct UsualHello {
  static constexpr size_t kShareBytes = 32;
  static constexpr std::uint16_t kX25519 = 0x001d;
  static constexpr std::string_view kProtocol = "http/1.1";

  /// Nothing if the record is malformed, or asks for anything that this does not describe.
  static std::optional<UsualHello> parse(std::string_view record);

  [[nodiscard]] bool accepts_signature(std::uint16_t scheme) const;

  std::string_view message;  ///< From its type on.
  std::string_view session_id;
  CipherSuite::Id suite{};  ///< The server's choice, which uses SHA-256.
  std::string_view share;
  std::string_view signature_schemes;
  std::string_view server_name;
  bool asks_for_protocol = false;  ///< By ALPN, and kProtocol is among them.
  bool limits_certificates = false;

  std::string_view ticket;  ///< Empty unless it wants to resume.
  std::string_view binder;
  std::string_view before_binder;  ///< The part of the message that the binder covers.
};

}  // namespace seawall::proxy
