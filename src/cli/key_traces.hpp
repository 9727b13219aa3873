// Finds what may be a key in a text, however a database, a spreadsheet or an encoding has changed it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

namespace seawall::cli {

/// It compares runs of whole words by their ASCII letters and digits alone, without case or leading zeros.
/// A long start of a key counts too, and so do its hex and base64, a number that has been rounded, and a
/// formula's error.
class KeyTraces {
 public:
  void add(std::string_view key, size_t number);
  /// The numbers of the keys that the text may hold.
  [[nodiscard]] std::set<size_t> find_in(std::string_view text) const;

 private:
  void find_rounded(const std::string& word, std::set<size_t>& found) const;

  std::multimap<std::string, size_t> keys_;
  std::set<size_t> numeric_;
  std::set<size_t> formulas_;
};

/// Such as 7-2031, which a spreadsheet saves as Jul-31, and 1001.10 or 12e7. No trace of those is left.
bool looks_like_a_date_or_fraction(const std::string& key);

}  // namespace seawall::cli
