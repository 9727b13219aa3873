#include "lab/traffic/operator_api.hpp"

#include "http/client.hpp"
#include "identity/profile.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr Duration kQuestionTimeout = 2s;
constexpr Duration kWriteTimeout = 8s;
constexpr Duration kTimeoutPerMegabyte = 2s;

/// Followers pass calls on, but bulk goes better straight to the leader.
class Controllers {
 public:
  explicit Controllers(const Stage& stage) : network_namespace_(stage.operator_namespace) {
    const Path file = stage.operator_config / identity::files::kMesh;
    const config::MeshConfig mesh = config::parse_mesh_config(read_file(file), file);
    for (const config::Controller& controller : mesh.controllers) {
      names_.push_back(controller.name);
      clients_.emplace_back(Endpoint{controller.address, mesh.ports.api}, stage.operator_config);
    }
  }

  http::Response post(const http::Query& query, const std::string& body) {
    const InNamespace inside(network_namespace_);
    if (!leader_) leader_ = ask_for_leader();
    if (!leader_) return {.status = 0};
    http::Response response =
        clients_[*leader_].send({"POST", "/v1/rules/changes", query, body},
                                kWriteTimeout + kTimeoutPerMegabyte * (body.size() >> 20));
    if (response.status != 200) leader_.reset();
    return response;
  }

 private:
  std::optional<size_t> ask_for_leader() {
    const http::Response response =
        clients_[++asked_ % clients_.size()].send({"GET", "/v1/rules/version"}, kQuestionTimeout);
    if (response.status != 200) return std::nullopt;
    const auto leader = std::ranges::find(names_, http::Json::parse(response.body).value("leader", ""));
    return leader == names_.end() ? asked_ % clients_.size() : leader - names_.begin();
  }

  Path network_namespace_;
  std::vector<std::string> names_;
  std::vector<http::Client> clients_;
  std::optional<size_t> leader_;
  size_t asked_ = secret_number();
};

}  // namespace

PostChanges connect_to_controllers(const Stage& stage) {
  return std::bind_front(&Controllers::post, std::make_shared<Controllers>(stage));
}

}  // namespace seawall::lab::traffic
