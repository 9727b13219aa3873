// The letters of base64 in either alphabet, with the escapes of URLs, JSON and XML, also applied twice.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace seawall::proxy::base64 {

constexpr std::string_view kAlphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
constexpr std::uint8_t kNoLetter = 0xff;
constexpr size_t kGroup = 4;
/// Encoders break their lines after 60, 64 or 76 letters.
constexpr size_t kShortestLine = 60;
/// iCalendar and vCard put this anywhere in a long line.
constexpr std::string_view kFold = "\r\n ";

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

/// The longest escape, as in &amp;#x002B;.
constexpr size_t kLongestEscape = 12;

struct Character {
  char value = 0;
  size_t size = 1;      ///< As it is written.
  bool is_cut = false;  ///< The text ends within what may be an escape.
};

Character first_escaped(std::string_view text);

/// The text must not be empty.
inline Character first_character(std::string_view text) {
  return text[0] == '%' || text[0] == '&' || text[0] == '\\' ? first_escaped(text) : Character{text[0]};
}

}  // namespace seawall::proxy::base64
