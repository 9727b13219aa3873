#include "rules/list_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.hpp"
#include "rules/list_entry.hpp"
#include "rules/list_json.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr size_t kMaxHeadingRows = 10;

using Fields = std::vector<std::string_view>;

struct Row {
  size_t line = 0;
  std::string_view text;
};

bool is_comment(std::string_view line) {
  return line.starts_with('#') ||
         (line.starts_with(';') && (line.size() == 1 || !absl::ascii_isdigit(line[1])));
}

/// Splits a file into lines, without their outer spaces. A quoted CSV field may hold line ends.
class Rows {
 public:
  explicit Rows(std::string_view file) : rest_(file), line_end_(line_end_of(file)) {}

  std::optional<Row> next() {
    if (rest_.empty()) return std::nullopt;
    const size_t length = row_length();
    std::string_view text = rest_.substr(0, length);
    const size_t line = line_;
    line_ += 1 + std::ranges::count(text, line_end_);
    rest_.remove_prefix(std::min(length + 1, rest_.size()));
    text.remove_prefix(std::min(text.size(), text.find_first_not_of(' ')));
    return Row{line, trim_end(text)};
  }

 private:
  [[nodiscard]] size_t row_length() const {
    bool in_comment = is_comment(rest_);
    for (size_t i = 0; i < rest_.size(); ++i) {
      if (rest_[i] == line_end_) return i;
      in_comment |= rest_[i] == '#';
      const bool starts_field = i == 0 || kSeparators.find(rest_[i - 1]) != std::string_view::npos;
      if (rest_[i] != '"' || in_comment || !starts_field) continue;
      i = closing_quote(i);
    }
    return rest_.size();
  }

  [[nodiscard]] size_t closing_quote(size_t opening) const {
    size_t at = rest_.find('"', opening + 1);
    while (at != std::string_view::npos && rest_.substr(at).starts_with("\"\"")) at = rest_.find('"', at + 2);
    const bool ends_field = at != std::string_view::npos &&
                            (at + 1 == rest_.size() || absl::StrContains(",;\t|\r\n ", rest_[at + 1]));
    if (!ends_field) throw InputError("line {}: a quoted field is not closed; is the file cut short?", line_);
    return at;
  }

  std::string_view rest_;
  char line_end_;
  size_t line_ = 1;
};

/// Splits at any of `separators` outside quotes. Each field loses its spaces, quotes and # comment.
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

bool is_entry(std::string_view field) {
  return !parse_list_entry(field).empty();
}

/// Tells a mistyped first entry from a title, which would be skipped in silence.
bool resembles_entry(std::string_view field) {
  const std::string_view word = field.substr(0, field.find(' '));
  if (word.empty()) return false;
  const bool is_number = word == field && absl::ascii_isdigit(word[0]);
  return is_number || absl::StrContains(view(word.substr(0, word.size() - 1)), '.') ||
         std::ranges::count(word, ':') > 1;
}

/// The entry that two columns make: an address, and its last address, netmask or prefix length.
std::string join_entry(std::string_view first, std::string_view second) {
  if (second.starts_with('/')) second.remove_prefix(1);
  const std::string prefix = fmt::format("{}/{}", first, second);
  const bool is_end = second == "255.255.255.255" && first.starts_with("255.");
  return is_entry(prefix) && !is_end ? prefix : fmt::format("{}-{}", first, second);
}

/// Two addresses, or an address and a count, seldom make a network with no host bits by chance.
bool is_network(std::string_view first, std::string_view second) {
  const auto address = IpAddress::parse(first);
  if (!address || second.empty()) return false;
  const std::vector<Prefix> entry = parse_list_entry(join_entry(first, second));
  return entry.size() == 1 && entry[0].address() == *address && entry[0].length() >= 8 &&
         entry[0].length() <= address->bit_count() - 2;
}

/// Whether a heading says that its column completes the one before it.
bool heads_extent(std::string_view heading) {
  const std::string lower = absl::AsciiStrToLower(view(heading));
  const std::vector<std::string> words = absl::StrSplit(lower, absl::ByAnyChar(" _-"), absl::SkipEmpty());
  std::string name;
  for (const std::string& word : words) {
    if (!absl::StrContains(" ip address addr range subnet network ", " " + word + " ")) name += word;
  }
  return absl::StrContains(" end endip ipend last lastip mask netmask prefixlength prefixlen ",
                           " " + name + " ");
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

/// Plain lists and CSV: a plain list is a table whose first column holds the entries.
class TableReader {
 public:
  explicit TableReader(std::string_view column) : wanted_column_(column) {}

  void take(const Row& row) {
    if (is_comment(trim_start(row.text))) {
      note_comment(row.text);
      return column_ ? take_unless_comment(row) : early_comments_.push_back(row);
    }
    if (row.text.find_first_not_of(",;\t| \"") == std::string_view::npos) return;
    if (!column_ && !find_column(row)) return;
    for (const Row& early : std::exchange(early_comments_, {})) take_unless_comment(early);
    if (headings_.empty() || row.text != headings_.back().text) take_entry(row);
  }

  std::vector<Prefix> finish(std::string_view file) && {
    if (!column_ && !headings_.empty()) fail_entry(headings_.front().line, headings_.front().text);
    if (promised_addresses_ && *promised_addresses_ != count_addresses(prefixes_)) {
      fail_cut(fmt::format("its header promises {} unique addresses, and it has {}", *promised_addresses_,
                           count_addresses(prefixes_)));
    }
    if (rows_like_networks_ * 2 > entries_) {
      throw InputError(
          "column {1} seems to give the size of the network in column {0}; say --column {0}-{1} if so, or "
          "--column {0}-{0} for single addresses",
          *column_ + 1, *column_ + 2);
    }
    if (awaits_end_mark_) fail_cut("a Spamhaus list ends with '; EOF'");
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
  void take_entry(const Row& row) {
    const std::string_view text = *column_ == 0 ? trim_start(row.text) : row.text;
    const Fields fields = split(text, *column_ == 0 ? kSeparators : separator_);
    last_entry_ = field_at(fields, *column_);
    const std::string entry_text = extent_column_ ? join_entry(last_entry_, field_at(fields, *extent_column_))
                                                  : std::string(last_entry_);
    const std::vector<Prefix> entry = parse_list_entry(entry_text);
    if (entry.empty()) fail_entry(row.line, is_entry(last_entry_) ? entry_text : last_entry_);
    if (headings_.empty()) check_one_entry(row, fields);
    if (!extent_column_ && is_network(last_entry_, field_at(fields, *column_ + 1))) ++rows_like_networks_;
    check_prefix_count(prefixes_.size());
    prefixes_.insert(prefixes_.end(), entry.begin(), entry.end());
    ++entries_;
  }

  /// A spreadsheet's row begins as a comment does if its first cell is empty, or such as "#N/A".
  void take_unless_comment(const Row& row) {
    if (*column_ == 0) return;
    const std::string_view text = trim_start(row.text);
    const Fields fields = split(row.text, separator_);
    const std::string_view field = field_at(fields, *column_);
    const bool is_spaced = text.size() > 1 && absl::ascii_isspace(text[1]);
    if (text.starts_with(separator_)) {
      // A row that was commented out has a cell more, and its address a column later.
      if (fields.size() > split(first_row_, separator_).size() && is_entry(field_at(fields, *column_ + 1)))
        return;
      if (is_spaced && is_entry(field) && !absl::StrContains(view(first_row_), "; ")) {
        throw InputError(
            "line {}: this may be a row or a comment; begin a comment with #, and a row with no space",
            row.line);
      }
      if (is_entry(field) || (!is_spaced && resembles_entry(field))) take_entry(row);
    } else if (text.starts_with('#') && !is_spaced && is_entry(field)) {
      throw InputError(
          "line {}: this may be a row or a comment; put its first cell in quotes, or a space after the #",
          row.line);
    }
  }

  void note_comment(std::string_view comment) {
    const std::vector<std::string> words =
        absl::StrSplit(view(comment), absl::ByAnyChar("#;:, \t"), absl::SkipEmpty());
    if (words.empty()) return;
    const bool in_header = entries_ == 0;
    // FireHOL's count of subnets is taken before or after it joins those that touch, so it proves nothing.
    const auto unique = std::ranges::find(words, "unique");
    std::uint64_t count = 0;
    if (in_header && words[0] == "Entries" && unique != words.end() && absl::SimpleAtoi(unique[-1], &count)) {
      promised_addresses_ = count;
    }
    if (in_header && comment.starts_with("; Spamhaus")) awaits_end_mark_ = true;
    if (words.size() == 1 && is_word(words[0], "EOF")) awaits_end_mark_ = false;
  }

  /// The first row with an entry fixes the separator and the column. Rows above it are titles and headings.
  bool find_column(const Row& row) {
    for (size_t i = 0; i < kSeparators.size() && !column_; ++i) {
      separator_ = kSeparators.substr(i, 1);
      const Fields fields = split(row.text, separator_);
      const auto entry = std::ranges::find_if(fields, is_entry);
      if (entry == fields.end()) continue;
      choose_columns(fields, entry - fields.begin());
      check_one_entry(row, fields);
    }
    if (!column_) {
      headings_.push_back(row);
      if (headings_.size() > kMaxHeadingRows) fail_entry(headings_.front().line, headings_.front().text);
      return false;
    }
    first_row_ = row.text;
    if (*column_ > 0 && separator_ == "\t" && is_entry(trim_start(row.text))) column_ = 0;
    for (const Row& heading : headings_) {
      const Fields fields = split(heading.text, *column_ == 0 ? kSeparators : separator_);
      if (*column_ < fields.size() && resembles_entry(fields[*column_]))
        fail_entry(heading.line, fields[*column_]);
    }
    return true;
  }

  void choose_columns(const Fields& fields, size_t first_entry) {
    const Fields names = headings_.empty() ? Fields() : split(headings_.back().text, separator_);
    column_ = wanted_column_.empty() ? first_entry : resolve_column(names, wanted_column_);
    for (size_t dash = 0; !column_ && dash < wanted_column_.size(); ++dash) {
      if (wanted_column_[dash] != '-') continue;
      extent_column_ = resolve_column(names, wanted_column_.substr(dash + 1));
      if (extent_column_) column_ = resolve_column(names, wanted_column_.substr(0, dash));
    }
    if (!column_) throw InputError("the file has no column {}", quote(wanted_column_));
    if (extent_column_) return;
    const std::string_view first = field_at(fields, *column_);
    const std::string_view second = field_at(fields, *column_ + 1);
    const bool by_heading =
        heads_extent(field_at(names, *column_ + 1)) && is_entry(join_entry(first, second));
    if (by_heading || (is_entry(second) && is_network(first, second))) extent_column_ = *column_ + 1;
  }

  static std::optional<size_t> resolve_column(const Fields& names, std::string_view wanted) {
    size_t number = 0;
    if (absl::SimpleAtoi(view(wanted), &number) && number > 0) return number - 1;
    const auto name = std::ranges::find_if(names, [&](auto it) { return is_word(it, trim(wanted)); });
    return name == names.end() ? std::nullopt : std::optional<size_t>(name - names.begin());
  }

  void check_one_entry(const Row& row, const Fields& fields) const {
    if (!wanted_column_.empty() || fields.size() < 2) return;
    const bool extent_is_entry = extent_column_ && is_entry(field_at(fields, *extent_column_));
    if (std::ranges::count_if(fields, is_entry) > (extent_is_entry ? 2 : 1)) {
      throw InputError(
          "line {}: several columns hold addresses; name the one to use with --column, or a range's two as "
          "in "
          "--column 1-2",
          row.line);
    }
  }

  std::string_view wanted_column_;
  std::vector<Row> headings_;
  std::vector<Row> early_comments_;  // until the column is known
  std::optional<size_t> column_;
  std::optional<size_t> extent_column_;  // of the last address, netmask or prefix length
  size_t rows_like_networks_ = 0;
  std::string_view separator_;
  std::string_view first_row_;
  std::vector<Prefix> prefixes_;
  size_t entries_ = 0;
  std::string_view last_entry_;
  std::optional<std::uint64_t> promised_addresses_;  // by a FireHOL header
  bool awaits_end_mark_ = false;
};

std::vector<Prefix> parse_table(std::string_view file, std::string_view column) {
  TableReader reader(column);
  Rows rows(file);
  while (const auto row = rows.next()) reader.take(*row);
  return std::move(reader).finish(file);
}

}  // namespace

std::vector<Prefix> parse_list_file(std::string_view file, std::string_view column) {
  file = plain_text(file);
  if (trim_start(file).starts_with('<'))
    throw InputError("the file is a web page, not a list; did the download fail?");
  std::vector<Prefix> sources =
      is_json_list(file) ? parse_json_list(file, column) : parse_table(file, column);
  std::ranges::transform(sources, sources.begin(), unmapped);
  return sources;
}

}  // namespace seawall::rules
