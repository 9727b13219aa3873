// The rows and fields of a plain list or a CSV file, whose lines end in line feeds.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace seawall::rules {

inline constexpr std::string_view kSeparators = ",;\t|";

using Fields = std::vector<std::string_view>;

struct Row {
  size_t line = 0;
  std::string_view text;
};

/// A spreadsheet's row can begin so too.
inline bool begins_as_comment(std::string_view line) {
  return line.starts_with('#') || line.starts_with(';');
}

/// Splits a file into lines, without their outer spaces. A quoted field may hold line ends.
class Rows {
 public:
  explicit Rows(std::string_view file) : rest_(file) {}

  /// Throws InputError for a quoted field that is not closed.
  std::optional<Row> next();

 private:
  [[nodiscard]] size_t row_length() const;

  std::string_view rest_;
  size_t line_ = 1;
};

/// Splits at any of `separators` outside quotes. Each field loses its spaces, quotes and # comment.
Fields split(std::string_view row, std::string_view separators);

}  // namespace seawall::rules
