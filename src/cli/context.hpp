// What every command shares: the global options, a way to the controllers, and a way to print.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "http/api.hpp"
#include "node/node.hpp"

namespace seawall::cli {

class Context {
 public:
  Context();
  ~Context();

  node::Directories directories;  ///< --config (or SEAWALL_CONFIG), --state and --runtime
  bool json = false;              ///< --json

  /// Calls the leading controller and returns its JSON. Throws the API's error: InputError for a 4xx. The
  /// call is repeated while there is no leader, so a write must be safe to repeat.
  http::Json call(const std::string& method, const std::string& path, const http::Query& query = {},
                  const http::Json& body = nullptr);

  /// The same, for a body that is not JSON or an answer that is not.
  http::Response call_raw(const http::Request& request);
  /// Calls the daemon on this machine through its socket, which works without the controllers.
  http::Json call_local(const std::string& method, const std::string& path, const http::Query& query = {},
                        const http::Json& body = nullptr) const;

  /// Prints `value` under --json, and otherwise calls `for_people`.
  void print(const http::Json& value, const std::function<void()>& for_people) const;

  /// Writes a backup, which stays as private as the one that it replaces. "-" is standard output.
  void save(const std::string& file, std::string_view text) const;

  /// From now on, calls no controller whose store another's has replaced. It may not have heard of that yet.
  void shun_abandoned_stores();

 private:
  struct Connection;

  Connection& connection();

  std::unique_ptr<Connection> connection_;
};

using Row = std::vector<std::string>;
using Table = std::vector<Row>;

/// Prints aligned columns. The first row is the header.
void print_table(const Table& rows);
/// Those that are not empty, each after a blank line.
void print_tables(const std::vector<Table>& tables);

}  // namespace seawall::cli
