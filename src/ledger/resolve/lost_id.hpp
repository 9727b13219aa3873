// How `ledger lost` names a lost outcome. No spreadsheet takes its text for a number or a date.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "ledger/keys/key.hpp"

namespace seawall::ledger {

struct LostId {
  Key key{};
  std::uint64_t attempts = 0;  ///< A digest, so that the id is void once anything more has been tried.

  /// In either letter case.
  static std::optional<LostId> parse(const std::string& text) {
    constexpr size_t kDash = 2 * sizeof(Key);
    constexpr size_t kDigits = kDash + 2 * sizeof attempts;
    if (text.size() != kDigits + 1 || text[kDash] != '-' ||
        std::ranges::count_if(text, absl::ascii_isxdigit) != kDigits)
      return std::nullopt;
    return LostId{*parse_key(absl::HexStringToBytes(text.substr(0, kDash))),
                  std::stoull(text.substr(kDash + 1), nullptr, 16)};
  }

  [[nodiscard]] std::string to_string() const {
    return fmt::format("{:02x}-{:016x}", fmt::join(key, ""), attempts);
  }

  bool operator==(const LostId&) const = default;
};

}  // namespace seawall::ledger
