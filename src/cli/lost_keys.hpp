// Picks lost keys by a file that an operator has exported from the application's records.
#pragma once

#include <set>

#include "http/api.hpp"

namespace seawall::cli {

struct PickedKeys {
  std::set<std::string> ids;
  size_t other_lines = 0;  ///< Not blank, and naming no lost key.
};

/// A line names a lost key by its text or its id: the whole line, or its first column. `lost` is the list of
/// GET /v1/ledger/lost. Throws InputError if a line could mean several.
PickedKeys pick_lost_keys(std::string_view text, const http::Json& lost);

}  // namespace seawall::cli
