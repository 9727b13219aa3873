#include "admission/admission.hpp"

#include <spdlog/spdlog.h>

#include "admission/governor.hpp"
#include "admission/notary.hpp"
#include "admission/stakes.hpp"
#include "node/node.hpp"

namespace seawall::admission {

/// Gives a Governor its clock, timers and datagrams.
class Gate {
 public:
  explicit Gate(node::Node& node)
      : governor(node.self().id, node.config(), Clock::now()),
        node_(node),
        allotment_(node.self().id, node.config()),
        wake_(node.loop(), [this](Instant) { serve(); }),
        ticker_(node.loop(), kTickPeriod, [this](Instant) { tick(); }),
        staker_(node.loop(), 1s, [this](Instant) { stake_everywhere(); }) {
    node.mesh().on_receive(mesh::Topic::cap, [this](const mesh::Peer& from, ByteView payload) {
      if (const auto report = mesh::decode<Report>(payload))
        governor.handle_report(from.id, *report, Clock::now());
      schedule();
    });
    node.mesh().on_receive(mesh::Topic::attestations, [this](const mesh::Peer& from, ByteView payload) {
      const auto attestation = mesh::decode<Attestation>(payload);
      if (!attestation || attestation->format() != kFormat) return;
      allotment_.handle(from.id, *attestation, Clock::now());
      // An objection must hold before the first client that the same site sends.
      if (!allotment_.is_whole() || attestation->others_part() + attestation->part() > 1) review_allotment();
    });
    node.mesh().on_session([this](const mesh::Peer& peer) { stake_at(peer.id); });
    node.on_reload([this] {
      governor.reconfigure(node_.config(), Clock::now());
      allotment_.reconfigure(node_.config());
      review_allotment();
      stake_everywhere();
    });
    add_notary(node);
    review_allotment();
    node.add_need("a mesh.toml in which its siblings leave it its share",
                  [this] { return allotment_.is_whole() || !allotment_.is_disputed(); });
    node.add_need("a share of its origin's cap", [this] { return governor.share().total() > 0; });
    node.add_status("cap", [this] { return status(); });
    node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
  }

  void schedule() {
    if (governor.waiting() == 0) return;
    if (const auto due = governor.next_wake()) wake_.set_no_later_than(*due);
  }

  [[nodiscard]] Duration input_lag(Instant now) const { return node_.mesh().input_lag(now); }

  Governor governor;
  std::function<void(flows::Room)> on_room;

 private:
  void serve() {
    // The clock is read afresh for each permit: a pause in between may have ended a loan.
    while (governor.serve_one(Clock::now())) {
    }
    schedule();
  }

  void stake_at(NodeId id) {
    node_.mesh().send_message(id, mesh::Topic::stakes, as_bytes(allotment_.stake().SerializeAsString()));
  }

  void stake_everywhere() {
    for (const config::Member* member : node_.config().members()) {
      const mesh::Peer* peer = node_.mesh().find_peer(member->id);
      if (peer != nullptr && peer->reachable) stake_at(member->id);
    }
  }

  void review_allotment() {
    const bool was_disputed = allotment_.is_disputed();
    allotment_.review(Clock::now());
    governor.set_ceiling(allotment_.permits());
    if (was_disputed || !allotment_.is_disputed()) return;
    spdlog::warn(
        "this origin's gateways differ in their mesh.toml, so this one keeps to {} requests a second",
        allotment_.permits());
  }

  void tick() {
    review_allotment();
    for (const auto& [to, report] : governor.tick(Clock::now())) {
      node_.mesh().send_datagram(to, mesh::Topic::cap, as_bytes(report.SerializeAsString()));
    }
    if (on_room) on_room(governor.door().room());
    schedule();
  }

  [[nodiscard]] http::Json status() const {
    return {{"share_rps", governor.share().total()},       {"home_rps", governor.share().home()},
            {"demand_rps", std::round(governor.demand())}, {"waiting", governor.waiting()},
            {"door_open", !governor.door().closed()},      {"granted", governor.counters().granted},
            {"refused", governor.counters().refused},      {"shed", governor.counters().shed}};
  }

  void collect(node::Metrics& metrics) const {
    const Governor::Counters& counters = governor.counters();
    const std::string help = "Requests that asked for a permit, by outcome.";
    metrics.counter("cap_requests_total", help, counters.granted, {{"outcome", "granted"}});
    metrics.counter("cap_requests_total", help, counters.refused, {{"outcome", "refused"}});
    metrics.counter("cap_shed_total", "Requests refused because this gateway could not keep up.",
                    counters.shed);
    metrics.counter("cap_waits_total", "Requests that had to wait for a permit.", counters.waited);
    metrics.counter("cap_moved_clients_total", "Clients asked to reconnect, to even out the origins.",
                    counters.moved);
    metrics.gauge("cap_share", "Requests a second that this gateway may send.", governor.share().total());
    metrics.gauge("cap_demand", "Requests a second that ask for a permit, without suspects.",
                  governor.demand());
    metrics.gauge("cap_waiting", "Requests waiting for a permit.", governor.waiting());
    metrics.gauge("cap_door_open", "1 while no new connection is turned away.",
                  governor.door().closed() ? 0 : 1);
  }

  node::Node& node_;
  Allotment allotment_;
  Timer wake_;
  Ticker ticker_;
  Ticker staker_;
};

Permit& Permit::operator=(Permit&& other) noexcept {
  const Permit replaced(std::exchange(gate_, std::move(other.gate_)));
  return *this;
}

Permit::~Permit() {
  if (const auto gate = gate_.lock()) {
    gate->governor.finish(Clock::now());
    gate->schedule();
  }
}

void Permit::return_unused() {
  if (const auto gate = std::exchange(gate_, {}).lock()) {
    gate->governor.return_unused();
    gate->schedule();
  }
}

Admission::Admission(node::Node& node) : gate_(std::make_shared<Gate>(node)) {}
Admission::~Admission() = default;

void Admission::request(const IpAddress& source, Standing standing, OnDecision on_decision) {
  auto on_permit = [this, on_decision = std::move(on_decision)](bool granted) {
    on_decision(granted ? std::optional<Permit>(gate_) : std::nullopt);
  };
  gate_->governor.request(source, standing, std::move(on_permit), Clock::now());
  gate_->schedule();
}

Relief Admission::relieve(Instant since, Duration ledger_lag) {
  const Instant now = Clock::now();
  return gate_->governor.relieve(std::max({now - since, ledger_lag, gate_->input_lag(now)}));
}

bool Admission::should_move_client() {
  return gate_->governor.should_move_client();
}

void Admission::set_connections(std::uint32_t count) {
  gate_->governor.set_connections(count);
}
void Admission::set_withdrawn(bool withdrawn) {
  gate_->governor.set_withdrawn(withdrawn);
}
flows::Room Admission::room() const {
  return gate_->governor.door().room();
}
void Admission::on_room(std::function<void(flows::Room)> handler) {
  gate_->on_room = std::move(handler);
}
std::uint32_t Admission::share_rps() const {
  return gate_->governor.share().total();
}

bool Admission::mesh_is_busy() const {
  return gate_->governor.door().outlook().mesh_is_busy;
}
void Admission::count_refusal() {
  gate_->governor.count_refusal();
}

void Admission::set_lending(bool lending) {
  gate_->governor.set_lending(lending);
}

bool Admission::under_pressure() const {
  return gate_->governor.waiting() > 0 || gate_->governor.door().closed();
}

}  // namespace seawall::admission
