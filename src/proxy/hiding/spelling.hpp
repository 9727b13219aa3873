// The punctuation of addresses as URLs, JSON, HTML and regular expressions escape it, and the words around
// it.
#pragma once

#include <algorithm>
#include <string_view>

namespace seawall::proxy {

template <class Test>
size_t run_length(std::string_view text, Test test) {
  return std::ranges::find_if_not(text, test) - text.begin();
}

template <class Test>
size_t final_run_length(std::string_view text, Test test) {
  return std::find_if_not(text.rbegin(), text.rend(), test) - text.rbegin();
}

inline std::string_view last_bytes(std::string_view text, size_t count) {
  return text.substr(text.size() - std::min(text.size(), count));
}

/// Takes a dot, a dash or a colon from the front, however it is written. Returns it, or 0 if there is none.
char take_mark(std::string_view& text);
/// Takes that mark from the end, if it is there.
bool drop_mark(std::string_view& text, char mark);

/// Whether it ends in "%20" or "\n" and the like, which are no part of the word that follows.
bool ends_in_escape(std::string_view text);

/// The letters and digits after that mark at the front, which are taken. Empty if the mark is not there.
std::string_view take_word(std::string_view& text, char mark);
/// Those before that mark at the end.
std::string_view drop_word(std::string_view& text, char mark);

/// Where the first byte is that no text has, or npos.
size_t find_binary(std::string_view bytes);

}  // namespace seawall::proxy
