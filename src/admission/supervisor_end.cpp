#include "admission/supervisor_end.hpp"

#include <spdlog/spdlog.h>

#include "admission/fairness/trait_status.hpp"

namespace seawall::admission {
namespace {

/// Only what is written takes memory.
constexpr size_t kMostAllowanceBytes = size_t{256} << 20;

/// Longer than the time between two scrapes.
constexpr Duration kAdviceLasts = 1min;

void add(Counters& sum, const Counters& more) {
  sum.granted += more.granted;
  sum.refused += more.refused;
  sum.waited += more.waited;
  sum.detoured += more.detoured;
  sum.moved += more.moved;
  sum.shed += more.shed;
}

}  // namespace

SupervisorEnd::SupervisorEnd(node::Node& node, ipc::ShardPool& shards, OnBan on_ban)
    : node_(node),
      shards_(shards),
      on_ban_(std::move(on_ban)),
      counts_memory_(sizeof(Counts), ipc::SharedMemory::Access::write),
      histories_memory_(Supervisor::bytes_for_histories(node.self().id, node.config())),
      allowance_memory_(kMostAllowanceBytes),
      counts_(*reinterpret_cast<Counts*>(counts_memory_.bytes().data())),
      supervisor_(node.self().id, node.config(), counts_, Histories(histories_memory_.bytes()),
                  secret_number(), Clock::now()),
      own_shard_(node.loop(), kSupervisorsShard, counts_, supervisor_.histories()),
      custody_(node, shards, counts_, own_shard_),
      allotment_(node.self().id, node.config()),
      leases_(node, counts_),
      is_busy_(shards.size()),
      reserver_(node.loop(), 1s, [this](Instant) { reserve_everywhere(); }) {
  listen_to_mesh();
  shards.on_start([this](ipc::ShardId id) {
    shards_.send(
        id.index, ipc::Subject::admission, {},
        {counts_memory_.fd(), histories_memory_.fd(), allowance_memory_.fd(), custody_.unread_file().fd()});
  });
  shards.on_exit([this](ipc::ShardId id) {
    is_busy_[id.index] = false;
    custody_.on_shard_exit(id.index);
    supervisor_.on_shard_exit(id.index);
  });
  shards.on_receive(ipc::Subject::admission, std::bind_front(&SupervisorEnd::receive, this));
  node.on_reload([this] {
    supervisor_.reconfigure(node_.config(), Clock::now());
    allotment_.reconfigure(node_.config());
    tick();  // so that new limits hold once the reload has returned
    reserve_everywhere();
  });
  review_allotment();
  node.add_need("a mesh.toml in which its siblings leave it its share",
                [this] { return allotment_.is_whole() || !allotment_.is_disputed(); });
  node.add_need("a share of its origin's cap", [this] { return supervisor_.share().total() > 0; });
  node.api().add_json("GET", "/v1/traits/top", [this](const http::Request& request) {
    return describe_busiest(supervisor_.traits(), request, Clock::now());
  });
  node.add_status("cap", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

Succession SupervisorEnd::bequeath() const {
  Succession succession;
  succession.set_own_permits(supervisor_.share().unlent());
  auto& cooling = *succession.mutable_cooling();
  for (const auto& [due, count] : counts_.pool.cooling()) cooling[due.count()] = count;
  // The file lacks passthrough connections, and requests that were just being written.
  cooling[(Clock::now() + kStartDelay).time_since_epoch() / 1ms] += std::max(counts_[Counts::kUnread], 0);
  leases_.witness().bequeath(succession);
  return succession;
}

void SupervisorEnd::succeed(const Succession& succession) {
  counts_.pool.advance(Clock::now());
  for (const auto& [due_ms, count] : succession.cooling()) {
    for (std::uint32_t left = count; left > 0; --left) {
      counts_.pool.take();
      counts_.pool.cool(Instant(std::chrono::milliseconds(due_ms)) - kCoolingTime);
    }
  }
  supervisor_.succeed(succession.own_permits());
  leases_.witness().succeed(succession);
  leases_.witness().reconfigure(node_.config());
}

void SupervisorEnd::listen_to_mesh() {
  node_.mesh().on_receive(mesh::Topic::cap, [this](const mesh::Peer& from, ByteView payload) {
    auto report = mesh::decode<Report>(payload);
    if (!report) return;
    if (!from.reachable) report->clear_services();  // it would not hear of a guest
    supervisor_.handle_report(from.id, *report, Clock::now());
  });
  // One message serves for all, so that its thousands of entries are not allocated anew.
  node_.mesh().on_receive(mesh::Topic::histories,
                          [this, news = News()](const mesh::Peer& from, ByteView payload) mutable {
                            if (from.role == config::Role::gateway &&
                                news.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
                              learn(news, supervisor_.histories(), Clock::now());
                          });
  node_.mesh().on_receive(mesh::Topic::attestations, [this](const mesh::Peer& from, ByteView payload) {
    const auto attestation = mesh::decode<Attestation>(payload);
    if (!attestation) return;
    allotment_.handle(from.id, *attestation, Clock::now());
    // An objection must hold before the first client that the same site sends.
    if (!allotment_.is_whole() || attestation->others_part() + attestation->part() > 1) review_allotment();
  });
  node_.mesh().on_session([this](const mesh::Peer& peer) { reserve_at(peer.id); });
}

void SupervisorEnd::receive(size_t shard, const ipc::Message& message) {
  const auto note = ipc::from_bytes<Note>(message.bytes);
  const std::string_view bytes = std::string_view(message.bytes).substr(sizeof(Note));
  if (note.kind == Note::Kind::spare) {
    const auto until = ipc::from_bytes<Instant>(bytes);
    for (size_t at = sizeof until; at < bytes.size(); at += sizeof(std::uint64_t))
      supervisor_.spare(shard, ipc::from_bytes<std::uint64_t>(bytes.substr(at)), until);
    return;
  }
  if (note.kind == Note::Kind::filling) {
    if (supervisor_.note_filling(ipc::from_bytes<size_t>(bytes), Clock::now())) on_filling();
    return;
  }
  if (note.kind != Note::Kind::summary) return custody_.handle(shard, note);
  is_busy_[shard] = !bytes.empty();
  if (const auto summary = decode_summary(as_bytes(bytes))) {
    supervisor_.handle_summary(shard, *summary, Clock::now());
    suspects_.add(*summary, supervisor_.sources(), Clock::now());
  }
}

void SupervisorEnd::reserve_at(NodeId id) {
  node_.mesh().send_message(id, mesh::Topic::reservations,
                            as_bytes(allotment_.reservation().SerializeAsString()));
}

void SupervisorEnd::reserve_everywhere() {
  // A shard counts one too many for the moment in which it finds that no permit is free.
  allotment_.reserve(std::max(0, std::min(unread_at_tick_, counts_[Counts::kUnread])));
  for (const config::Member* member : node_.config().members()) {
    const mesh::Peer* peer = node_.mesh().find_peer(member->id);
    if (peer != nullptr && peer->reachable) reserve_at(member->id);
  }
}

void SupervisorEnd::review_allotment() {
  const bool was_disputed = allotment_.is_disputed();
  allotment_.review(Clock::now());
  leases_.lease().set_disputed(allotment_.is_disputed(), Clock::now());
  supervisor_.set_ceiling(std::min(allotment_.permits(), leases_.lease().ceiling(Clock::now())));
  if (was_disputed || !allotment_.is_disputed()) return;
  spdlog::warn(
      "this origin's gateways differ in their mesh.toml, or one has more than its share unread, so this one "
      "keeps to {} requests a second",
      allotment_.permits());
}

// By Little's law, a request holds its permit unread for `unread / granted` seconds, and then for one more.
void SupervisorEnd::measure_usable_share() {
  unread_.add(counts_[Counts::kUnread], kTickPeriod);
  const Counters earlier = std::exchange(before_, counters());
  granted_.add((before_.granted - earlier.granted) / to_seconds(kTickPeriod), kTickPeriod);
  const double busy = kBusyLoad * supervisor_.share().total();
  if (before_.refused > earlier.refused && usable_rps() < busy &&
      supervisor_.demand() > kBusyLoad * usable_rps())
    awaits_confirmations_until_ = Clock::now() + kAdviceLasts;
}

double SupervisorEnd::usable_rps() const {
  const double share = supervisor_.share().total();
  if (granted_.value < 1) return std::max(0.0, share - counts_[Counts::kUnread]);
  return std::round(share * granted_.value / (granted_.value + unread_.value));
}

void SupervisorEnd::tick() {
  measure_usable_share();
  const Instant now = Clock::now();
  leases_.tick(supervisor_, allotment_.is_whole() && !allotment_.is_disputed(), now);
  review_allotment();
  if (const std::uint32_t unread = former_siblings_.review(node_.config(), leases_.lease().terms(),
                                                           leases_.witness(), allotment_, now))
    custody_.adopt(unread);
  unread_at_tick_ = counts_[Counts::kUnread];
  const Supervisor::Orders orders = supervisor_.tick(now);
  suspects_.tick(now);
  tell_gateways(orders, now);
  for (const Supervisor::Ban& ban : orders.bans) on_ban_(ban);
  instruct_shards(orders);
  if (const auto summary = own_shard_.allow(orders.allowance, now))
    supervisor_.handle_summary(kSupervisorsShard, *summary, now);
  own_shard_.schedule(now);
}

void SupervisorEnd::tell_gateways(const Supervisor::Orders& orders, Instant now) {
  const std::string news = orders.news ? orders.news->SerializeAsString() : "";
  for (const auto& [to, report] : orders.reports) {
    node_.mesh().send_datagram(to, mesh::Topic::cap, as_bytes(report.SerializeAsString()));
    // News that piled up for a silent gateway would look like a burst when it arrived.
    if (const mesh::Peer* peer = node_.mesh().find_peer(to);
        !news.empty() && peer != nullptr && peer->reachable)
      node_.mesh().send_datagram(to, mesh::Topic::histories, as_bytes(news));
  }
  if (orders.heirs.empty()) return;
  const std::string whole = whole_histories(supervisor_.histories(), now).SerializeAsString();
  for (const NodeId heir : orders.heirs)
    node_.mesh().send_message(heir, mesh::Topic::histories, as_bytes(whole));
}

void SupervisorEnd::instruct_shards(const Supervisor::Orders& orders) {
  allowances_.post(as_text(encode(orders.allowance)));
  const auto evict = supervisor_.sockets().must_hurry() ? Order::Kind::evict_in_a_hurry : Order::Kind::evict;
  for (const auto& [shard, connection] : orders.evictions)
    shards_.send(shard, ipc::Subject::admission, ipc::bytes_of(Order{evict, connection}));
  for (size_t shard = 0; shard < is_busy_.size(); ++shard) {
    if (is_busy_[shard]) shards_.send(shard, ipc::Subject::admission, ipc::bytes_of(Order()));
  }
}

Counters SupervisorEnd::counters() const {
  Counters sum{};
  for (const Counters& each : counts_.counters) add(sum, each);
  return sum;
}

http::Json SupervisorEnd::status() const {
  http::Json bots = http::Json::array();
  for (const auto& [source, per_s] : suspects_.top())
    bots.push_back({{"source", to_string(source)}, {"per_s", per_s}});
  http::Json status{{"share_rps", supervisor_.share().total()},
                    {"usable_rps", usable_rps()},
                    {"awaits_confirmations", awaits_confirmations()},
                    {"unread", counts_[Counts::kUnread]},
                    {"home_rps", supervisor_.share().home()},
                    {"inherited_rps", supervisor_.share().inherited()},
                    {"demand_rps", std::round(supervisor_.demand())},
                    {"waiting", counts_[Counts::kWaiting]},
                    {"door_open", !supervisor_.door().closed()},
                    {"granted", counters().granted},
                    {"refused", counters().refused},
                    {"shed", counters().shed},
                    {"top_bots", bots},
                    {"short_of_room", supervisor_.is_short()},
                    {"hosts", own_shard_.hosts()}};
  status.update(describe_traits(supervisor_.traits(), Clock::now()));
  return status;
}

void SupervisorEnd::collect(node::Metrics& metrics) const {
  const Counters counters = this->counters();
  const std::string help = "Requests that asked for a permit, by outcome.";
  metrics.counter("cap_requests_total", help, counters.granted, {{"outcome", "granted"}});
  metrics.counter("cap_requests_total", help, counters.refused, {{"outcome", "refused"}});
  metrics.counter("cap_shed_total", "Requests refused because this gateway could not keep up.",
                  counters.shed);
  metrics.counter("cap_detours_total", "Requests sent to another origin that had room.", counters.detoured);
  metrics.counter("cap_waits_total", "Requests that had to wait for a permit.", counters.waited);
  metrics.counter("cap_moved_clients_total", "Clients asked to reconnect, to even out the origins.",
                  counters.moved);
  metrics.gauge("cap_share", "Requests a second that this gateway may send.", supervisor_.share().total());
  metrics.gauge("cap_inherited", "The part of its share that comes from siblings that are silent.",
                supervisor_.share().inherited());
  metrics.gauge("cap_usable",
                "What it can send of its share, while its applications are as slow to confirm requests.",
                usable_rps());
  metrics.gauge(
      "cap_awaits_confirmations",
      "1 for a minute after it has refused requests because its applications are slow to confirm them.",
      awaits_confirmations() ? 1 : 0);
  metrics.gauge("cap_unread", "Requests that hold a permit because they are not known to have been read.",
                counts_[Counts::kUnread]);
  metrics.gauge("cap_demand", "Requests a second that ask for a permit, without flooders.",
                supervisor_.demand());
  metrics.gauge("cap_hosts", "Gateways at other origins that would take a detour of any service.",
                own_shard_.hosts());
  metrics.gauge("cap_waiting", "Requests waiting for a permit.", counts_[Counts::kWaiting]);
  metrics.gauge("cap_door_open", "1 while no new connection is turned away.",
                supervisor_.door().closed() ? 0 : 1);
}

}  // namespace seawall::admission
