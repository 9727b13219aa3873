#include "proxy/keys/credentials.hpp"

#include <algorithm>
#include <array>

namespace seawall::proxy {

bool is_usual_credential(const Field& field) {
  return std::ranges::any_of(kUsualCredentials, [&](std::string_view name) { return field.is(name); });
}

bool holds_token(const Field& field) {
  static constexpr auto kPlaceholders = std::to_array<std::string_view>(
      {"", "Bearer", "Basic", "Token", "null", "undefined", "none", "nil", "anonymous", "Og==" /* ":" */});
  const std::string_view last_word =
      std::string_view(field.value).substr(field.value.find_last_of(" \t") + 1);
  return std::ranges::none_of(kPlaceholders,
                              [&](std::string_view word) { return same_ignoring_case(word, last_word); });
}

}  // namespace seawall::proxy
