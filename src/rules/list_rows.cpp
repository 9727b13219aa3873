#include "rules/list_rows.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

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
  return Row{line, trim_end(text)};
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
    if (may_be_comment) {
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

Fields split(std::string_view row, std::string_view separators) {
  Fields fields;
  bool quoted = false;
  size_t start = 0;
  for (size_t i = 0; i <= row.size(); ++i) {
    if (i < row.size() && row[i] == '"') quoted = !quoted;
    if (i < row.size() && (quoted || separators.find(row[i]) == std::string_view::npos)) continue;
    std::string_view field = row.substr(start, i - start);
    field = trim(field.substr(0, field.find('#')));
    if (field.size() >= 2 && field.front() == '"' && field.back() == '"')
      field = field.substr(1, field.size() - 2);
    fields.push_back(trim(field));
    start = i + 1;
  }
  return fields;
}

}  // namespace seawall::rules
