#include "cli/key_export.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <span>

#include "base/error.hpp"

namespace seawall::cli {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr size_t kMaxHeadingRows = 10;
constexpr size_t kNowhere = std::string_view::npos;

/// Of the quoted cell that opens there. A quote inside it is doubled.
size_t closing_quote(std::string_view text, size_t opening) {
  size_t at = text.find('"', opening + 1);
  while (at != kNowhere && text.substr(at).starts_with("\"\"")) at = text.find('"', at + 2);
  return at;
}

/// Where the row that begins the text ends: at a line's end outside quotes. kNowhere if a quote is amiss.
size_t end_of_row(std::string_view text) {
  bool begins_cell = true;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '\n' || text[at] == '\r') return at;
    if (text[at] == '"' && begins_cell) {
      at = closing_quote(text, at);
      if (at == kNowhere ||
          (at + 1 < text.size() && std::string_view(",;\t| \r\n").find(text[at + 1]) == kNowhere))
        return kNowhere;
    }
    begins_cell = kDelimiters.find(text[at]) != kNowhere || (begins_cell && text[at] == ' ');
  }
  return text.size();
}

Cells split(std::string_view row, char delimiter) {
  Cells cells;
  for (size_t start = 0; start <= row.size();) {
    start = std::min(row.find_first_not_of(' ', start), row.size());
    const size_t closing = row.substr(start).starts_with('"') ? closing_quote(row, start) : kNowhere;
    const size_t end = std::min(row.find(delimiter, closing == kNowhere ? start : closing), row.size());
    std::string cell(row.substr(start, end - start));
    absl::StripAsciiWhitespace(&cell);
    if (closing != kNowhere && cell.size() == closing - start + 1) {
      cell = cell.substr(1, cell.size() - 2);
      for (size_t at = cell.find('"'); at != kNowhere; at = cell.find('"', at + 1)) cell.erase(at, 1);
    }
    cells.push_back(std::move(cell));
    start = end + 1;
  }
  return cells;
}

/// Higher for a heading that is more surely the keys', and 0 for any other.
int rank_of(std::string heading) {
  std::erase_if(heading, [](unsigned char c) { return !absl::ascii_isalnum(c); });
  absl::AsciiStrToLower(&heading);
  if (heading == "idempotencykey" || heading == "xidempotencykey" || heading == "paypalrequestid") return 2;
  return heading == "key" ? 1 : 0;
}

}  // namespace

KeyExport::KeyExport(std::string_view text) {
  size_t line = 1;
  for (std::string_view rest = text; !rest.empty();) {
    const size_t end = end_of_row(rest);
    if (end == kNowhere)
      throw InputError("line {}: a quoted cell does not end as CSV has it; is the file cut short?", line);
    const std::string_view row = rest.substr(0, end);
    if (row.find_first_not_of(" \t") != kNowhere) rows_.push_back({line, row});
    line += 1 + std::ranges::count(row, '\n');
    rest.remove_prefix(std::min(rest.size(), end + (rest.substr(end).starts_with("\r\n") ? 2 : 1)));
  }
  choose_delimiters();
  find_heading();

  if (rows_.size() < 2 || text.ends_with('\n') || text.ends_with('\r')) return;
  const auto is_cut = [&](char delimiter) {
    return delimiter != ' ' &&
           split(rows_.back().text, delimiter).size() < split(rows_.end()[-2].text, delimiter).size();
  };
  if (std::ranges::all_of(delimiters_, is_cut))
    throw InputError("line {} has too few cells and no end; is the file cut short?", rows_.back().line);
}

// Those that split most rows. Spaces do only if nothing else does.
void KeyExport::choose_delimiters() {
  size_t most = (rows_.size() + 1) / 2;
  for (const char delimiter : kDelimiters) {
    const size_t count = std::ranges::count_if(rows_, [&](const ExportRow& row) {
      return row.text.find(delimiter) != kNowhere && split(row.text, delimiter).size() > 1;
    });
    if (count > most) delimiters_.clear();
    if (count >= most) delimiters_ += delimiter;
    most = std::max(most, count);
  }
  if (delimiters_.empty()) delimiters_ = " ";
}

void KeyExport::find_heading() {
  for (const ExportRow& row : std::span(rows_).first(std::min(rows_.size(), kMaxHeadingRows))) {
    for (const char delimiter : delimiters_) {
      const Cells cells = split(row.text, delimiter);
      const auto best = std::ranges::max_element(cells, {}, rank_of);
      if (cells.size() < 2 || rank_of(*best) == 0 || (delimiter == ' ' && rank_of(*best) < 2)) continue;
      key_column_ = best - cells.begin();
      delimiters_ = delimiter;
      return;
    }
  }
}

std::vector<Cells> KeyExport::readings(const ExportRow& row) const {
  std::vector<Cells> readings;
  for (const char delimiter : key_column_ == 0 ? '\0' + delimiters_ : delimiters_) {
    Cells cells = split(row.text, delimiter);
    if (cells.size() <= key_column_) continue;
    std::swap(cells[0], cells[key_column_]);
    if (std::ranges::count(readings, cells) == 0) readings.push_back(std::move(cells));
  }
  std::ranges::sort(readings, std::greater(), [](const Cells& cells) { return cells[0].size(); });
  return readings;
}

}  // namespace seawall::cli
