#include "controller/call_routing.hpp"

#include "base/error.hpp"
#include "rules/backup.hpp"

namespace seawall::controller {
namespace {

constexpr std::string_view kNodesPrefix = "/v1/nodes/";
constexpr const char* kNotAdopted =
    "the command has run, but this store is new, and the gateways did not confirm that it replaces the "
    "former "
    "one; bring them back, and repeat the command";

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
  return !path.starts_with("/v1/") || path == "/v1/status" || path == "/v1/node" || path == "/v1/reload";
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
      // The rule log adopts it once it can acknowledge.
      const bool adopts = request.method != "GET" && !request.path.starts_with("/v1/rules");
      node.call_api(*leader, request, [&store, adopts, respond](http::Response response) {
        if (!adopts || response.status / 100 != 2) return respond(expand(std::move(response)));
        store.adopt_founding([respond, response](bool is_adopted) {
          respond(is_adopted ? response : http::Response::error(503, kNotAdopted));
        });
      });
    } else {
      respond(
          http::Response::error(503, "the controllers have no leader; `seawall status` shows which are up"));
    }
    return true;
  });
}

}  // namespace seawall::controller
