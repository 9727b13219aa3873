// Compares the lost outcomes with a file that an operator has exported from the application's records, or has
// taken from `ledger lost`.
//
// A row names a request only if its key and account hash to one that the ledger has, and to no other. Any
// other likeness to a lost key is a doubt, since that key would be freed if it were passed over.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "cli/key_export.hpp"
#include "http/api.hpp"

namespace seawall::cli {

/// A key that a row may mean.
struct Match {
  std::string hash;
  std::string request;                ///< The same for one request in two scopes.
  std::vector<std::string> services;  ///< Its service's present name, and then the former.
  std::string origin;
};

/// POST /v1/ledger/identify, for each row. With `looks_up` it gives only the keys that the ledger has, and
/// without it all, by their hashes alone.
using Identify =
    std::function<std::vector<std::vector<Match>>(const std::vector<Cells>& rows, bool looks_up)>;

struct PickedKeys {
  std::set<std::string> ids;                    ///< Those that lines begin with, if their keys are lost.
  std::set<std::string> named;                  ///< The ids of those that rows name by key.
  std::map<std::string, std::string> doubtful;  ///< Reasons, by id.
  std::set<std::string> services;               ///< Those of which the file is shown to have keys.
  std::multiset<std::string> origins;           ///< That of each row which names a request.
  /// The ids of those whose prior key the file lacks.
  std::set<std::string> past_the_file;
  std::set<std::string> successes;  ///< The requests of those that rows name.
  bool is_whole_list = false;       ///< It has the heading of `ledger lost`.
  size_t other_lines = 0;           ///< Not blank, and naming no lost key.
};

/// The hash of the key, with which an id begins.
inline std::string hash_in(std::string_view id) {
  return std::string(id.substr(0, id.find('-')));
}

/// `lost` is the list of GET /v1/ledger/lost, and `successes` that of /v1/ledger/successes. `services` are
/// those that the file is of, if the operator has said. Throws InputError if the file cannot be read whole,
/// or may be of one service or of several.
PickedKeys pick_lost_keys(std::string_view text, const http::Json& lost, const Identify& identify,
                          const std::set<std::string>& services = {},
                          const http::Json& successes = http::Json::array());

}  // namespace seawall::cli
