// Finds lines in an access log, beginning with the newest.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/files.hpp"
#include "base/time.hpp"

namespace seawall::proxy {

struct LogMatches {
  static constexpr size_t kMostLines = 100;

  std::vector<std::string> lines;  ///< Oldest first.
  bool is_complete = true;         ///< False if the deadline or kMostLines ended the search.
};

/// The lines in which `field` is `value`, from `log` and then from the file that a rotation has renamed to
/// end in ".1". It blocks. Throws if the log is no regular file.
LogMatches search_log(const Path& log, std::string_view field, std::string_view value, Instant deadline);

}  // namespace seawall::proxy
