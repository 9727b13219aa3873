#include "rules/list_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "rules/list_entry.hpp"
#include "rules/list_json.hpp"
#include "rules/list_readings.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

using csv::begins_as_comment;
using csv::kSeparators;
using csv::Row;
using Fields = std::vector<std::string_view>;

constexpr size_t kMaxHeadingRows = 10;
constexpr std::string_view kLacksEndMark = "a Spamhaus list ends with '; EOF'";
constexpr std::array<std::pair<std::string_view, Extent>, 2> kExtentSuffixes = {
    {{":length", Extent::length}, {":count", Extent::count}}};

/// Each field loses its spaces, quotes and # comment.
Fields split(std::string_view row, std::string_view separators) {
  Fields fields = csv::split(row, separators);
  for (std::string_view& field : fields) field = trim(csv::inside(field.substr(0, field.find('#'))));
  return fields;
}

/// The first column with an entry, or the number of columns.
size_t find_entry(const Fields& fields) {
  return std::ranges::find_if(fields, is_entry) - fields.begin();
}

bool holds_address(std::string_view text) {
  const auto any_run = [&](std::string_view letters) {
    for (size_t start = text.find_first_of(letters); start != std::string_view::npos;) {
      const size_t end = text.find_first_not_of(letters, start);
      if (const auto run = text.substr(start, end - start); run.size() > 5 && IpAddress::parse(run))
        return true;
      start = text.find_first_of(letters, end);
    }
    return false;
  };
  return any_run("0123456789.") || any_run("0123456789abcdefABCDEF:");
}

/// A label or a comment may hold separators, and then makes no cells.
std::string_view without_label_or_comment(std::string_view row, bool is_table) {
  if (const size_t hash = row.find('#'); hash != std::string_view::npos && is_entry(row.substr(0, hash)))
    return trim(row.substr(0, hash));
  const size_t colon = row.rfind(':');
  const bool has_label = colon != std::string_view::npos && row.find('-', colon) != std::string_view::npos &&
                         is_entry(row.substr(colon + 1)) && !holds_address(row.substr(0, colon));
  return has_label && !is_table ? row.substr(colon + 1) : row;
}

/// Tells a mistyped first entry from a title, which would be skipped in silence.
bool resembles_entry(std::string_view field) {
  const std::string_view word = field.substr(0, field.find(' '));
  if (word.empty()) return false;
  const bool is_number = word == field && absl::ascii_isdigit(word[0]);
  return is_number || absl::StrContains(view(word.substr(0, word.size() - 1)), '.') ||
         std::ranges::count(word, ':') > 1;
}

/// Of IPv4, counting overlaps once.
std::uint64_t count_addresses(std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes, {}, [](const Prefix& it) { return std::pair(it.address(), it.length()); });
  std::uint64_t count = 0;
  const Prefix* outer = nullptr;
  for (const Prefix& prefix : prefixes) {
    if (!prefix.address().is_v4() || (outer != nullptr && outer->contains(prefix))) continue;
    outer = &prefix;
    count += std::uint64_t{1} << (32 - prefix.length());
  }
  return count;
}

std::string_view field_at(const Fields& fields, size_t column) {
  return column < fields.size() ? fields[column] : "";
}

/// As a spreadsheet's row does whose first cell is empty.
bool begins_with_empty_cell(std::string_view row) {
  return row.size() > 1 && row[0] == ';' && !absl::ascii_isspace(row[1]);
}

[[noreturn]] void fail_row_or_comment(const Row& row, std::string_view advice) {
  throw InputError("line {}: this may be a row or a comment; {}", row.line, advice);
}

/// Those that the heading uses come first.
Fields likely_separators(std::string_view heading) {
  Fields separators;
  for (const bool is_used : {true, false}) {
    for (const char& separator : kSeparators) {
      if ((split(heading, {&separator, 1}).size() > 1) == is_used) separators.emplace_back(&separator, 1);
    }
  }
  return separators;
}

/// Plain lists and CSV: a plain list is a table whose first column holds the entries.
class TableReader {
 public:
  TableReader(std::string_view column, std::optional<Reading> reading)
      : wanted_column_(column), reading_(reading) {}

  void take(Row row) {
    check_lines_within(row);
    if (!column_ && row.text.starts_with('#') && names_wanted_column(row.text) && !has_plain_heading())
      return headings_.push_back(row);
    if (begins_as_comment(trim_start(row.text))) {
      note_comment(row.text);
      return column_ ? take_unless_comment(row) : early_comments_.push_back(row);
    }
    if (row.text.find_first_not_of(",;\t| \"") == std::string_view::npos) return;
    if (wanted_column_.empty() && column_.value_or(0) == 0)
      row.text = without_label_or_comment(row.text, is_table());
    if (!column_ && !find_column(row)) return;
    if (headings_.empty() || row.text != headings_.back().text) take_entry(row);
  }

  /// Returns the reading with which the file must be read again, if any.
  std::optional<Reading> end_rows() {
    find_column_in_comments();
    if (!column_ && !headings_.empty()) fail_entry(headings_.front().line, headings_.front().text);
    return readings_ && !reading_ ? readings_->decide() : std::nullopt;
  }

  std::vector<Prefix> finish(std::string_view file) && {
    check_promised_addresses();
    if (awaits_end_mark_) fail_cut(kLacksEndMark);
    // "192.0.2.0/24" cut to "192.0.2.0/2" is still a prefix, of a quarter of the internet.
    const size_t slash = last_entry_.find('/');
    if (slash != std::string_view::npos && last_entry_.end() == file.end()) {
      const auto address = IpAddress::parse(last_entry_.substr(0, slash));
      const Prefix& last = prefixes_.back();
      if (address && last.address() != *address && last.length() < last.address().bit_count() / 4 + 2) {
        fail_cut(fmt::format("it ends in {}, with no line end", quote(last_entry_)));
      }
    }
    return std::move(prefixes_);
  }

 private:
  [[nodiscard]] bool is_table() const {
    return column_ ? width_ > 1 : !headings_.empty() && split(headings_.back().text, kSeparators).size() > 1;
  }

  [[nodiscard]] bool has_plain_heading() const {
    return std::ranges::any_of(
        headings_, [&](const Row& it) { return !it.text.starts_with('#') && names_wanted_column(it.text); });
  }

  [[nodiscard]] bool names_wanted_column(std::string_view row) const {
    size_t number = 0;
    return !wanted_column_.empty() && !absl::SimpleAtoi(view(wanted_column_), &number) &&
           resolve_column(split(row, kSeparators), wanted_column_);
  }

  /// Every row of a table with semicolons begins as a comment if its first column is empty. Only a heading
  /// tells it from a list whose entries are all commented out.
  void find_column_in_comments() {
    const auto first = std::ranges::find_if(early_comments_, [](const Row& row) {
      return begins_with_empty_cell(row.text) && absl::ascii_isdigit(row.text[1]);
    });
    if (first == early_comments_.end()) return;
    const Row row = *first;
    const size_t cells = split(row.text, ";").size();
    const auto is_as_wide = [&](const Row& it) { return split(it.text, ";").size() >= cells; };
    const bool has_heading = std::ranges::any_of(headings_, is_as_wide) ||
                             std::any_of(early_comments_.begin(), first, [&](const Row& it) {
                               return begins_with_empty_cell(it.text) && is_as_wide(it);
                             });
    if (find_column(row) && !has_heading && wanted_column_.empty())
      fail_row_or_comment(row, "begin a comment with # and a space, or name the column with --column");
  }

  [[nodiscard]] Fields cells_of(std::string_view row) const {
    // A plain list may be indented, and have any separator before a remark.
    const bool is_plain =
        column_.value_or(0) == 0 && (width_ <= 1 || (wanted_column_.empty() && separator_ != "\t"));
    return is_plain ? split(trim_start(row), kSeparators) : split(row, separator_);
  }

  void take_entry(const Row& row) {
    const Fields fields = cells_of(row.text);
    last_entry_ = field_at(fields, *column_);
    std::vector<Prefix> entry = parse_list_entry(last_entry_);
    if (entry.empty()) fail_entry(row.line, last_entry_);
    if (reading_) {
      entry = read_with_extent(row, fields);
    } else {
      readings_->survey(row.line, fields);
    }
    check_prefix_count(prefixes_.size());
    prefixes_.insert(prefixes_.end(), entry.begin(), entry.end());
  }

  [[nodiscard]] std::vector<Prefix> read_with_extent(const Row& row, const Fields& fields) const {
    const auto [column, extent] = *reading_;
    const std::string_view cell = field_at(fields, column);
    if (cell.empty() && separator_ == "\t") {
      // Tabs that line a column up leave empty cells before it.
      size_t next = column;
      while (next < fields.size() && fields[next].empty()) ++next;
      const std::string_view later = field_at(fields, next);
      if (is_entry(later) || fit_of(last_entry_, later, extent) == Fit::network) {
        throw InputError(
            "line {}: column {} is empty, and a later one may be meant; put one tab between cells", row.line,
            column + 1);
      }
    }
    std::vector<Prefix> entry = read_extent(last_entry_, cell, extent);
    if (entry.empty())
      fail_entry(row.line, fmt::format("{}{}{}", last_entry_, extent == Extent::last ? "-" : "/", cell));
    return entry;
  }

  /// Two quotes in comments look like one cell around the lines between them.
  void check_lines_within(const Row& row) const {
    size_t line = row.line;
    for (size_t end = row.text.find('\n'); end != std::string_view::npos; ++line) {
      const size_t start = end + 1;
      end = row.text.find('\n', start);
      if (is_entry(field_at(cells_of(row.text.substr(start, end - start)), column_.value_or(0))))
        throw InputError(
            "line {}: this may be an entry, or part of a cell in quotes from line {}; remove those quotes",
            line + 1, row.line);
    }
  }

  /// A spreadsheet's row begins as a comment does if its first cell is empty, or such as "#N/A".
  void take_unless_comment(const Row& row) {
    if (*column_ == 0) return check_comment(row);
    const std::string_view text = trim_start(row.text);
    const Fields fields = split(row.text, separator_);
    const std::string_view field = field_at(fields, *column_);
    const bool is_spaced = text.size() > 1 && absl::ascii_isspace(text[1]);
    if (text.starts_with(separator_)) {
      // A row that was commented out has a cell more, and its addresses a column later.
      const bool is_wider = fields.size() > width_;
      const bool is_later = find_entry(fields) == first_entry_column_ + 1;
      if (is_entry(field_at(fields, *column_ + 1))) {
        if (is_entry(field) && is_wider != is_later)
          fail_row_or_comment(row, "begin a comment with # and a space, and give every row all its cells");
        if (is_wider) return;
      }
      if (is_spaced && is_entry(field) && !absl::StrContains(view(first_row_), "; "))
        fail_row_or_comment(row, "begin a comment with #, and a row with no space");
      if (is_entry(field) || (!is_spaced && resembles_entry(field))) take_entry(row);
    } else if (text.starts_with('#') && !is_spaced && is_entry(field)) {
      fail_row_or_comment(row, "put its first cell in quotes, or a space after the #");
    }
  }

  /// Where the first column holds the entries, a row may have left it empty and used another.
  void check_comment(const Row& row) const {
    if (separator_ != ";" || !wanted_column_.empty() || !begins_with_empty_cell(row.text)) return;
    const Fields fields = split(row.text, separator_);
    if (fields.size() <= width_ && find_entry(fields) < fields.size() && !has_remarks_)
      fail_row_or_comment(row, "begin a comment with #, and keep the addresses in one column");
  }

  void note_comment(std::string_view comment) {
    const std::vector<std::string> words =
        absl::StrSplit(view(comment), absl::ByAnyChar("#;:, \t"), absl::SkipEmpty());
    if (words.empty()) return;
    // FireHOL's count of subnets is taken before or after it joins those that touch, so it proves nothing.
    const auto unique = std::ranges::find(words, "unique");
    std::uint64_t count = 0;
    if (words[0] == "Entries" && unique != words.end() && absl::SimpleAtoi(unique[-1], &count)) {
      check_promised_addresses();
      promised_addresses_ = count;
      promised_from_ = prefixes_.size();
    }
    if (comment.starts_with("; Spamhaus") && spamhaus_from_ != prefixes_.size()) {
      if (awaits_end_mark_) fail_cut(kLacksEndMark);
      awaits_end_mark_ = true;
      spamhaus_from_ = prefixes_.size();
    }
    if (words.size() == 1 && is_word(words[0], "EOF")) awaits_end_mark_ = false;
  }

  /// The first row with an entry fixes the separator and the column. Rows above it are titles and headings.
  bool find_column(const Row& row) {
    const std::string_view heading = headings_.empty() ? "" : headings_.back().text;
    const Fields separators = likely_separators(heading);
    for (size_t i = 0; i < separators.size() && !column_; ++i) {
      separator_ = separators[i];
      const Fields fields = split(row.text, separator_);
      if (find_entry(fields) == fields.size()) continue;
      const Fields names = split(heading, separator_);
      width_ = names.size() > 1 ? names.size() : fields.size();
      first_entry_column_ = find_entry(fields);
      choose_columns(names);
    }
    if (!column_) {
      headings_.push_back(row);
      if (headings_.size() > kMaxHeadingRows) fail_entry(headings_.front().line, headings_.front().text);
      return false;
    }
    first_row_ = row.text;
    has_remarks_ = absl::StrContains(view(row.text), " ;") || absl::StrContains(view(row.text), "\t;");
    for (const Row& title : headings_) {
      if (names_wanted_column(title.text)) continue;
      const Fields fields = split(title.text, *column_ == 0 ? kSeparators : separator_);
      if (*column_ < fields.size() && resembles_entry(fields[*column_]))
        fail_entry(title.line, fields[*column_]);
      if (holds_address(title.text))
        throw InputError("line {}: {} holds an address, but is no entry; begin a title with #", title.line,
                         quote(title.text));
    }
    for (const Row& early : std::exchange(early_comments_, {})) take_unless_comment(early);
    return true;
  }

  void choose_columns(const Fields& names) {
    Readings::Choice choice{.is_named = !wanted_column_.empty()};
    column_ = wanted_column_.empty() ? first_entry_column_ : resolve_column(names, wanted_column_);
    std::string_view pair = wanted_column_;
    for (const auto& [suffix, extent] : kExtentSuffixes) {
      if (column_ || !pair.ends_with(suffix)) continue;
      pair.remove_suffix(suffix.size());
      choice.extent = extent;
    }
    for (size_t dash = 0; !column_ && dash < pair.size(); ++dash) {
      if (pair[dash] != '-') continue;
      choice.extents = resolve_column(names, pair.substr(dash + 1));
      if (choice.extents) column_ = resolve_column(names, pair.substr(0, dash));
    }
    if (!column_) throw InputError("the file has no column {}", quote(wanted_column_));
    choice.addresses = *column_;
    readings_.emplace(choice, names);
  }

  /// Sets that are joined in one file are checked one by one.
  void check_promised_addresses() const {
    if (!promised_addresses_) return;
    const std::uint64_t count =
        count_addresses({prefixes_.begin() + static_cast<std::ptrdiff_t>(promised_from_), prefixes_.end()});
    if (count != *promised_addresses_)
      fail_cut(
          fmt::format("its header promises {} unique addresses, and it has {}", *promised_addresses_, count));
  }

  static std::optional<size_t> resolve_column(const Fields& names, std::string_view wanted) {
    size_t number = 0;
    if (absl::SimpleAtoi(view(wanted), &number) && number > 0) return number - 1;
    const auto name = std::ranges::find_if(names, [&](auto it) { return is_word(it, trim(wanted)); });
    return name == names.end() ? std::nullopt : std::optional<size_t>(name - names.begin());
  }

  std::string_view wanted_column_;
  std::vector<Row> headings_;
  std::vector<Row> early_comments_;  // until the column is known
  std::optional<size_t> column_;
  std::optional<Reading> reading_;
  std::optional<Readings> readings_;  // once the column is known
  bool has_remarks_ = false;          // as in "192.0.2.1 ; why", which no spreadsheet writes
  size_t first_entry_column_ = 0;     // in the first row
  size_t width_ = 0;                  // in cells, of the headings or else of the first row
  std::string_view separator_;
  std::string_view first_row_;
  std::vector<Prefix> prefixes_;
  std::string_view last_entry_;
  std::optional<std::uint64_t> promised_addresses_;  // by a FireHOL header
  size_t promised_from_ = 0;                         // in prefixes_, like the next
  size_t spamhaus_from_ = SIZE_MAX;
  bool awaits_end_mark_ = false;
};

// A table whose addresses do not stand alone is read a second time.
std::vector<Prefix> parse_table(std::string_view file, std::string_view column,
                                std::optional<Reading> reading = {}) {
  TableReader reader(column, reading);
  csv::Rows rows(file, csv::Comments::allowed);
  while (const auto row = rows.next()) reader.take(*row);
  const std::optional<Reading> found = reader.end_rows();
  return found ? parse_table(file, column, found) : std::move(reader).finish(file);
}

}  // namespace

std::vector<Prefix> parse_list_file(std::string_view file, std::string_view column) {
  const std::string text = with_line_feeds(plain_text(file));
  if (trim_start(text).starts_with('<'))
    throw InputError("the file is a web page, not a list; did the download fail?");
  std::vector<Prefix> sources =
      is_json_list(text) ? parse_json_list(text, column) : parse_table(text, column);
  std::ranges::transform(sources, sources.begin(), unmapped);
  return sources;
}

}  // namespace seawall::rules
