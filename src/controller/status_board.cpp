#include "controller/status_board.hpp"

#include <spdlog/spdlog.h>

#include "controller/site_status.hpp"
#include "controller/verdict.hpp"
#include "filter/verdict.hpp"

namespace seawall::controller {
namespace {

using http::Json;

constexpr size_t kMaxReportBytes = 1 << 20;
constexpr int kMaxReportDepth = 8;

}  // namespace

StatusBoard::StatusBoard(node::Node& node, const store::Store& store, attacks::ControllerEnd& attacks)
    : node_(node), store_(store), attacks_(attacks) {
  node.mesh().on_receive(mesh::Topic::status, std::bind_front(&StatusBoard::receive, this));
  node.api().add_json("GET", "/v1/status", [this](const http::Request&) {
    Json mesh = describe_mesh();
    const Verdict verdict = judge_mesh(mesh);
    mesh["troubles"] = verdict.troubles;
    mesh["obstacles"] = verdict.obstacles;
    return mesh;
  });
  node.add_metrics([this](node::Metrics& metrics) {
    const Verdict verdict = judge_mesh(describe_mesh());
    for (const char* cause : kOutageCauses) {
      metrics.gauge("outage", "Whether clients cannot connect, as far as this controller hears.",
                    verdict.outages.contains(cause) ? 1 : 0, {{"cause", cause}});
    }
    for (const config::Member* member : node_.config().members()) {
      metrics.gauge("node_up", "Whether this controller hears the node.", is_up(member->id) ? 1 : 0,
                    {{"peer", member->name}, {"role", std::string(to_string(member->role))}});
    }
  });
}

void StatusBoard::receive(const mesh::Peer& from, ByteView payload) {
  if (payload.size() > kMaxReportBytes) {
    const Json stub{{"lacks", {"a status report of at most 1 MiB"}}};
    if (std::exchange(reports_[from.id], {stub, Clock::now()}).status != stub)
      spdlog::warn("a {}'s status has {} bytes, which is too long to be read", to_string(from.role),
                   payload.size());
    return;
  }
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) { return depth <= kMaxReportDepth; };
  Json status = Json::parse(as_text(payload), is_shallow, false);
  if (!status.is_object()) return;
  attacks_.on_status(from.id, from.role, status);
  reports_[from.id] = {std::move(status), Clock::now()};
}

bool StatusBoard::is_up(config::NodeId id) const {
  const mesh::Peer* peer = node_.mesh().find_peer(id);
  return id == node_.self().id || (peer != nullptr && peer->reachable);
}

Json StatusBoard::describe(const config::Member& member) const {
  Json node = Json::object();
  if (member.id == node_.self().id) {
    node = node_.status();
  } else if (const auto report = reports_.find(member.id); report != reports_.end()) {
    node = report->second.status;
    node["report_age_s"] = to_seconds(Clock::now() - report->second.at);
  }
  node["name"] = member.name;
  node["up"] = is_up(member.id);
  node["location"] = {member.location.latitude, member.location.longitude};
  return node;
}

Json StatusBoard::describe_mesh() const {
  const config::MeshConfig& config = node_.config();
  const config::Member* leader = store_.leader() ? config.find_member(*store_.leader()) : nullptr;
  Json mesh{{"name", config.name},
            {"seen_by", node_.self().name},
            {"leader", leader == nullptr ? Json() : Json(leader->name)},
            {"traffic", attacks_.traffic()}};
  for (const config::Site& site : config.sites) {
    std::vector<Json> machines;
    machines.reserve(site.machines.size());
    for (const config::Machine& machine : site.machines) machines.push_back(describe(machine));
    mesh["sites"].push_back(describe_site(site, std::move(machines)));
  }
  for (const config::Origin& origin : config.origins) {
    Json& entry = mesh["origins"].emplace_back(Json{{"name", origin.name}, {"cap_rps", origin.cap_rps}});
    for (const config::Gateway& gateway : origin.gateways) entry["gateways"].push_back(describe(gateway));
  }
  for (const config::Controller& controller : config.controllers)
    mesh["controllers"].push_back(describe(controller));
  for (std::uint32_t number = 0; number < filter::kVerdictCount; ++number) {
    const auto verdict = static_cast<filter::Verdict>(number);
    if (is_dropped(verdict)) mesh["drop_reasons"].push_back(name_of(verdict));
  }
  return mesh;
}

}  // namespace seawall::controller
