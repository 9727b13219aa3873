#include "proxy/hiding/wide_text.hpp"

#include <absl/strings/ascii.h>

namespace seawall::proxy {
namespace {

/// Whether three printable characters stand that far apart, with a null byte behind the first two.
template <size_t kWidth>
bool has_wide_word(std::string_view bytes) {
  const auto prints = [&](size_t at) -> std::uint8_t {
    return static_cast<std::uint8_t>(bytes[at] - '!') <= '~' - '!';
  };
  const auto is_null = [&](size_t at) -> std::uint8_t { return bytes[at] == 0; };
  std::uint8_t found = 0;  // no early way out, so that the compiler takes many bytes at once
  for (size_t at = 2 * kWidth; at < bytes.size(); ++at) {
    found |= prints(at) & is_null(at - 1) & is_null(at - kWidth + 1) & prints(at - kWidth) &
             is_null(at - kWidth - 1) & prints(at - 2 * kWidth);
  }
  return found != 0;
}

/// A text's units begin at multiples of their width. A string that does not reads almost the same in the
/// other byte order, but loses a character at one end, which `is_lenient` keeps.
WideText narrowed(std::string_view bytes, size_t first, size_t width, bool is_big_endian, bool is_lenient) {
  const auto is_ascii = [&](size_t at, bool high_bytes_lead) {
    const size_t count = high_bytes_lead ? std::min(at, width - 1) : width - 1;
    return bytes.substr(high_bytes_lead ? at - count : at + 1, count).find_first_not_of('\0') ==
           std::string_view::npos;
  };
  WideText text{.first = first, .width = width};
  text.narrow.reserve(bytes.size() / width + 1);
  for (size_t at = first; at < bytes.size(); at += width) {
    const bool counts = is_ascii(at, is_big_endian) ||
                        (is_lenient && absl::ascii_isxdigit(bytes[at]) && is_ascii(at, !is_big_endian));
    text.narrow += counts ? bytes[at] : '\x80';
  }
  return text;
}

}  // namespace

std::vector<WideText> read_wide(std::string_view bytes, std::uint64_t offset, bool in_any_place) {
  std::vector<WideText> texts;
  if (bytes.find('\0') == std::string_view::npos) return texts;
  for (const size_t width : {2, 4}) {
    if (!(width == 2 ? has_wide_word<2>(bytes) : has_wide_word<4>(bytes))) continue;
    for (size_t lane = 0; lane < width; ++lane) {
      const size_t first = (lane + width - offset % width) % width;
      texts.push_back(narrowed(bytes, first, width, lane > 0, false));
      if (in_any_place) texts.push_back(narrowed(bytes, first, width, lane > 0, true));
    }
  }
  return texts;
}

bool begins_wide(std::string_view bytes) {
  return bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff") ||
         has_wide_word<2>(bytes.substr(0, 6));
}

}  // namespace seawall::proxy
