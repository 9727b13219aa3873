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

/// No word or escape goes past one of these, so splitting, which is slow, may begin and end there.
constexpr Text kMarks = "\" ,<";

bool in_address(char c, bool with_ipv6) {
  return absl::ascii_isdigit(c) || c == '.' || c == '-' || c == ':' || (with_ipv6 && absl::ascii_isxdigit(c));
}

bool is_group_of_address(Text group, bool with_ipv6) {
  if (group.size() < kGroup || !std::ranges::all_of(group, absl::ascii_isalnum)) return false;
  std::uint32_t bits = 0;
  for (const char c : group) bits = bits << 6 | value_of(c);
  const auto fits = [&](int shift) { return in_address(static_cast<char>(bits >> shift), with_ipv6); };
  return fits(16) && fits(8) && fits(0);
}

/// Every address fills a group of letters, and so few other groups look like that.
size_t find_group_of_address(Text text, size_t from, bool with_ipv6) {
  for (size_t at = from; at + kGroup <= text.size(); at += Lanes::kCount) {
    for (std::uint64_t starts = Lanes(text.substr(at)).within('L', with_ipv6 ? 'Z' : 'O'); starts != 0;
         starts &= starts - 1) {
      const size_t start = at + std::countr_zero(starts);
      if (is_group_of_address(text.substr(start, kGroup), with_ipv6)) return start;
    }
  }
  return Text::npos;
}

/// Calls `on_word` for all but the word that reaches the text's end, which it returns.
std::vector<Letter> split_words(Text text, size_t from,
                                absl::FunctionRef<void(std::span<const Letter>)> on_word) {
  std::vector<Letter> word;
  size_t line_letters = 0;
  char previous = 0;
  for (Text rest = text.substr(from); !rest.empty();) {
    const size_t offset = text.size() - rest.size();
    const bool is_second_half = previous == '\r' || text.substr(0, offset).ends_with("\\r");
    const char c = previous = take_character(rest);
    if (value_of(c) != kNoLetter) {
      word.push_back({offset, value_of(c)});
      ++line_letters;
      continue;
    }
    const bool is_full_line = std::exchange(line_letters, 0) >= kShortestLine;
    if ((c == '\n' || c == '\r') && (is_full_line || is_second_half)) continue;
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

}  // namespace

std::vector<Base64Text> read_base64(Text text, bool with_ipv6) {
  constexpr size_t kShortestWord = 10;
  std::vector<Base64Text> readings;
  const auto read = [&](std::span<const Letter> word) {
    if (word.size() < kShortestWord || find_group_of_address(text.substr(0, word.back().offset + 1),
                                                             word[0].offset, with_ipv6) == Text::npos)
      return;
    for (size_t skipped = 0; skipped < kGroup; ++skipped) {
      const auto letters = word.subspan(skipped);
      readings.push_back({decode(letters), {letters.begin(), letters.end()}});
    }
  };
  for (size_t end = 0, group = 0; (group = find_group_of_address(text, end, with_ipv6)) != Text::npos;) {
    const size_t start = text.find_last_of(kMarks, group) + 1;
    end = std::min(text.find_first_of(kMarks, group), text.size() - 1) + 1;
    read(split_words(text.substr(0, end), start, read));
  }
  return readings;
}

// Many plain words end in what could be an address's first character, so that one does not wait.
size_t undecided_base64(Text text, bool with_ipv6) {
  constexpr size_t kReach = 4 * kShortestLine;
  text = last_bytes(text, kReach);
  const std::vector<Letter> word =
      split_words(text, text.find_last_of(kMarks) + 1, [](std::span<const Letter>) {});
  size_t undecided = 0;
  for (size_t skipped = 0; skipped < std::min(kGroup, word.size()); ++skipped) {
    const std::string bytes = decode(std::span(word).subspan(skipped));
    const size_t count = final_run_length(bytes, [&](char c) { return in_address(c, with_ipv6); });
    if (count > 1)
      undecided = std::max(undecided, text.size() - word[skipped + (bytes.size() - count) * 8 / 6].offset);
  }
  return undecided;
}

}  // namespace seawall::proxy
