#include "admission/admission.hpp"

#include <spdlog/spdlog.h>

#include "admission/governor.hpp"
#include "admission/notary.hpp"
#include "admission/stakes.hpp"
#include "admission/unread_file.hpp"
#include "node/node.hpp"

namespace seawall::admission {

class Gate : public Governor {
 public:
  explicit Gate(node::Node& node)
      : Governor(node.self().id, node.config(), secret_number(), Clock::now()),
        unread_file(std::in_place, node.loop(), node.directories().runtime / "unread",
                    node.directories().state / "unread"),
        node_(node),
        allotment_(node.self().id, node.config()),
        wake_(node.loop(), [this](Instant) { serve(); }),
        ticker_(node.loop(), kTickPeriod, [this](Instant) { on_tick(); }),
        staker_(node.loop(), 1s, [this](Instant) { stake_everywhere(); }) {
    node.mesh().on_receive(mesh::Topic::cap, [this](const mesh::Peer& from, ByteView payload) {
      auto report = mesh::decode<Report>(payload);
      if (!report) return;
      if (!from.reachable) report->clear_services();  // it would not hear of a guest
      supervisor.handle_report(from.id, *report, Clock::now());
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
      supervisor.reconfigure(node_.config(), Clock::now());
      allotment_.reconfigure(node_.config());
      review_allotment();
      stake_everywhere();
    });
    add_notary(node);
    review_allotment();
    node.add_need("a mesh.toml in which its siblings leave it its share",
                  [this] { return allotment_.is_whole() || !allotment_.is_disputed(); });
    node.add_need("a share of its origin's cap", [this] { return supervisor.share().total() > 0; });
    node.add_status("cap", [this] { return status(); });
    node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
  }

  void schedule() {
    if (shard.waiting() == 0) return;
    if (const auto due = shard.next_wake(Clock::now())) wake_.set_no_later_than(*due);
  }

  void record_unread() {
    if (unread_file) unread_file->set(shard.unread());
  }

  [[nodiscard]] Duration input_lag(Instant now) const { return node_.mesh().input_lag(now); }

  Admission::Handlers handlers;
  std::optional<UnreadFile> unread_file;

 private:
  void serve() {
    // The clock is read afresh for each permit: a pause in between may have ended a loan.
    while (shard.serve_one(Clock::now())) {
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
    supervisor.set_ceiling(allotment_.permits());
    if (was_disputed || !allotment_.is_disputed()) return;
    spdlog::warn(
        "this origin's gateways differ in their mesh.toml, so this one keeps to {} requests a second",
        allotment_.permits());
  }

  // By Little's law, a request holds its permit unread for `unread / granted` seconds, and then for one more.
  void measure_usable_share() {
    unread_.add(shard.unread(), kTickPeriod);
    const std::uint64_t granted = shard.counters().granted;
    granted_.add((granted - std::exchange(granted_before_, granted)) / to_seconds(kTickPeriod), kTickPeriod);
  }

  [[nodiscard]] double usable_rps() const {
    const double share = supervisor.share().total();
    if (granted_.value < 1) return std::max(0.0, share - shard.unread());
    return std::round(share * granted_.value / (granted_.value + unread_.value));
  }

  void on_tick() {
    shard.note_input_lag(input_lag(Clock::now()));
    measure_usable_share();
    review_allotment();
    const Supervisor::Orders orders = tick(Clock::now());
    for (const auto& [to, report] : orders.reports)
      node_.mesh().send_datagram(to, mesh::Topic::cap, as_bytes(report.SerializeAsString()));
    for (const SourceId source : orders.bans) handlers.on_ban(address_of(source), Sources::kBan);
    for (const auto connection : orders.evictions)
      handlers.on_eviction(connection, supervisor.sockets().must_hurry());
    schedule();
  }

  [[nodiscard]] http::Json status() const {
    return {{"share_rps", supervisor.share().total()},
            {"usable_rps", usable_rps()},
            {"unread", shard.unread()},
            {"home_rps", supervisor.share().home()},
            {"demand_rps", std::round(supervisor.demand())},
            {"waiting", shard.waiting()},
            {"door_open", !supervisor.door().closed()},
            {"granted", shard.counters().granted},
            {"refused", shard.counters().refused},
            {"shed", shard.counters().shed},
            {"hosts", shard.hosts()}};
  }

  void collect(node::Metrics& metrics) const {
    const Shard::Counters& counters = shard.counters();
    const std::string help = "Requests that asked for a permit, by outcome.";
    metrics.counter("cap_requests_total", help, counters.granted, {{"outcome", "granted"}});
    metrics.counter("cap_requests_total", help, counters.refused, {{"outcome", "refused"}});
    metrics.counter("cap_shed_total", "Requests refused because this gateway could not keep up.",
                    counters.shed);
    metrics.counter("cap_detours_total", "Requests sent to another origin that had room.", counters.detoured);
    metrics.counter("cap_waits_total", "Requests that had to wait for a permit.", counters.waited);
    metrics.counter("cap_moved_clients_total", "Clients asked to reconnect, to even out the origins.",
                    counters.moved);
    metrics.gauge("cap_share", "Requests a second that this gateway may send.", supervisor.share().total());
    metrics.gauge("cap_usable",
                  "What it can send of that, while its applications are as slow to confirm requests.",
                  usable_rps());
    metrics.gauge("cap_unread", "Requests that hold a permit because they are not known to have been read.",
                  shard.unread());
    metrics.gauge("cap_demand", "Requests a second that ask for a permit, without flooders.",
                  supervisor.demand());
    metrics.gauge("cap_hosts", "Gateways at other origins that would take a detour of any service.",
                  shard.hosts());
    metrics.gauge("cap_waiting", "Requests waiting for a permit.", shard.waiting());
    metrics.gauge("cap_door_open", "1 while no new connection is turned away.",
                  supervisor.door().closed() ? 0 : 1);
  }

  node::Node& node_;
  Allotment allotment_;
  Average unread_{.span_s = 5};
  Average granted_{.span_s = 5};  // a second
  std::uint64_t granted_before_ = 0;
  Timer wake_;
  Ticker ticker_;
  Ticker staker_;
};

Permit::~Permit() {
  if (const auto gate = gate_.lock()) {
    gate->shard.mark_read(request_, Clock::now());
    gate->record_unread();
    gate->schedule();
  }
}

void Permit::return_unused() {
  if (const auto gate = std::exchange(gate_, {}).lock()) {
    gate->shard.return_unused(request_);
    gate->record_unread();
    gate->schedule();
  }
}

Place::~Place() {
  if (const auto gate = gate_.lock()) gate->shard.finish(request_);
}

void Place::mark_uploaded() {
  if (const auto gate = gate_.lock()) {
    gate->shard.mark_uploaded(request_);
    gate->schedule();
  }
}

Admission::Admission(node::Node& node) : gate_(std::make_shared<Gate>(node)) {}
Admission::~Admission() = default;

void Admission::set_handlers(Handlers handlers) {
  gate_->handlers = std::move(handlers);
}

void Admission::set_conditions(Conditions conditions) {
  gate_->supervisor.set_conditions(std::move(conditions));
}

size_t Admission::number_of(const std::string& service) {
  return gate_->supervisor.number_of(service);
}

bool Admission::admit_connection(const IpAddress& client, bool exempt) {
  const SourceId source = source_of(client);
  const Instant now = Clock::now();
  gate_->shard.note_input_lag(gate_->input_lag(now));
  return gate_->shard.admit_connection(source, exempt, now) &&
         (exempt || !gate_->supervisor.must_leave_room(source));
}

bool Admission::must_leave_room(const IpAddress& client) const {
  return gate_->supervisor.must_leave_room(source_of(client));
}

void Admission::note_handshake_lag(Duration lag) {
  gate_->shard.note_handshake_lag(lag);
}

void Admission::on_opened(std::uint64_t connection, const IpAddress& client) {
  gate_->supervisor.sockets().open(connection, source_of(client));
}

void Admission::on_closed(std::uint64_t connection) {
  gate_->supervisor.sockets().close(connection);
}

Decision Admission::screen(const Request& request, Instant behind_since, Duration ledger_lag) {
  const Instant now = Clock::now();
  return gate_->shard.screen(request, std::max({now - behind_since, ledger_lag, gate_->input_lag(now)}), now);
}

void Admission::request(const Request& request, Decision screened,
                        std::function<void(Decision, Grant)> on_decision) {
  auto grant = [this, request, on_decision = std::move(on_decision)](Decision decision) {
    if (decision.kind != Decision::Kind::go) return on_decision(decision, {});
    gate_->record_unread();
    on_decision(decision,
                {std::make_shared<Permit>(gate_, request), std::make_unique<Place>(gate_, request)});
  };
  gate_->shard.request(request, screened, std::move(grant), Clock::now());
  gate_->schedule();
}

std::vector<std::shared_ptr<Permit>> Admission::inherit(size_t service, size_t count) {
  const Request request{.service = service, .exempt = true};
  std::vector<std::shared_ptr<Permit>> permits(count);
  for (auto& permit : permits) {
    gate_->shard.take_permit(request);
    permit = std::make_shared<Permit>(gate_, request);
  }
  gate_->record_unread();
  return permits;
}

const UnreadFile& Admission::unread_file() const {
  return gate_->unread_file.value();
}

void Admission::bequeath() {
  gate_->unread_file.reset();
}

bool Admission::may_store(SourceId source, size_t bytes) {
  return gate_->shard.may_store(source, bytes, Clock::now());
}

flows::Room Admission::room() const {
  return gate_->supervisor.room();
}

bool Admission::has_room(size_t service) const {
  return gate_->shard.has_room(service);
}

bool Admission::is_crowded(size_t service, Weight weight) const {
  return gate_->shard.is_crowded(service, weight);
}

bool Admission::is_short_of_connections() const {
  return gate_->supervisor.is_short_of_connections();
}

bool Admission::under_attack() const {
  return gate_->supervisor.under_attack();
}

Sources& Admission::sources() {
  return gate_->supervisor.sources();
}

}  // namespace seawall::admission
