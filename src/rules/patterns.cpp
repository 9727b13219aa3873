#include "rules/patterns.hpp"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cstdint>
#include <cstring>

namespace seawall::rules {
namespace {

char take_decoded(std::string_view& text) {
  std::uint8_t byte = text[0];
  const bool is_escape =
      byte == '%' && text.size() >= 3 && absl::ascii_isxdigit(text[1]) && absl::ascii_isxdigit(text[2]);
  if (is_escape) std::from_chars(&text[1], &text[2] + 1, byte, 16);
  text.remove_prefix(is_escape ? 3 : 1);
  return absl::ascii_tolower(byte);
}

/// False for "..".
bool end_segment(std::string& path) {
  if (path.ends_with("/..")) return false;
  if (path.ends_with("/.")) path.pop_back();
  if (path.back() != '/') path += '/';
  return true;
}

}  // namespace

bool matches_pattern(std::string_view pattern, std::string_view text) {
  size_t star = pattern.find('*');
  if (star == std::string_view::npos) return pattern == text;
  if (!text.starts_with(pattern.substr(0, star))) return false;
  text.remove_prefix(star);
  while (true) {
    pattern.remove_prefix(star + 1);
    star = pattern.find('*');
    if (star == std::string_view::npos) return text.ends_with(pattern);
    if (star == 0) continue;
    if (star > text.size()) return false;
    // Unlike string_view::find(), it is linear at worst.
    const void* found = memmem(text.data(), text.size(), pattern.data(), star);
    if (found == nullptr) return false;
    text.remove_prefix(static_cast<const char*>(found) - text.data() + star);
  }
}

std::optional<std::string> normal_path(std::string_view target) {
  std::string path = "/";
  while (!target.empty() && target[0] != '?' && target[0] != '#') {
    if (target[0] == ';') {
      const std::string_view parameter = target.substr(0, target.find_first_of("/?#"));
      if (parameter.find_first_of("%\\") != std::string_view::npos) return std::nullopt;
      target.remove_prefix(parameter.size());
    } else if (const char c = take_decoded(target); c != '/' && c != '\\') {
      path += c;
    } else if (!end_segment(path)) {
      return std::nullopt;
    }
  }
  if (!end_segment(path)) return std::nullopt;
  return path;
}

}  // namespace seawall::rules
