// The shape of the operator's API, apart from how a call arrives: over HTTPS, on a node's own socket, or
// passed on through the mesh.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace seawall::http {

using Json = nlohmann::json;
using Query = std::map<std::string, std::string>;

constexpr size_t kMaxBodyBytes = size_t{60} << 20;
/// JSON is parsed on the loop, where it holds up everything else.
constexpr size_t kMaxJsonBytes = size_t{4} << 20;

/// JSON as text, with bytes that are not UTF-8 replaced.
std::string to_text(const Json& value, int indent = -1);

struct Request {
  std::string method;
  std::string path;  ///< Decoded, without the query.
  Query query;
  std::string body;
  std::string user;  ///< The name on the caller's certificate, or "local".
  bool may_write = false;

  /// Both throw InputError.
  [[nodiscard]] const std::string& parameter(const std::string& name) const;
  [[nodiscard]] Json json() const;
};

struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string body;

  static Response json(const Json& value, int status = 200);
  /// The body is {"error": message}. Callers try another controller after a 503.
  static Response error(int status, std::string_view message);
};

/// Call it once, on the loop, now or later.
using Respond = std::function<void(Response)>;
using Handler = std::function<void(const Request&, Respond)>;

class Router {
 public:
  /// `owner` tells a caller who asked the wrong kind of node whom it reached.
  explicit Router(std::string owner = "this server") : owner_(std::move(owner)) {}

  /// GET is open to readers, and every other method needs a writer. A path that ends in '/*' takes all below
  /// it. A handler that throws InputError, or reads JSON of the wrong shape, answers 400.
  void add(const std::string& method, const std::string& path, Handler handler);
  /// For a handler that answers at once.
  void add_json(const std::string& method, const std::string& path,
                std::function<Json(const Request&)> handler);

  void dispatch(const Request& request, const Respond& respond) const;
  /// Each path, with its methods.
  [[nodiscard]] Json describe() const;

 private:
  std::string owner_;
  std::map<std::string, std::map<std::string, Handler>> routes_;  // by path, then by method
};

}  // namespace seawall::http
