#include "lab/traffic/operator_api.hpp"

#include "http/client.hpp"
#include "identity/profile.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr Duration kQuestionTimeout = 2s;
constexpr Duration kWriteTimeout = 8s;
constexpr Duration kTimeoutPerMegabyte = 2s;

/// Calls the first controller that works, as the `seawall` command does. The console stands beside the first,
/// and the mesh carries bulk to a distant leader sooner than a TCP connection that has to leave slow start
/// for each call.
class Controllers {
 public:
  explicit Controllers(const Stage& stage) : network_(open_namespace(stage.operator_namespace)) {
    const Path file = stage.operator_config / identity::files::kMesh;
    const config::MeshConfig mesh = config::parse_mesh_config(read_file(file), file);
    for (const config::Controller& controller : mesh.controllers) {
      clients_.emplace_back(Endpoint{controller.address, mesh.ports.api}, stage.operator_config);
    }
  }

  http::Response post(const http::Query& query, const std::string& body) {
    return send({"POST", "/v1/rules/changes", query, body},
                kWriteTimeout + kTimeoutPerMegabyte * (body.size() >> 20));
  }

  http::Response get(const std::string& path, const http::Query& query) {
    return send({"GET", path, query}, kQuestionTimeout);
  }

 private:
  http::Response send(const http::Request& request, Duration timeout) {
    http::Response response;
    network_.visit([&] { response = send_from_here(request, timeout); });
    return response;
  }

  http::Response send_from_here(const http::Request& request, Duration timeout) {
    if (!chosen_) chosen_ = choose();
    if (!chosen_) return {.status = 0};
    http::Response response = clients_[*chosen_].send(request, timeout);
    if (response.status != 200) chosen_.reset();
    return response;
  }

  std::optional<size_t> choose() {
    for (size_t i = 0; i < clients_.size(); ++i) {
      if (clients_[i].send({"GET", "/v1/rules/version"}, kQuestionTimeout).status == 200) return i;
    }
    return std::nullopt;
  }

  NetworkNamespace network_;
  std::vector<http::Client> clients_;
  std::optional<size_t> chosen_;
};

}  // namespace

PostChanges connect_to_controllers(const Stage& stage) {
  return std::bind_front(&Controllers::post, std::make_shared<Controllers>(stage));
}

Get read_from_controllers(const Stage& stage) {
  return std::bind_front(&Controllers::get, std::make_shared<Controllers>(stage));
}

}  // namespace seawall::lab::traffic
