#include "proxy/hiding/base64.hpp"

#include <absl/functional/function_ref.h>
#include <absl/strings/ascii.h>

#include <span>
#include <utility>

#include "base/bytes.hpp"
#include "proxy/coding/base64_letters.hpp"
#include "proxy/hiding/lanes.hpp"
#include "proxy/hiding/spelling.hpp"

namespace seawall::proxy {
namespace {

using namespace base64;
using Text = std::string_view;
using Letter = Base64Text::Letter;

/// No word or escape goes past such a place, so splitting, which is slow, may begin and end there.
bool is_mark(Text text, size_t at) {
  if (text[at] != ' ')
    return text[at] == '"' || text[at] == ',' || text[at] == '<' || text[at] == '\0' ||
           !absl::ascii_isascii(text[at]);
  return at > 0 && !absl::ascii_isspace(text[at - 1]) && text[at - 1] != ';' &&
         !ends_in_escape(text.substr(0, at));
}

size_t after_last_mark(Text text, size_t at) {
  while (at > 0 && !is_mark(text, at - 1)) --at;
  return at;
}

/// Whether `text` begins with a group of letters whose three bytes all pass the test.
bool begins_with_group(Text text, auto test) {
  const Text group = text.substr(0, kGroup);
  if (group.size() < kGroup || !std::ranges::all_of(group, absl::ascii_isalnum)) return false;
  std::uint32_t bits = 0;
  for (const char c : group) bits = bits << 6 | value_of(c);
  const auto fits = [&](int shift) { return test(static_cast<char>(bits >> shift)); };
  return fits(16) && fits(8) && fits(0);
}

constexpr size_t kPlacesPerStep = Lanes::kCount - 2 * kGroup;  // the rest is what the last of them looks at

}  // namespace

/// A bit for each place at which an address may begin a group of letters, and for each where it may begin
/// two.
struct GroupStarts {
  std::uint64_t plain;
  std::uint64_t nested;
};

/// Clang 19 cannot link its clones if it is in the unnamed namespace.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] GroupStarts find_group_starts(Text text,
                                                                                          bool with_ipv6) {
  const Lanes lanes(text);
  const std::uint64_t letter = lanes.within('0', '9') | lanes.within('A', 'Z') | lanes.within('a', 'z');
  const std::uint64_t group = letter & letter >> 1 & letter >> 2 & letter >> 3;
  // The first two letters of such groups. Those of a row of null bytes are left out.
  const std::uint64_t null = lanes.is('A');
  const std::uint64_t second = lanes.within('A', 'H') | lanes.within('Q', 'X') | lanes.within('g', 'n') |
                               lanes.within('w', 'z') | lanes.within('0', '3');
  const std::uint64_t pair = (lanes.within('L', 'Z') | lanes.within('a', 'e') | null) & second >> 1 & group;
  const std::uint64_t nulls = null & null >> 1 & null >> 2 & null >> 3;
  constexpr std::uint64_t kPlaces = (std::uint64_t{1} << kPlacesPerStep) - 1;
  return {lanes.within('L', with_ipv6 ? 'Z' : 'O') & pair & kPlaces,
          pair & pair >> kGroup & ~(nulls & nulls >> kGroup) & kPlaces};
}

namespace {

/// Every address fills a group of letters, or two if it is in base64 or UTF-16 already. Few others look so.
size_t find_group_of_address(Text text, size_t from, bool with_ipv6) {
  const auto is_plain = [&](char c) { return in_address(c, with_ipv6); };
  const auto is_encoded = [&](char c) { return c == '\0' || absl::ascii_isalnum(c) || is_plain(c); };
  for (size_t at = from; at + kGroup <= text.size(); at += kPlacesPerStep) {
    const auto [plain, nested] = find_group_starts(text.substr(at), with_ipv6);
    for (std::uint64_t starts = plain | nested; starts != 0; starts &= starts - 1) {
      const int place = std::countr_zero(starts);
      const Text rest = text.substr(at + place);
      const auto begins_with_two = [&](auto test) {
        return begins_with_group(rest, test) && begins_with_group(rest.substr(kGroup), test);
      };
      if (begins_with_group(rest, is_plain) || ((nested >> place & 1) != 0 && begins_with_two(is_encoded)))
        return at + place;
    }
  }
  return Text::npos;
}

/// Calls `on_word` for all but the word that reaches the text's end, which it returns. `is_midway` if the
/// text may lack the start of its first line.
std::vector<Letter> split_words(Text text, size_t from, bool is_midway,
                                absl::FunctionRef<void(std::span<const Letter>)> on_word) {
  constexpr size_t kShortestBehindTabs = 16;  // a property list shortens its lines as it indents them
  std::vector<Letter> word;
  size_t line_letters = 0;
  size_t full_line = kShortestLine;
  char previous = 0;
  for (size_t at = from; at < text.size();) {
    const auto [c, size, is_cut] = first_character(text.substr(at));
    if (is_cut) break;
    const size_t offset = std::exchange(at, at + size);
    const bool is_second_half = std::exchange(previous, c) == '\r';
    if (value_of(c) != kNoLetter) {
      word.push_back({offset, value_of(c)});
      ++line_letters;
      if (is_midway && offset < kLongestEscape) full_line = 0;
      continue;
    }
    const bool is_fold = text.substr(offset).starts_with(kFold);
    const bool goes_on = c == '\n' || c == '\r' ? line_letters >= full_line || is_second_half || is_fold
                                                : line_letters == 0 && absl::ascii_isblank(c);
    line_letters = 0;
    full_line = c == '\t' ? kShortestBehindTabs : kShortestLine;
    if (goes_on) continue;
    on_word(word);
    word.clear();
  }
  return word;
}

std::string decode(std::span<const Letter> letters) {
  std::string bytes;
  std::uint32_t bits = 0;
  for (size_t i = 0; i < letters.size(); ++i) {
    bits = bits << 6 | letters[i].value;
    if (i % kGroup > 0) bytes += static_cast<char>(bits >> (6 - 2 * (i % kGroup)));
  }
  return bytes;
}

void add_readings(std::span<const Letter> letters, std::vector<Base64Text>& readings) {
  const auto word = std::make_shared<const std::vector<Letter>>(letters.begin(), letters.end());
  for (size_t skipped = 0; skipped < std::min(kGroup, letters.size()); ++skipped)
    readings.push_back({decode(letters.subspan(skipped)), word, skipped});
}

}  // namespace

bool in_address(char c, bool with_ipv6) {
  return absl::ascii_isdigit(c) || c == '.' || c == '-' || c == ':' || (with_ipv6 && absl::ascii_isxdigit(c));
}

std::vector<Base64Text> read_base64(Text text, bool with_ipv6) {
  constexpr size_t kShortestWord = 10;
  std::vector<Base64Text> readings;
  const auto read = [&](std::span<const Letter> word) {
    if (word.size() >= kShortestWord && find_group_of_address(text.substr(0, word.back().offset + 1),
                                                              word[0].offset, with_ipv6) != Text::npos)
      add_readings(word, readings);
  };
  for (size_t end = 0, group = 0; (group = find_group_of_address(text, end, with_ipv6)) != Text::npos;) {
    for (end = group; end < text.size() && !is_mark(text, end);) ++end;
    read(split_words(text.substr(0, end), after_last_mark(text, group), true, read));
  }
  return readings;
}

std::vector<Base64Text> read_last_base64(Text text, bool is_midway) {
  std::vector<Base64Text> readings;
  const std::vector<Letter> word =
      split_words(text, after_last_mark(text, text.size()), is_midway, [](std::span<const Letter>) {});
  if (word.size() > 2) add_readings(word, readings);
  return readings;
}

}  // namespace seawall::proxy
