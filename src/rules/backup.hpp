// A backup is text: a first line with the format, each list's rules under "[NAME]", and a last line that
// shows the file to be whole. Expiries are saved as the time that was left.
#pragma once

#include "rules/book.hpp"

namespace seawall::rules {

std::string write_backup(const Book& book, LogTime now);

struct SavedList {
  std::string name;
  std::string_view rules;  ///< For parse_changes().
};

/// Checks every line, and throws InputError for a bad one. The result points into `file`.
std::vector<SavedList> read_backup(std::string_view file);

}  // namespace seawall::rules
