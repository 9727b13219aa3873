// The rows and cells of a CSV file, with any usual separator, whose lines end in line feeds.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::csv {

inline constexpr std::string_view kSeparators = ",;\t|";

struct Row {
  size_t line = 0;
  std::string_view text;
};

/// A comment begins with # anywhere or with ; at a line's start, and need not close its quotes.
enum class Comments : bool { none, allowed };

/// A spreadsheet's row can begin so too.
inline bool begins_as_comment(std::string_view line) {
  return line.starts_with('#') || line.starts_with(';');
}

/// Splits a file into lines, without their outer spaces. A quoted cell may hold line ends.
class Rows {
 public:
  Rows(std::string_view file, Comments comments)
      : rest_(file), has_comments_(comments == Comments::allowed) {}

  /// Throws InputError for a quoted cell that is not closed.
  std::optional<Row> next();

 private:
  [[nodiscard]] size_t row_length() const;

  std::string_view rest_;
  bool has_comments_;
  size_t line_ = 1;
};

/// Splits at any of `separators` outside quotes. The cells keep their spaces and quotes.
std::vector<std::string_view> split(std::string_view row, std::string_view separators);
/// Without its outer spaces and quotes. A quote within is still doubled.
std::string_view inside(std::string_view cell);
/// The text that a cell stands for.
std::string unquote(std::string_view cell);
/// A cell for that text, in quotes if it needs them.
std::string quote(const std::string& text);

}  // namespace seawall::csv
