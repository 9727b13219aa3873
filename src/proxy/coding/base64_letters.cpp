#include "proxy/coding/base64_letters.hpp"

#include <charconv>
#include <optional>

namespace seawall::proxy::base64 {
namespace {

/// Reads one escape, and notes whether the text ended where it could have gone on.
struct EscapeReader {
  std::string_view rest;
  bool is_cut = false;

  bool take(std::string_view word) {
    is_cut |= rest.size() < word.size() && word.starts_with(rest);
    if (!rest.starts_with(word)) return false;
    rest.remove_prefix(word.size());
    return true;
  }

  std::optional<char> code(int base, size_t least, size_t most) {
    const std::string_view digits = rest.substr(0, most);
    std::uint8_t byte = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), byte, base);
    const size_t count = end - digits.begin();
    rest.remove_prefix(count);
    is_cut |= rest.empty() && count < most;
    return error == std::errc() && count >= least ? std::optional(static_cast<char>(byte)) : std::nullopt;
  }

  std::optional<char> after_backslash() {
    for (int more = 0; more < 3; ++more) take("\\");
    if (take("n")) return '\n';
    if (take("r")) return '\r';
    if (take("t")) return '\t';
    if (take("/")) return '/';
    return take("u00") || take("x") ? code(16, 2, 2) : std::nullopt;
  }

  std::optional<char> after_ampersand() {
    take("amp;");
    if (take("plus;")) return '+';
    if (take("sol;")) return '/';
    if (!take("#")) return std::nullopt;
    const std::optional<char> byte = code(take("x") || take("X") ? 16 : 10, 1, 4);
    return take(";") ? byte : std::nullopt;
  }

  std::optional<char> after_percent() {
    take("25");
    return code(16, 2, 2);
  }
};

}  // namespace

Character first_escaped(std::string_view text) {
  EscapeReader reader{text.substr(1)};
  const std::optional<char> value = text[0] == '%'   ? reader.after_percent()
                                    : text[0] == '&' ? reader.after_ampersand()
                                                     : reader.after_backslash();
  if (value) return {*value, text.size() - reader.rest.size()};
  return {text[0], reader.is_cut ? text.size() : 1, reader.is_cut};
}

}  // namespace seawall::proxy::base64
