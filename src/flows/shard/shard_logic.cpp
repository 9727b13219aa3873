#include "flows/shard/shard_logic.hpp"

#include "flows/witness.hpp"

namespace seawall::flows {
namespace {

/// For closed flows and figures, which nobody waits for.
constexpr Duration kReportPeriod = 200ms;
/// Long enough to read and drop all that queued up in a pause.
constexpr Duration kDeafSpell = 200ms;

}  // namespace

ShardLogic::ShardLogic(mesh::Mesh& mesh, const config::MeshConfig& config, UniqueFd spent_cookies,
                       size_t max_sockets, ShardEnd::Handlers handlers, Instant now)
    : mesh_(mesh),
      cookies_(std::move(spent_cookies)),
      reporter_(mesh),
      connections_(mesh, config, cookies_, reporter_, max_sockets, std::move(handlers)),
      orphans_(mesh, connections_.router(), reporter_),
      last_awake_(now) {}

void ShardLogic::handle_lane(const mesh::Peer& peer) {
  if (peer.lane != mesh::kMainLane) return;
  if (peer.role == config::Role::site) connections_.stalls().suspect(peer.id);
  if (peer.id != mesh_.self()) return;
  reporter_.send_again();
  reported_.reset();
}

void ShardLogic::handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now) {
  if (topic == mesh::Topic::flows && from.address() == mesh::Address(mesh_.self())) {
    if (const auto orders = mesh::decode<shard::Orders>(payload)) obey(*orders, now);
  } else if (topic == mesh::Topic::tunnel && from.role == config::Role::site && has_orders_) {
    const auto frame = parse_frame(payload);
    if (!frame || orphans_.handle_frame(from.id, *frame)) return;
    if (just_woke(now)) return connections_.handle_stale_frame(from.id, *frame, now);
    connections_.handle_frame(from.id, *frame, now);
  }
}

void ShardLogic::obey(const shard::Orders& orders, Instant now) {
  filter::CookieKeys keys;
  if (orders.keys().size() != sizeof keys) return;
  std::memcpy(&keys, orders.keys().data(), sizeof keys);
  cookies_.set_keys(keys);
  if (!std::exchange(has_orders_, true)) {
    for (const Change& change : read_changes(orders.orphans())) {
      if (!connections_.holds(change.flow)) orphans_.add(change.flow, change.cookie, now);
    }
  }
  for (const Change& change : read_changes(orders.contested())) {
    orphans_.forget(change.flow);
    connections_.contest(change.flow, now);
  }
  // Orders that have queued up all speak of the same flows.
  excess_ = std::max<size_t>(excess_, orders.excess());
  reporter_.note_published(orders.published());
  connections_.send_held();
}

// After a pause long enough to be taken for death, the packets that waited are from clients who may since
// have been reset. Their requests must not run now. A client that was not reset is asked to send again.
bool ShardLogic::just_woke(Instant now) {
  if (now - std::exchange(last_awake_, now) > Witness::kPatience) deaf_until_ = now + kDeafSpell;
  return now < deaf_until_;
}

void ShardLogic::tick(Instant now, double idle_share) {
  just_woke(now);
  connections_.tick(now, idle_share);
  orphans_.tick(now);
  if (excess_ > 0) {
    connections_.make_room(std::exchange(excess_, 0), now);
    reporter_.flush();
  }
  if (now < next_report_ || !has_orders_) return;
  next_report_ = now + kReportPeriod;
  reporter_.flush();
  report_figures();
}

void ShardLogic::report_figures() {
  const Figures figures(*this);
  if (std::exchange(reported_, figures) == figures) return;
  shard::Report report;
  report.mutable_figures()->Assign(figures.values().begin(), figures.values().end());
  for (const size_t key : {0, 1}) report.add_spent(cookies_.spent_count(key));
  report.set_lingering(connections_.lingering_count());
  reporter_.send(report);
}

}  // namespace seawall::flows
