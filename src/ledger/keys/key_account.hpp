// The text that stands for an account in a key. Stored keys are hashes of it, so its form must stay.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::ledger {

/// Names and values, in the request's order.
using AccountFields = std::vector<std::pair<std::string_view, std::string_view>>;

/// `names` is how many account headers the scope has. Several are told apart by their names.
inline std::string account_text(std::string subject, const AccountFields& fields, size_t names) {
  std::vector<std::string> lines;
  for (const auto& [name, value] : fields) {
    if (names == 1) {
      lines.emplace_back(value);
    } else if (!value.empty()) {
      lines.push_back(absl::AsciiStrToLower(std::string(name)).append(": ").append(value));
    }
  }
  if (names > 1) std::ranges::sort(lines);
  for (const std::string& line : lines) subject.append(subject.empty() ? "" : "\n").append(line);
  return subject;
}

}  // namespace seawall::ledger
