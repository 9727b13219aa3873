#include "proxy/hiding/spelling.hpp"

#include <absl/strings/ascii.h>

#include <array>
#include <charconv>
#include <cstdint>
#include <functional>

#include "proxy/http/text.hpp"

namespace seawall::proxy {
namespace {

using Text = std::string_view;

constexpr size_t kLongestEscape = 10;
constexpr size_t kLongestWord = 12;  // more tells nothing

/// Between the two ends stands the mark's code in two digits or, without a base, the mark itself.
struct Escape {
  Text lead;
  int base = 0;
  Text tail;
};
constexpr std::array<Escape, 14> kEscapes = {{{"%", 16},
                                              {"%25", 16},
                                              {"\\u00", 16},
                                              {"\\\\u00", 16},
                                              {"\\x", 16},
                                              {"\\0", 8},
                                              {"\\"},
                                              {"\\\\"},
                                              {"&#", 10, ";"},
                                              {"&#0", 10, ";"},
                                              {"&#x", 16, ";"},
                                              {"&amp;#", 10, ";"},
                                              {"&amp;#x", 16, ";"},
                                              {"[", 0, "]"}}};
constexpr std::array<std::pair<Text, char>, 2> kEntities = {{{"&period;", '.'}, {"&colon;", ':'}}};

bool is_mark(char c) {
  return c == '.' || c == '-' || c == ':';
}

char take_escaped(Text& text, const Escape& escape) {
  if (escape.lead[0] != text[0] || !starts_ignoring_case(text, escape.lead)) return 0;
  const Text code = text.substr(escape.lead.size(), escape.base == 0 ? 1 : 2);
  const Text rest = text.substr(escape.lead.size() + code.size());
  char mark = code.empty() ? '\0' : code[0];
  if (escape.base != 0 &&
      (code.size() < 2 || std::from_chars(code.begin(), code.end(), mark, escape.base).ptr != code.end()))
    return 0;
  if (!is_mark(mark) || !rest.starts_with(escape.tail)) return 0;
  text = rest.substr(escape.tail.size());
  return mark;
}

bool is_binary(std::uint8_t byte) {
  constexpr std::uint8_t kEscapeKey = 0x1b;
  constexpr std::uint8_t kRecordSeparator = 0x1e;  // of application/json-seq
  return byte < ' ' && (byte < '\t' || byte > '\r') && byte != kEscapeKey && byte != kRecordSeparator;
}

}  // namespace

char take_mark(Text& text) {
  if (text.empty()) return 0;
  if (const char plain = text[0]; is_mark(plain)) {
    text.remove_prefix(1);
    return plain;
  }
  if (Text("%\\&[").find(text[0]) == Text::npos) return 0;
  for (const Escape& escape : kEscapes) {
    if (const char mark = take_escaped(text, escape)) return mark;
  }
  for (const auto& [entity, mark] : kEntities) {
    if (!text.starts_with(entity)) continue;
    text.remove_prefix(entity.size());
    return mark;
  }
  return 0;
}

bool drop_mark(Text& text, char mark) {
  const bool may_end_escape =
      !text.empty() && (absl::ascii_isxdigit(text.back()) || text.back() == ';' || text.back() == ']');
  if (!may_end_escape && !text.ends_with(mark)) return false;
  for (size_t size = std::min(text.size(), kLongestEscape); size > 0; --size) {
    Text end = last_bytes(text, size);
    if (take_mark(end) != mark || !end.empty()) continue;
    text.remove_suffix(size);
    return true;
  }
  return false;
}

bool ends_in_escape(Text text) {
  static constexpr std::array<std::pair<Text, size_t>, 12> kLeads = {{{"%", 2},
                                                                      {"%25", 2},
                                                                      {"\\x", 2},
                                                                      {"\\u", 4},
                                                                      {"\\U", 8},
                                                                      {"\\n", 0},
                                                                      {"\\r", 0},
                                                                      {"\\t", 0},
                                                                      {"\\0", 2},
                                                                      {"\\1", 2},
                                                                      {"\\2", 2},
                                                                      {"\\3", 2}}};
  const size_t digits = final_run_length(last_bytes(text, 8), absl::ascii_isxdigit);
  return std::ranges::any_of(kLeads, [&](const auto& lead) {
    return digits >= lead.second && text.substr(0, text.size() - lead.second).ends_with(lead.first);
  });
}

Text take_word(Text& text, char mark) {
  Text rest = text;
  if (take_mark(rest) != mark) return {};
  const Text word = rest.substr(0, run_length(rest.substr(0, kLongestWord), absl::ascii_isalnum));
  text = rest.substr(word.size());
  return word;
}

Text drop_word(Text& text, char mark) {
  if (!drop_mark(text, mark)) return {};
  const Text whole = text;
  while (!text.empty() && whole.size() - text.size() < kLongestWord && absl::ascii_isalnum(text.back()) &&
         !ends_in_escape(text))
    text.remove_suffix(1);
  return whole.substr(text.size());
}

size_t find_binary(Text bytes) {
  constexpr size_t kBlock = 128;  // which the compiler tests in a few steps
  for (size_t start = 0; start < bytes.size(); start += kBlock) {
    const Text block = bytes.substr(start, kBlock);
    std::uint8_t lowest = block.size() == kBlock ? 0xff : 0;
    if (block.size() == kBlock) {
      for (size_t i = 0; i < kBlock; ++i)
        lowest = std::min<std::uint8_t>(lowest, block[i] == '\n' ? ' ' : block[i]);
    }
    if (lowest >= ' ') continue;
    if (const size_t at = run_length(block, std::not_fn(is_binary)); at < block.size()) return start + at;
  }
  return Text::npos;
}

}  // namespace seawall::proxy
