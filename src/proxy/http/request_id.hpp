// The name by which a client, the application, the access log and the ledger all know one request.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace seawall::proxy {

constexpr std::string_view kRequestIdField = "Seawall-Request-Id";

/// 80 random bits, so it says nothing of a gateway or its load. It has no digits, which could spell an
/// address, and no vowels.
class RequestId {
 public:
  static RequestId draw();
  static std::optional<RequestId> parse(std::string_view text);

  [[nodiscard]] std::string_view text() const { return {letters_.data(), letters_.size()}; }

 private:
  std::array<char, 20> letters_{};
};

}  // namespace seawall::proxy
