#include "base/csv.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/error.hpp"

namespace seawall::csv {
namespace {

constexpr std::string_view kSpaces = " \t\n\v\f\r";

/// The place behind the quote that closes the one at `opening`, or npos.
size_t behind_quoted(std::string_view text, size_t opening) {
  size_t at = text.find('"', opening + 1);
  while (at != std::string_view::npos && text.substr(at).starts_with("\"\"")) at = text.find('"', at + 2);
  return at == std::string_view::npos ? at : at + 1;
}

}  // namespace

std::optional<Row> Rows::next() {
  if (rest_.empty()) return std::nullopt;
  const size_t length = row_length();
  std::string_view text = rest_.substr(0, length);
  const size_t line = line_;
  line_ += 1 + std::ranges::count(text, '\n');
  rest_.remove_prefix(std::min(length + 1, rest_.size()));
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
  return Row{line, text.substr(0, text.find_last_not_of(kSpaces) + 1)};
}

size_t Rows::row_length() const {
  bool may_be_comment = begins_as_comment(rest_);
  for (size_t i = 0; i < rest_.size(); ++i) {
    if (rest_[i] == '\n') return i;
    may_be_comment |= rest_[i] == '#';
    const bool starts_field = i == 0 || kSeparators.find(rest_[i - 1]) != std::string_view::npos;
    if (rest_[i] != '"' || !starts_field) continue;
    const size_t end = behind_quoted(rest_, i);
    const bool has_more = end < rest_.size();
    if (has_comments_ && may_be_comment) {
      // A comment need not close its quotes, so only a field between two like separators counts,
      // or the last of a row whose first is empty.
      const bool ends_row = has_more ? rest_[end] == '\n' : end == rest_.size();
      if ((has_more && rest_[end] == rest_[i - 1]) || (ends_row && rest_[0] == ';' && rest_[i - 1] == ';'))
        i = end - 1;
    } else if (has_more ? absl::StrContains(",;\t|\n ", rest_[end]) : end == rest_.size()) {
      i = end - 1;
    } else {
      throw InputError("line {}: a quoted field is not closed; is the file cut short?", line_);
    }
  }
  return rest_.size();
}

std::vector<std::string_view> split(std::string_view row, std::string_view separators) {
  std::vector<std::string_view> cells;
  bool quoted = false;
  bool has_quotes = false;
  size_t start = 0;
  for (size_t i = 0; i <= row.size(); ++i) {
    // A quote is plain text until one begins a cell. The row's true separator may be another than these.
    if (i < row.size() && row[i] == '"') {
      const size_t before = row.substr(0, i).find_last_not_of(' ');
      has_quotes |=
          before == std::string_view::npos || kSeparators.find(row[before]) != std::string_view::npos;
      quoted = has_quotes && !quoted;
    }
    if (i < row.size() && (quoted || separators.find(row[i]) == std::string_view::npos)) continue;
    cells.push_back(row.substr(start, i - start));
    start = i + 1;
    has_quotes = false;
  }
  return cells;
}

std::string_view inside(std::string_view cell) {
  cell.remove_prefix(std::min(cell.size(), cell.find_first_not_of(kSpaces)));
  cell = cell.substr(0, cell.find_last_not_of(kSpaces) + 1);
  return cell.size() >= 2 && cell.front() == '"' && cell.back() == '"' ? cell.substr(1, cell.size() - 2)
                                                                       : cell;
}

std::string unquote(std::string_view cell) {
  const std::string_view text = inside(cell);
  const bool had_quotes = std::string_view(cell.begin(), text.begin()).ends_with('"');
  return had_quotes ? absl::StrReplaceAll(std::string(text), {{R"("")", R"(")"}}) : std::string(text);
}

std::string quote(const std::string& text) {
  if (text.find_first_of(",;\t|\"\r\n") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{R"(")", R"("")"}}) + '"';
}

}  // namespace seawall::csv
