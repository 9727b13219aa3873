#include "proxy/hiding/mentions.hpp"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <optional>

#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

using Text = std::string_view;

template <class Test>
size_t run_length(Text text, Test test) {
  return std::ranges::find_if_not(text, test) - text.begin();
}

std::optional<std::uint32_t> to_number(Text digits, int base) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
  return error == std::errc() && end == digits.end() ? std::optional(value) : std::nullopt;
}

/// Takes "10", "010", "0012" or "0x0a" from the front.
std::optional<std::uint32_t> take_octet(Text& text) {
  const bool is_hex = starts_ignoring_case(text, "0x");
  if (is_hex) text.remove_prefix(2);
  const size_t digits = run_length(text, is_hex ? absl::ascii_isxdigit : absl::ascii_isdigit);
  const bool is_octal = digits == 4 && text.starts_with('0');
  if (digits > 3 && !is_octal) return std::nullopt;
  const auto value = to_number(text.substr(0, digits), is_hex ? 16 : is_octal ? 8 : 10);
  text.remove_prefix(digits);
  return value <= 255U ? value : std::nullopt;
}

/// Takes a separator from the front, and returns '.' for each way to write a dot, or 0 if there is none.
char take_separator(Text& text) {
  static constexpr std::array<Text, 10> kDots = {".",     "%2e",   "%252e",  "\\.",      "\\u002e",
                                                 "\\x2e", "&#46;", "&#x2e;", "&period;", "[.]"};
  if (text.empty() || absl::ascii_isalnum(text[0])) return 0;
  for (const Text dot : kDots) {
    if (!starts_ignoring_case(text, dot)) continue;
    text.remove_prefix(dot.size());
    return '.';
  }
  const char separator = text[0];
  if (separator != '-' && separator != '_' && separator != ',') return 0;
  text.remove_prefix(text.starts_with(", ") ? 2 : 1);
  return separator;
}

/// Each of these readers gets the text before a place and the text from there on.
std::optional<Mention> read_quad(Text before, Text from) {
  Text rest = from;
  std::uint32_t value = 0;
  bool dotted = true;
  for (int i = 0; i < 4; ++i) {
    if (i > 0) {
      const char separator = take_separator(rest);
      if (separator == 0) return std::nullopt;
      dotted = dotted && separator == '.';
    }
    const auto octet = take_octet(rest);
    if (!octet) return std::nullopt;
    value = value << 8 | *octet;
  }
  const bool is_host_name =
      before.ends_with("ip-") || (before.ends_with("//") && (rest.starts_with('.') || rest.starts_with(':')));
  return Mention{before.size(), from.size() - rest.size(), IpAddress::from_v4(value), dotted || is_host_name};
}

/// A whole word that is one 32-bit number, in decimal or in hex.
std::optional<Mention> read_number(Text before, Text from) {
  const Text word = from.substr(0, run_length(from.substr(0, 12), absl::ascii_isalnum));
  const Text after = from.substr(word.size());
  if (word.size() < 7 || word.size() > 10) return std::nullopt;
  const bool starts_uuid = after.size() > 10 && after[0] == '-' && after[5] == '-' && after[10] == '-';
  if (starts_uuid) return std::nullopt;
  std::optional<std::uint32_t> value;
  if (starts_ignoring_case(word, "0x")) {
    value = to_number(word.substr(2), 16);
  } else if (word.size() > 8) {
    value = to_number(word, 10);
  } else {
    value = to_number(word, 16);
  }
  if (!value) return std::nullopt;
  const size_t port_digits = after.starts_with('.') ? run_length(after.substr(1), absl::ascii_isdigit) : 0;
  const bool is_cookie = port_digits > 0 && after.substr(1 + port_digits).starts_with(".0000");
  const bool is_host = before.ends_with("://") && !after.starts_with('.') && !after.starts_with('-');
  return Mention{before.size(), word.size(), IpAddress::from_v4(*value), is_cookie || is_host};
}

std::optional<Mention> read_ipv6(Text before, Text from) {
  const auto belongs = [](char c) { return absl::ascii_isxdigit(c) || c == ':'; };
  Text word = from.substr(0, run_length(from.substr(0, 46), belongs));
  if (word.size() < 5 || (word.size() < from.size() && absl::ascii_isalnum(from[word.size()]))) {
    return std::nullopt;
  }
  // The last group may be a port, or the colon that ends a phrase.
  for (int attempt = 0; attempt < 2 && word.find(':') != Text::npos; ++attempt) {
    if (const auto address = IpAddress::parse(word))
      return Mention{before.size(), word.size(), *address, true};
    word = word.substr(0, word.rfind(':'));
  }
  return std::nullopt;
}

/// The length of a leading "%20" or "\n" and the like, whose letters are not part of the word that follows.
size_t escape_length(Text text) {
  if (text.starts_with('%') || text.starts_with("\\x")) return text[0] == '%' ? 3 : 4;
  if (text.starts_with("\\u")) return 6;
  return text.starts_with('\\') ? 2 : 0;
}

}  // namespace

std::vector<Mention> find_mentions(std::string_view text, bool with_ipv6) {
  std::vector<Mention> mentions;
  size_t fresh_start = 0;  // a word begins here, whatever stands before it
  for (size_t at = 0; at < text.size();) {
    const Text before = text.substr(0, at);
    const Text from = text.substr(at);
    const char last = at == fresh_start ? ' ' : before.back();
    std::optional<Mention> found;
    if (absl::ascii_isdigit(from[0]) && !absl::ascii_isdigit(last)) found = read_quad(before, from);
    if (!found && absl::ascii_isxdigit(from[0]) && !absl::ascii_isalnum(last)) {
      if (with_ipv6) found = read_ipv6(before, from);
      if (!found) found = read_number(before, from);
    }
    if (found) mentions.push_back(*found);
    if (const size_t escape = escape_length(from)) fresh_start = at + escape;
    // A doubtful mention must not swallow the start of a certain one, as in "7,10.1.2.3".
    at += found && found->unmistakable ? found->length : 1;
  }
  return mentions;
}

}  // namespace seawall::proxy
