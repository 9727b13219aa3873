// Which requests a rule is for, and its text: all that follows the action in
//
//   drop requests method POST path /v1/tokens header User-Agent "bot/1.*"
//   limit 100 requests path /v1/* per account every 1m
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rules/record.hpp"

namespace seawall::rules {

struct RequestField {
  enum class Kind : std::uint8_t { service, method, from, account, ja4, path, header, without };

  Kind kind{};
  std::string header;  ///< In lower case, with dashes for underscores.

  auto operator<=>(const RequestField&) const = default;
};

struct RequestCondition {
  RequestField field;
  std::string value;  ///< A prefix, a digest in hex, or a pattern for matches_pattern().

  auto operator<=>(const RequestCondition&) const = default;
};

struct RequestMatch {
  std::vector<RequestCondition> conditions;  ///< All must hold. The cheapest come first.
  std::optional<RequestField> per;           ///< Each of its values has a limit of its own.
  LogTime period_s = 1;                      ///< Of a limit.
  LogTime lifetime_s = 0;                    ///< No part of the key.

  /// `text` begins with the word "requests". Throws InputError.
  static RequestMatch parse(std::string_view text);
  /// The same for every spelling. parse() reads its text back.
  [[nodiscard]] RequestKey key() const;
  /// Whether it holds for all the requests of a service.
  [[nodiscard]] bool is_sweeping() const;
  /// Throws InputError if it would keep a value of one of these. parse() knows only the usual names.
  void require_no_value_of(const std::vector<std::string>& credential_headers) const;
};

/// Up to the first # outside double quotes.
std::string_view without_comment(std::string_view line);
/// As one word of a rule: in double quotes if it needs them.
std::string as_word(std::string_view text);

}  // namespace seawall::rules
