#include "cli/outcome_list.hpp"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <map>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::cli {
namespace {

using http::Json;

/// Its letters and digits, in lower case.
std::string heading_of(std::string_view cell) {
  std::string name = absl::AsciiStrToLower(std::string(cell));
  std::erase_if(name, std::not_fn(absl::ascii_isalnum));
  return name;
}

/// Where a file has its cells, by the row of headings.
class Columns {
 public:
  static std::optional<Columns> of(const csv::Row& row) {
    for (const char& separator : csv::kSeparators) {
      Columns columns;
      columns.separator_ = {&separator, 1};
      for (const std::string_view cell : csv::split(row.text, columns.separator_))
        columns.names_.push_back(heading_of(cell));
      if (std::ranges::count(columns.names_, "id") == 0 || std::ranges::count(columns.names_, "outcome") == 0)
        continue;
      for (const char* name : {"id", "outcome", "answer", "answer_status", "answer_type"}) {
        if (std::ranges::count(columns.names_, heading_of(name)) > 1)
          throw InputError("line {}: two columns are headed {}", row.line, name);
      }
      return columns;
    }
    return std::nullopt;
  }

  /// By heading_of() their columns.
  [[nodiscard]] std::map<std::string, std::string> cells(const csv::Row& row) const {
    const std::vector<std::string_view> cells = csv::split(row.text, separator_);
    std::map<std::string, std::string> named;
    for (size_t i = 0; i < std::min(cells.size(), names_.size()); ++i)
      named[names_[i]] = csv::unquote(cells[i]);
    return named;
  }

  void check_fit(const csv::Row& row) const {
    std::vector<std::string_view> cells = csv::split(row.text, separator_);
    while (!cells.empty() && csv::inside(cells.back()).empty()) cells.pop_back();
    if (cells.size() > names_.size() || std::ranges::count(row.text, '"') % 2 != 0)
      throw InputError(
          "line {}: its cells do not fit the headings; a cell with a separator or a quote goes in quotes",
          row.line);
  }

 private:
  std::string_view separator_;
  std::vector<std::string> names_;
};

/// Spreadsheets and web pages leave no-break spaces behind.
std::string trimmed(const std::string& cell) {
  return std::string(rules::trim(absl::StrReplaceAll(cell, {{"\u00a0", " "}})));
}

Json read_answer(size_t line, const std::string& body, const std::string& status_text,
                 const std::string& type) {
  double status = 200;  // A column with empty cells is often saved as 201.0.
  if (!status_text.empty() &&
      !(absl::SimpleAtod(status_text, &status) && status == std::trunc(status) && std::abs(status) < 1000))
    throw InputError("line {}: the answer_status {:.40?} is not a status code", line, status_text);
  if (trimmed(body).empty() && status != 204) {
    if (status_text.empty() && type.empty()) return nullptr;
    throw InputError("line {}: it has an answer_status or answer_type, and no answer", line);
  }
  if (Json::parse(http::to_text(body)) != body)
    throw InputError("line {}: its answer is not UTF-8; save the file as UTF-8", line);
  return {{"status", static_cast<int>(status)},
          {"content_type", type.empty() ? "application/json" : type},
          {"body_base64", absl::Base64Escape(body)}};
}

/// Nothing if the row leaves its key lost, or is a title.
std::optional<ListedOutcome> read_row(const Columns& columns, const csv::Row& row) {
  auto cells = columns.cells(row);
  const auto id = ledger::LostId::parse(trimmed(cells["id"]));
  const std::string outcome =
      absl::StrReplaceAll(absl::AsciiStrToLower(trimmed(cells["outcome"])), {{" ", "-"}, {"_", "-"}});
  if (id) columns.check_fit(row);
  if (!id && (outcome.empty() || outcome == "outcome")) return std::nullopt;
  if (!id)
    throw InputError("line {}: {:.60?} is not an id from `seawall ledger lost`", row.line, cells["id"]);
  if (!outcome.empty() && outcome != "done" && outcome != "not-run")
    throw InputError("line {}: the outcome {:.40?} must be done, not-run or empty", row.line,
                     cells["outcome"]);
  Json answer =
      read_answer(row.line, cells["answer"], trimmed(cells["answerstatus"]), trimmed(cells["answertype"]));
  if (!answer.is_null() && outcome != "done")
    throw InputError("line {}: only the outcome done takes an answer", row.line);
  if (outcome.empty()) return std::nullopt;
  return ListedOutcome{row.line, *id, outcome, std::move(answer)};
}

/// JSON has U+FFFD for a byte that is not UTF-8.
bool is_printable(const std::string& text) {
  const std::string plain = absl::StrReplaceAll(text, {{"\\", ""}, {"\"", ""}});
  return fmt::format("{:?}", plain) == '"' + plain + '"' && !absl::StrContains(text, "\ufffd");
}

/// An account has one for the certificate and one for each header.
std::vector<std::string> parts_of(const Json& entry, const char* field) {
  if (std::string_view(field) == "key") return {entry.value(field, "")};
  return absl::StrSplit(entry.value(field, ""), '\n', absl::SkipEmpty());
}

/// What would mislead a search of the application's records.
std::string note_on(const Json& entry) {
  std::vector<std::string> notes;
  if (!entry.contains("key")) {
    notes.emplace_back("Its key is not known.");
  } else if (!is_shown_exactly(entry)) {
    notes.emplace_back("Its key or account cannot be shown exactly.");
  } else if (!std::ranges::all_of(entry.value("key", "") + entry.value("account", ""), absl::ascii_isascii)) {
    notes.emplace_back("Its key or account is not ASCII, so open this file as UTF-8.");
  }
  if (entry.contains("account_may_be_wider"))
    notes.emplace_back("It is stored by the former accounts, so look under every account.");
  if (entry.contains("service_is_shared"))
    notes.emplace_back("Two services store keys under this name, so look in both.");
  for (const std::string& gateway : entry.value("may_be_sent_by", std::vector<std::string>()))
    notes.push_back(fmt::format("Its gateway ({}) is out of reach, and may yet send it.", gateway));
  return fmt::to_string(fmt::join(notes, " "));
}

}  // namespace

bool is_shown_exactly(const Json& entry) {
  constexpr size_t kCutAccountBytes = 512;
  return entry.contains("key") && is_printable(entry["key"]) &&
         entry.value("account", "").size() < kCutAccountBytes &&
         std::ranges::all_of(parts_of(entry, "account"), is_printable);
}

std::string quoted_field(const Json& entry, const char* field) {
  if (!entry.contains("key")) return "?";
  std::vector<std::string> parts = parts_of(entry, field);
  for (std::string& part : parts)
    part = is_printable(part) ? fmt::format("\"{}\"", part) : Json(part).dump(-1, ' ', true);
  return fmt::to_string(fmt::join(parts, " "));
}

std::string write_outcome_list(const Json& lost) {
  std::string text = "id,outcome,time,origin,service,key,account,note,answer_status,answer_type,answer\n";
  for (const Json& entry : lost) {
    std::vector<std::string> cells{entry.at("id"),
                                   "",
                                   entry.value("time", "?"),
                                   entry.value("origin", "?"),
                                   entry.value("service", "?"),
                                   quoted_field(entry, "key"),
                                   quoted_field(entry, "account"),
                                   note_on(entry)};
    std::ranges::transform(cells, cells.begin(), csv::quote);
    text += fmt::format("{},,,\n", fmt::join(cells, ","));
  }
  return text;
}

std::vector<ListedOutcome> read_outcome_list(std::string_view file) {
  const std::string text = rules::with_line_feeds(rules::plain_text(file));
  std::vector<csv::Row> rows;
  std::optional<Columns> columns;
  size_t heading_line = 0;
  for (csv::Rows reader(text, csv::Comments::none); const auto row = reader.next();) {
    rows.push_back(*row);
    if (columns) continue;
    columns = Columns::of(*row);
    heading_line = row->line;
  }
  if (!columns)
    throw InputError("no line has the headings id and outcome; begin with `seawall ledger lost --csv`");

  std::vector<ListedOutcome> outcomes;
  std::map<ledger::Key, size_t> places;
  for (const csv::Row& row : rows) {
    // Sorting a sheet can move rows above the headings.
    if (row.line <= heading_line && !ledger::LostId::parse(trimmed(columns->cells(row)["id"]))) continue;
    std::optional<ListedOutcome> listed = read_row(*columns, row);
    if (!listed) continue;
    const auto [place, is_new] = places.emplace(listed->id.key, outcomes.size());
    if (is_new) {
      outcomes.push_back(std::move(*listed));
    } else if (const ListedOutcome& first = outcomes[place->second];
               first.id != listed->id || first.outcome != listed->outcome || first.answer != listed->answer) {
      throw InputError("lines {} and {} are of one key, and differ", first.line, row.line);
    }
  }
  if (outcomes.empty()) throw InputError("no row has an outcome; write done or not-run in that column");
  return outcomes;
}

}  // namespace seawall::cli
