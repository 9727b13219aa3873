// The letters of base64 in either alphabet, with the escapes of URLs and JSON.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <string_view>

namespace seawall::proxy::base64 {

constexpr std::string_view kAlphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
constexpr std::uint8_t kNoLetter = 0xff;
constexpr size_t kGroup = 4;
/// Encoders break their lines after 60, 64 or 76 letters.
constexpr size_t kShortestLine = 60;

inline constexpr std::array<std::uint8_t, 256> kValues = [] {
  std::array<std::uint8_t, 256> values{};
  values.fill(kNoLetter);
  for (size_t i = 0; i < kAlphanumerics.size(); ++i) values[kAlphanumerics[i]] = i;
  values['+'] = values['-'] = 62;
  values['/'] = values['_'] = 63;
  return values;
}();

inline std::uint8_t value_of(char c) {
  return kValues[static_cast<std::uint8_t>(c)];
}

/// Takes one character, or its escape. An escape that the text's end has cut reads as a line's end.
inline char take_character(std::string_view& text) {
  const size_t lead = text[0] == '%' ? 1 : text.starts_with("\\u00") ? 4 : 0;
  char c = text[0];
  size_t size = 1;
  if (const std::string_view code = text.substr(lead, 2);
      lead > 0 && std::ranges::all_of(code, absl::ascii_isxdigit)) {
    std::uint8_t byte = '\n';
    if (code.size() == 2) std::from_chars(code.begin(), code.end(), byte, 16);
    c = static_cast<char>(byte);
    size = lead + code.size();
  } else if (text == "\\" || text.starts_with("\\n") || text.starts_with("\\r")) {
    c = '\n';
    size = std::min<size_t>(text.size(), 2);
  } else if (text.starts_with("\\/")) {
    c = '/';
    size = 2;
  }
  text.remove_prefix(size);
  return c;
}

}  // namespace seawall::proxy::base64
