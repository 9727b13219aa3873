#include "http/api.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/json.hpp"

namespace seawall::http {

const std::string& Request::parameter(const std::string& name) const {
  const auto found = query.find(name);
  if (found == query.end()) throw InputError("the parameter {} is missing", name);
  return found->second;
}

Json Request::json() const {
  if (body.size() > kMaxJsonBytes) throw InputError("a JSON body is limited to {} MiB", kMaxJsonBytes >> 20);
  return parse_json(body, "the body");
}

std::string to_text(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Response Response::json(const Json& value, int status) {
  return {.status = status, .body = to_text(value) + "\n"};
}

Response Response::error(int status, std::string_view message) {
  return json({{"error", message}}, status);
}

void Router::add(const std::string& method, const std::string& path, Handler handler) {
  routes_[path][method] = std::move(handler);
}

void Router::add_json(const std::string& method, const std::string& path,
                      std::function<Json(const Request&)> handler) {
  add(method, path, [handler = std::move(handler)](const Request& request, const Respond& respond) {
    respond(Response::json(handler(request)));
  });
}

Json Router::describe() const {
  Json paths = Json::object();
  for (const auto& [path, handlers] : routes_) {
    for (const auto& [method, handler] : handlers) paths[path].push_back(method);
  }
  return paths;
}

void Router::dispatch(const Request& request, const Respond& respond) const {
  auto route = routes_.find(request.path);
  for (size_t end = request.path.rfind('/'); route == routes_.end() && end != 0 && end != std::string::npos;
       end = request.path.rfind('/', end - 1)) {
    route = routes_.find(request.path.substr(0, end) + "/*");
  }
  if (route == routes_.end())
    return respond(Response::error(404, fmt::format("{} has nothing at {}", owner_, request.path)));
  const auto handler = route->second.find(request.method);
  if (handler == route->second.end()) {
    return respond(Response::error(405, fmt::format("{} does not take {}", request.path, request.method)));
  }
  if (request.method != "GET" && !request.may_write) {
    return respond(Response::error(403, fmt::format("{} may only read", request.user)));
  }
  try {
    handler->second(request, respond);
  } catch (const InputError& error) {
    respond(Response::error(400, error.what()));
  } catch (const Json::exception& error) {
    respond(Response::error(400, error.what()));
  } catch (const Error& error) {
    spdlog::error("{} {}: {}", request.method, route->first, error.what());
    respond(Response::error(500, error.what()));
  }
}

}  // namespace seawall::http
