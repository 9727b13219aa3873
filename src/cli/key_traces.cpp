#include "cli/key_traces.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <regex>
#include <vector>

namespace seawall::cli {
namespace {

/// A column may have cut a key to this many letters and digits.
constexpr size_t kLongStart = 16;
/// A spreadsheet writes longer numbers with an exponent.
constexpr size_t kExactDigits = 11;
/// A longer number loses digits as a double, and rounding may change the last of these.
constexpr size_t kDoubleDigits = 15;

/// A shorter key in hex or base64 could be any amount or word.
constexpr size_t kShortestEncoded = 3;

/// Of %20, \x22, \u0022, &amp;, &#39; or a terminal's colour code at the start of the text, or 0.
size_t escape_length(std::string_view text) {
  if (text.starts_with("\x1b["))
    return std::min(text.find_first_not_of("0123456789;", 2), text.size() - 1) + 1;
  if (text.starts_with('&')) {
    const auto* end = std::find_if(text.begin() + 1, text.end(),
                                   [](char c) { return c != '#' && !absl::ascii_isalnum(c); });
    if (end != text.end() && *end == ';') return end - text.begin() + 1;
  }
  for (const auto& [start, length] : {std::pair<std::string_view, size_t>{"%", 3}, {"\\x", 4}, {"\\u", 6}}) {
    if (text.starts_with(start) && text.size() >= length &&
        std::ranges::all_of(text.substr(start.size(), length - start.size()), absl::ascii_isxdigit))
      return length;
  }
  return 0;
}

bool ends_cell(char c) {
  return std::string_view(",;\t| \"'").find(c) != std::string_view::npos;
}

bool begins_with_ellipsis(std::string_view text) {
  return text.starts_with("..") || text.starts_with("\u2026");
}

struct Word {
  std::string letters;
  bool may_end_cell = true;

  auto operator<=>(const Word&) const = default;
};

std::vector<Word> words_of(std::string_view text, bool skips_escapes) {
  std::vector<Word> words(1);
  for (size_t at = 0; at < text.size(); ++at) {
    if (absl::ascii_isalnum(text[at])) {
      words.back().letters += absl::ascii_tolower(text[at]);
      continue;
    }
    if (!words.back().letters.empty()) {
      // A cut may fall just after a dash.
      words.back().may_end_cell = at + 1 == text.size() || ends_cell(text[at]) || ends_cell(text[at + 1]) ||
                                  begins_with_ellipsis(text.substr(at)) ||
                                  begins_with_ellipsis(text.substr(at + 1));
      words.emplace_back();
    }
    if (skips_escapes) at += std::max<size_t>(escape_length(text.substr(at)), 1) - 1;
  }
  return words;
}

void extend(std::string& run, std::string_view word) {
  run += run.empty() ? word.substr(std::min(word.find_first_not_of('0'), word.size())) : word;
}

std::string run_of(std::string_view text, bool skips_escapes) {
  std::string run;
  for (const Word& word : words_of(text, skips_escapes)) extend(run, word.letters);
  return run;
}

bool has_exponent(std::string_view text) {
  for (size_t at = text.find('+', 2); at != std::string_view::npos; at = text.find('+', at + 1)) {
    if (absl::ascii_tolower(text[at - 1]) == 'e' && absl::ascii_isdigit(text[at - 2])) return true;
  }
  return false;
}

}  // namespace

void KeyTraces::add(std::string_view key, size_t number) {
  if (key.find_first_of("=+-@") == 0) formulas_.insert(number);
  for (const bool skips_escapes : {false, true}) {
    std::string run = run_of(key, skips_escapes);
    if (run.size() > kExactDigits && std::ranges::all_of(run, absl::ascii_isdigit)) numeric_.insert(number);
    keys_.emplace(std::move(run), number);
  }
  if (key.size() < kShortestEncoded) return;
  const std::string hex = absl::BytesToHexString(std::string(key));
  for (const std::string& spelling : {hex, "x" + hex, absl::Base64Escape(std::string(key))})
    keys_.emplace(run_of(spelling, false), number);
}

std::set<size_t> KeyTraces::find_in(std::string_view text) const {
  std::set<size_t> found = has_exponent(text) ? numeric_ : std::set<size_t>();
  if (text.find("#NAME?") != std::string_view::npos) found.insert(formulas_.begin(), formulas_.end());
  // A key without letters or digits may be anywhere.
  for (auto key = keys_.begin(); key != keys_.end() && key->first.empty(); ++key) found.insert(key->second);
  for (const std::vector<Word>& words : std::set{words_of(text, false), words_of(text, true)}) {
    for (size_t first = 0; first < words.size(); ++first) {
      find_rounded(words[first].letters, found);
      std::string run;
      for (size_t last = first; last < words.size(); ++last) {
        extend(run, words[last].letters);
        auto key = keys_.lower_bound(run);
        if (run.empty() || key == keys_.end() || !key->first.starts_with(run)) break;
        for (; key != keys_.end() && key->first == run; ++key) found.insert(key->second);
        if (run.size() < kLongStart || !words[last].may_end_cell) continue;
        for (; key != keys_.end() && key->first.starts_with(run); ++key) found.insert(key->second);
      }
    }
  }
  return found;
}

void KeyTraces::find_rounded(const std::string& word, std::set<size_t>& found) const {
  if (word.size() <= kDoubleDigits || !std::ranges::all_of(word, absl::ascii_isdigit)) return;
  const std::string start = word.substr(0, kDoubleDigits - 1);
  for (auto key = keys_.lower_bound(start); key != keys_.end() && key->first.starts_with(start); ++key)
    found.insert(key->second);
}

bool looks_like_a_date_or_fraction(const std::string& key) {
  static const std::regex form(
      R"(-?\d*\.\d*0|\d+[eE]\d{1,3}|(\d\d?[-/.](\d\d?|(19|20)\d\d)|\d{4}[-/]\d\d?)([-/.]\d{1,4})?( [\d:.]+)?)");
  return std::regex_match(key, form);
}

}  // namespace seawall::cli
