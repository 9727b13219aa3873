// Small helpers for the parsers. Debian's Abseil has a string_view of its own, which does not mix with std's.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string_view>

namespace seawall::rules {

inline absl::string_view view(std::string_view text) {
  return {text.data(), text.size()};
}

/// In any letter case.
inline bool is_word(std::string_view text, std::string_view word) {
  return absl::EqualsIgnoreCase(view(text), view(word));
}

/// CR, LF and CRLF each end a line, also mixed in one file.
inline std::string with_line_feeds(std::string_view file) {
  return absl::StrReplaceAll(view(file), {{"\r\n", "\n"}, {"\r", "\n"}});
}

inline std::string_view trim_start(std::string_view text) {
  return {std::ranges::find_if_not(text, absl::ascii_isspace), text.end()};
}

inline std::string_view trim_end(std::string_view text) {
  return text.substr(0, absl::StripTrailingAsciiWhitespace(view(text)).size());
}

inline std::string_view trim(std::string_view text) {
  return trim_start(trim_end(text));
}

}  // namespace seawall::rules
