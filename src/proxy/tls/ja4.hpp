// JA4, a fingerprint of the software that sent a TLS ClientHello, such as
// t13d1516h2_8daaf6152771_e5627efa2ab1.
#pragma once

#include <array>
#include <string_view>

namespace seawall::proxy {

class Ja4 {
 public:
  Ja4() = default;
  /// `hello` is the whole handshake message, from its type on. Any bytes give some fingerprint.
  explicit Ja4(std::string_view hello);

  /// Empty if it was made from no hello.
  [[nodiscard]] std::string_view text() const { return {text_.data(), text_[0] == 0 ? 0 : text_.size()}; }

 private:
  std::array<char, 36> text_{};
};

}  // namespace seawall::proxy
