#include "controller/call_routing.hpp"

#include "base/error.hpp"
#include "rules/backup.hpp"
#include "store/founding.hpp"

namespace seawall::controller {
namespace {

constexpr std::string_view kNodesPrefix = "/v1/nodes/";

void pass_to_node(node::Node& node, http::Request request, const http::Respond& respond) {
  const size_t end = std::min(request.path.find('/', kNodesPrefix.size()), request.path.size());
  const std::string name = request.path.substr(kNodesPrefix.size(), end - kNodesPrefix.size());
  const config::Member* member = node.config().find_member(config::node_id(name));
  if (member == nullptr || member->name != name) {
    return respond(http::Response::error(404, "the mesh has no node called " + name));
  }
  request.path.erase(0, end);
  node.call_api(member->id, request, respond);
}

http::Response expand(http::Response response) {
  if (response.content_type != rules::kCompressedBackupType) return response;
  try {
    return {.content_type = "text/plain", .body = rules::expand_backup(response.body)};
  } catch (const Error& error) {
    return http::Response::error(500, error.what());
  }
}

bool is_answered_here(std::string_view path) {
  return !path.starts_with("/v1/") || path == "/v1/status" || path == "/v1/history" || path == "/v1/node" ||
         path == "/v1/reload" || path == "/v1/routes" || path == store::kFoundingPath;
}

}  // namespace

void route_calls(node::Node& node, store::Store& store) {
  node.intercept_api([&](const http::Request& request, const http::Respond& respond) {
    if (is_answered_here(request.path)) return false;
    if (request.path.starts_with(kNodesPrefix)) {
      pass_to_node(node, request, respond);
    } else if (const auto leader = store.leader()) {
      if (request.method != "GET" && request.may_write && !store.takes_writes()) {
        respond(http::Response::error(503, store::kUnsafeToWrite));
        return true;
      }
      node.call_api(*leader, request,
                    [respond](http::Response response) { respond(expand(std::move(response))); });
    } else {
      respond(http::Response::error(503,
                                    "the controllers have no leader; `seawall status` shows what they lack"));
    }
    return true;
  });
}

}  // namespace seawall::controller
