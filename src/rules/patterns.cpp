#include "rules/patterns.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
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

/// With `decodes_first`, an escaped semicolon begins a parameter too.
std::optional<std::string> read_path(std::string_view text, bool decodes_first) {
  std::string path = "/";
  bool is_in_parameter = false;
  while (!text.empty()) {
    if (text[0] == ';') {
      const std::string_view parameter = text.substr(0, text.find('/'));
      if (parameter.find_first_of("%\\") != std::string_view::npos) return std::nullopt;
      text.remove_prefix(parameter.size());
    } else if (const char c = take_decoded(text); c != '/' && c != '\\') {
      is_in_parameter |= decodes_first && c == ';';
      if (!is_in_parameter) path += c;
    } else {
      is_in_parameter = false;
      if (!end_segment(path)) return std::nullopt;
    }
  }
  if (!end_segment(path)) return std::nullopt;
  return path;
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
  return read_path(target.substr(0, target.find_first_of("?#")), false);
}

std::vector<std::string> readings_of_path(std::string_view target) {
  std::vector<std::string_view> texts = {target.substr(0, target.find('?'))};
  if (const size_t hash = texts[0].find('#'); hash != std::string_view::npos)
    texts.push_back(target.substr(0, hash));
  // Python splits the request line at these two bytes, which are spaces in Latin-1.
  if (const size_t end = texts[0].find_last_not_of("\x85\xa0") + 1; end < texts[0].size())
    texts.push_back(target.substr(0, end));
  // A parser of URLs takes what follows two slashes for a host.
  for (size_t i = texts.size(); i-- > 0;) {
    const std::string_view text = texts[i];
    const size_t host = text.find_first_not_of("/\\");
    if (host >= 2) texts.push_back(text.substr(std::min(text.find_first_of("/\\", host), text.size())));
  }
  std::vector<std::string> readings;
  for (const std::string_view text : texts) {
    for (const bool decodes_first : {false, true}) {
      if (decodes_first && text.find('%') == std::string_view::npos) continue;
      std::optional<std::string> path = read_path(text, decodes_first);
      // Patterns take a line feed for the end, C takes a NUL, and parsers of URLs leave tabs out.
      if (!path || std::ranges::any_of(*path, absl::ascii_iscntrl)) return {};
      if (std::ranges::count(readings, *path) == 0) readings.push_back(std::move(*path));
    }
  }
  return readings;
}

}  // namespace seawall::rules
