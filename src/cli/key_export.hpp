// Reads the keys that an operator has exported from an application's records: CSV with any usual delimiter,
// or one key a line.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace seawall::cli {

/// The key, and then the row's other cells.
using Cells = std::vector<std::string>;

struct ExportRow {
  size_t line = 0;
  std::string_view text;
};

/// It points into the text.
class KeyExport {
 public:
  /// Throws InputError, naming the line, if the text is not whole.
  explicit KeyExport(std::string_view text);

  /// Those that are not blank, headings included.
  [[nodiscard]] const std::vector<ExportRow>& rows() const { return rows_; }
  /// A key may hold a delimiter, so a row may be read in several ways. The longest key comes first.
  [[nodiscard]] std::vector<Cells> readings(const ExportRow& row) const;

 private:
  void choose_delimiters();
  void find_heading();

  std::vector<ExportRow> rows_;
  std::string delimiters_;
  size_t key_column_ = 0;
};

}  // namespace seawall::cli
