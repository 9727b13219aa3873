#include "rules/list_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "rules/list_entry.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

constexpr std::string_view kSeparators = ",;\t|";
constexpr size_t kMaxHeadingRows = 10;
/// One short line can be a range of hundreds of prefixes.
constexpr size_t kMaxPrefixes = 8'000'000;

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

[[noreturn]] void fail_entry(size_t line, std::string_view field) {
  if (field.empty()) throw InputError("line {} has nothing in the column of addresses", line);
  throw InputError("line {}: {} is not an address, a prefix or a range", line, quote(field));
}

[[noreturn]] void fail_cut(std::string_view evidence) {
  throw InputError("the file is cut short or damaged: {}", evidence);
}

/// Plain lists and CSV: a plain list is a table whose first column holds the entries.
class TableReader {
 public:
  explicit TableReader(std::string_view column) : wanted_column_(column) {}

  void take(const Row& row) {
    if (is_comment(trim_start(row.text))) return note_comment(row.text);
    if (row.text.find_first_not_of(",;\t| \"") == std::string_view::npos) return;
    if (!column_ && !find_column(row)) return;
    if (!headings_.empty() && row.text == headings_.back().text) return;
    const std::string_view text = *column_ == 0 ? trim_start(row.text) : row.text;
    const Fields fields = split(text, *column_ == 0 ? kSeparators : separator_);
    last_entry_ = *column_ < fields.size() ? fields[*column_] : "";
    const std::vector<Prefix> entry = parse_list_entry(last_entry_);
    if (entry.empty()) fail_entry(row.line, last_entry_);
    if (wanted_column_.empty() && headings_.empty()) check_one_entry(row, fields);
    if (prefixes_.size() > kMaxPrefixes) throw InputError("the list has over {} prefixes", kMaxPrefixes);
    prefixes_.insert(prefixes_.end(), entry.begin(), entry.end());
    ++entries_;
  }

  std::vector<Prefix> finish(std::string_view file) && {
    if (!column_ && !headings_.empty()) fail_entry(headings_.front().line, headings_.front().text);
    if (promised_entries_ && *promised_entries_ != entries_) {
      fail_cut(fmt::format("its header promises {} entries, and it has {}", *promised_entries_, entries_));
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
  void note_comment(std::string_view comment) {
    const std::vector<std::string> words =
        absl::StrSplit(view(comment), absl::ByAnyChar("#;:, \t"), absl::SkipEmpty());
    if (words.empty()) return;
    const bool in_header = entries_ == 0;
    size_t count = 0;
    if (in_header && words.size() > 2 && words[0] == "Entries" && absl::SimpleAtoi(words[1], &count)) {
      promised_entries_ = count;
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
      if (wanted_column_.empty()) check_one_entry(row, fields);
      column_ = wanted_column_.empty() ? entry - fields.begin() : resolve_column();
    }
    if (!column_) {
      headings_.push_back(row);
      if (headings_.size() > kMaxHeadingRows) fail_entry(headings_.front().line, headings_.front().text);
      return false;
    }
    if (*column_ > 0 && separator_ == "\t" && is_entry(trim_start(row.text))) column_ = 0;
    for (const Row& heading : headings_) {
      const Fields fields = split(heading.text, *column_ == 0 ? kSeparators : separator_);
      if (*column_ < fields.size() && resembles_entry(fields[*column_]))
        fail_entry(heading.line, fields[*column_]);
    }
    return true;
  }

  [[nodiscard]] size_t resolve_column() const {
    size_t number = 0;
    if (absl::SimpleAtoi(view(wanted_column_), &number) && number > 0) return number - 1;
    const Fields names = headings_.empty() ? Fields() : split(headings_.back().text, separator_);
    const auto name = std::ranges::find_if(names, [&](auto it) { return is_word(it, wanted_column_); });
    if (name == names.end()) throw InputError("the file has no column {}", quote(wanted_column_));
    return name - names.begin();
  }

  static void check_one_entry(const Row& row, const Fields& fields) {
    if (fields.size() > 1 && std::ranges::count_if(fields, is_entry) > 1) {
      throw InputError("line {}: several columns hold addresses; name the column to use", row.line);
    }
  }

  std::string_view wanted_column_;
  std::vector<Row> headings_;
  std::optional<size_t> column_;
  std::string_view separator_;
  std::vector<Prefix> prefixes_;
  size_t entries_ = 0;
  std::string_view last_entry_;
  std::optional<size_t> promised_entries_;  // by a FireHOL header
  bool awaits_end_mark_ = false;
};

/// One object a line, and a last one that counts the others.
std::vector<Prefix> parse_spamhaus_json(std::string_view file) {
  std::vector<Prefix> prefixes;
  std::optional<size_t> promised;
  size_t line = 0;
  for (const absl::string_view piece : absl::StrSplit(view(file), line_end_of(file))) {
    const std::string_view text(piece.data(), piece.size());
    ++line;
    if (trim(text).empty()) continue;
    const auto object = nlohmann::json::parse(text, nullptr, false);
    if (!object.is_object())
      throw InputError("line {} is not one whole JSON object; is the file cut short?", line);
    if (const auto records = object.find("records");
        records != object.end() && records->is_number_unsigned()) {
      promised = records->get<size_t>();
      continue;
    }
    const auto cidr = object.find("cidr");
    if (cidr == object.end() || !cidr->is_string())
      throw InputError(R"(line {} has no "cidr", nor a count of "records")", line);
    const auto prefix = Prefix::parse(cidr->get<std::string>());
    if (!prefix) fail_entry(line, cidr->get<std::string>());
    prefixes.push_back(*prefix);
  }
  if (!promised) fail_cut("the closing line, with \"records\", is missing");
  if (*promised != prefixes.size()) {
    fail_cut(fmt::format("it promises {} records, and has {}", *promised, prefixes.size()));
  }
  return prefixes;
}

}  // namespace

std::vector<Prefix> parse_list_file(std::string_view file, std::string_view column) {
  file = plain_text(file);
  const std::string_view start = trim_start(file);
  if (start.starts_with('<')) throw InputError("the file is a web page, not a list; did the download fail?");
  if (start.starts_with("[{") || start.starts_with("[\n"))
    throw InputError("the file is a JSON array; give one object a line, as `jq -c '.[]'` does");
  if (start.starts_with('{')) return parse_spamhaus_json(file);
  TableReader reader(column);
  Rows rows(file);
  while (const auto row = rows.next()) reader.take(*row);
  return std::move(reader).finish(file);
}

}  // namespace seawall::rules
