// The CSV file that `ledger lost --csv` writes, an operator fills in, and `ledger resolve-all` reads.
#pragma once

#include "http/api.hpp"
#include "ledger/resolve/lost_id.hpp"

namespace seawall::cli {

struct ListedOutcome {
  size_t line = 0;
  ledger::LostId id;
  std::string outcome;  ///< "done" or "not-run".
  http::Json answer;    ///< As the API takes it, or null.
};

/// `lost` is the list of GET /v1/ledger/lost.
std::string write_outcome_list(const http::Json& lost);

/// The rows that give an outcome, one for each key. Throws InputError, naming the line, if any is unclear.
std::vector<ListedOutcome> read_outcome_list(std::string_view file);

/// A key or an account as a JSON string, or "?". A client chose it, and so no terminal or spreadsheet acts on
/// it.
std::string quoted_field(const http::Json& entry, const char* field);

/// If not, no search of the records can have found the key of this entry.
bool is_shown_exactly(const http::Json& entry);

}  // namespace seawall::cli
