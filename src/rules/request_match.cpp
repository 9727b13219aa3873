#include "rules/request_match.hpp"

#include <array>

#include "base/error.hpp"
#include "rules/patterns.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

using Kind = RequestField::Kind;

constexpr std::array<std::string_view, 8> kFields = {"service", "method", "from",   "account",
                                                     "ja4",     "path",   "header", "without"};
constexpr size_t kMaxConditions = 8;
constexpr LogTime kLongestPeriod = 24 * 3600;

/// Between double quotes, two of them stand for one.
std::string take_word(std::string_view& rest, std::string_view after) {
  rest = trim_start(rest);
  if (rest.empty()) throw InputError("a value is missing after '{}'", after);
  std::string word;
  bool is_quoted = false;
  for (; !rest.empty() && (is_quoted || !absl::ascii_isspace(rest[0])); rest.remove_prefix(1)) {
    if (!absl::ascii_isprint(rest[0]))
      throw InputError(
          "a request rule takes printable ASCII and straight quotes; write * or, in a path, %XX");
    if (is_quoted && rest.starts_with("\"\"")) {
      word += '"';
      rest.remove_prefix(1);
    } else if (rest[0] == '"') {
      is_quoted = !is_quoted;
    } else if (rest[0] == '\'' && !is_quoted) {
      throw InputError("a value goes in double quotes, not single ones");
    } else {
      word += rest[0];
    }
  }
  if (is_quoted) throw InputError("a closing double quote is missing");
  return word;
}

bool is_made_of(std::string_view word, std::string_view punctuation) {
  return !word.empty() && std::ranges::all_of(word, [&](char c) {
    return absl::ascii_isalnum(c) || punctuation.find(c) != std::string_view::npos;
  });
}

std::string header_name(const std::string& text) {
  std::string name = absl::AsciiStrToLower(text);
  std::ranges::replace(name, '_', '-');
  return name;
}

std::optional<RequestField> take_field(std::string_view word, std::string_view& rest) {
  const auto* name = std::ranges::find(kFields, word);
  if (name == kFields.end()) return std::nullopt;
  RequestField field{static_cast<Kind>(name - kFields.begin())};
  if (field.kind == Kind::header || field.kind == Kind::without) {
    field.header = header_name(take_word(rest, word));
    if (!is_made_of(field.header, "-_.")) throw InputError("'{}' needs a header's name, with no colon", word);
  }
  return field;
}

bool may_hold_credential(std::string_view header) {
  constexpr std::array kParts = {"auth", "key", "token", "secret", "cookie", "signature", "password"};
  return std::ranges::any_of(kParts, [&](const char* part) { return absl::StrContains(view(header), part); });
}

[[noreturn]] void refuse_credential(std::string_view header) {
  throw InputError("{} may hold a credential, which no rule keeps; use 'account'", quote(header));
}

std::string path_pattern(const std::string& text) {
  if (!text.starts_with('/') || text.find_first_of("?#;") != std::string::npos)
    throw InputError("a path begins with / and has no ?, # or ;");
  if (absl::StrContains(absl::AsciiStrToLower(text), "%2a"))
    throw InputError("a path cannot have %2A, since * always stands for any text");
  const auto path = normal_path(text);
  if (!path) throw InputError("a path cannot have '..' in it");
  return path->ends_with("*/") ? path->substr(0, path->size() - 1) : *path;
}

// No error repeats what may be a credential.
std::string canonical_value(const RequestField& field, const std::string& text) {
  switch (field.kind) {
    case Kind::from:
      if (const auto prefix = Prefix::parse(text)) return unmapped(*prefix).to_string();
      throw InputError("'from' needs an address or a prefix, not {}", quote(text));
    case Kind::account:
      if (text.size() != 16 || !std::ranges::all_of(text, absl::ascii_isxdigit))
        throw InputError(
            "'account' needs the 16 hex digits that `seawall rules account` gives for a credential");
      return absl::AsciiStrToLower(text);
    case Kind::path:
      return path_pattern(text);
    case Kind::header:
      if (text != "*" && may_hold_credential(field.header)) refuse_credential(field.header);
      return text;
    case Kind::ja4:
      if (text.size() != 36 && text.find('*') == std::string::npos)
        throw InputError("'ja4' needs a fingerprint such as t13d1516h2_8daaf6152771_e5627efa2ab1");
      [[fallthrough]];
    default:
      if (!is_made_of(text, "-_.*"))
        throw InputError("{} is not one {}", quote(text), kFields[static_cast<size_t>(field.kind)]);
      return field.kind == Kind::method ? absl::AsciiStrToUpper(text) : absl::AsciiStrToLower(text);
  }
}

std::string words_of(const RequestField& field) {
  const std::string name(kFields[static_cast<size_t>(field.kind)]);
  return field.header.empty() ? name : name + " " + field.header;
}

std::string path_text(std::string_view pattern) {
  if (pattern.size() > 1 && pattern.ends_with('/')) pattern.remove_suffix(1);
  std::string text;
  for (const char c : pattern) {
    const bool is_plain = is_made_of({&c, 1}, "/*-._~!$&()+,=:@");
    text += is_plain ? std::string(1, c) : fmt::format("%{:02x}", static_cast<std::uint8_t>(c));
  }
  return text;
}

}  // namespace

RequestMatch RequestMatch::parse(std::string_view text) {
  RequestMatch match;
  take_word(text, "");
  std::vector<std::string> seen;
  while (!trim_start(text).empty()) {
    std::string word = absl::AsciiStrToLower(take_word(text, ""));
    if (word == "for") {
      match.lifetime_s = parse_lifetime(take_word(text, word));
    } else if (word == "every") {
      match.period_s = parse_lifetime(take_word(text, word));
      if (match.period_s > kLongestPeriod) throw InputError("'every' takes a time from 1s to 1d");
    } else if (word == "per") {
      const std::string name = absl::AsciiStrToLower(take_word(text, word));
      match.per = take_field(name == "address" ? "from" : name, text);
      if (!match.per || match.per->kind == Kind::without)
        throw InputError("'per' takes account, address, ja4, service, method, path or header NAME");
    } else if (const auto field = take_field(word, text)) {
      word = words_of(*field);
      match.conditions.push_back(
          {*field, field->kind == Kind::without ? "" : canonical_value(*field, take_word(text, word))});
    } else {
      throw InputError(
          "{} is not one of service, method, path, header, without, account, ja4, from, per, every and for",
          quote(word));
    }
    if (std::ranges::count(seen, word) > 0)
      throw InputError("{} is given twice; write two rules", quote(word));
    if (match.conditions.size() > kMaxConditions)
      throw InputError("a request rule has at most {} conditions", kMaxConditions);
    seen.push_back(std::move(word));
  }
  std::ranges::sort(match.conditions);
  if (match.key().text().size() > RequestKey::kMaxBytes)
    throw InputError("a request rule has at most {} characters", RequestKey::kMaxBytes);
  return match;
}

RequestKey RequestMatch::key() const {
  std::string text = "requests";
  for (const auto& [field, value] : conditions) {
    text += " " + words_of(field);
    if (field.kind != Kind::without)
      text += " " + (field.kind == Kind::path ? path_text(value) : as_word(value));
  }
  if (per) text += " per " + (per->kind == Kind::from ? "address" : words_of(*per));
  if (period_s != 1) text += fmt::format(" every {}s", period_s);
  return RequestKey(text);
}

bool RequestMatch::is_sweeping() const {
  return std::ranges::all_of(conditions, [](const RequestCondition& condition) {
    const auto& [field, value] = condition;
    return field.kind == Kind::service || (field.kind == Kind::method && value == "*") ||
           (field.kind == Kind::path && value.ends_with('*') && matches_pattern(value, "/")) ||
           (field.kind == Kind::from && value.ends_with("/0"));
  });
}

void RequestMatch::require_no_value_of(const std::vector<std::string>& credential_headers) const {
  for (const auto& [field, value] : conditions) {
    if (field.kind == Kind::header && value != "*" &&
        std::ranges::count(credential_headers, field.header, header_name) > 0)
      refuse_credential(field.header);
  }
}

std::string_view without_comment(std::string_view line) {
  for (size_t at = 0, quotes = 0; at < line.size(); ++at) {
    if (line[at] == '"') ++quotes;
    if (line[at] == '#' && quotes % 2 == 0) return line.substr(0, at);
  }
  return line;
}

std::string as_word(std::string_view text) {
  if (!text.empty() && text.find_first_of(" \"'#") == std::string_view::npos) return std::string(text);
  return '"' + absl::StrReplaceAll(view(text), {{"\"", "\"\""}}) + '"';
}

}  // namespace seawall::rules
