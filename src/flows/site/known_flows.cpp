#include "flows/site/known_flows.hpp"

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Outlasts the wait for a verdict on a gateway that never confirms, and a gateway's for a silent handshake.
constexpr Duration kProvisionalLife = 22s;
/// Outlasts the longest gap between retransmissions, 120 s.
constexpr int kMostRenewals = 5;
constexpr size_t kMostProvisional = size_t{1} << 20;
/// Of Edge::flow_fullness(). At 1, SYNs are refused, and handshakes that were under way have a little more.
constexpr double kRefuseHandshakesAt = 1.02;
/// Leaves room for the rush of clients that follows a restart.
constexpr double kForgetDeadFlowsAt = 0.8;

}  // namespace

KnownFlows::KnownFlows(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge, size_t threads)
    : mesh_(mesh),
      config_(config),
      edge_(edge),
      mutex_(threads),
      directory_(std::bind_front(&KnownFlows::follow, this)),
      roster_(mesh, config, directory_, edge) {}

KnownFlows::Owners KnownFlows::find(size_t thread, const packet::Flow& flow, std::uint32_t acknowledgement) {
  const std::scoped_lock lock(mutex_.for_reader(thread));
  Owners owners;
  for (const Claim& claim : directory_.find(flow)) owners.push_back(owner_of(claim));
  if (const auto fresh = provisional_.find(flow); fresh != provisional_.end())
    owners.emplace_back(owner_of(fresh->second)).is_provisional = true;
  std::ranges::sort(owners, {}, [=](const Owner& owner) { return owner.claim.distance_to(acknowledgement); });
  return owners;
}

// The connections of a service that has been moved or removed are still owed their answers and their end.
bool KnownFlows::may_answer(size_t thread, const packet::Flow& flow) {
  const std::scoped_lock lock(mutex_.for_reader(thread));
  const Endpoint service = service_of(flow);
  if (std::ranges::count(services_, service) > 0) return true;
  const auto holds_it = [&](const Prefix& prefix) { return prefix.contains(service.address); };
  return std::ranges::any_of(prefixes_, holds_it) && contains(flow);
}

std::optional<KnownFlows::Beginning> KnownFlows::begin(const packet::TcpPacket& first, RunId disowner,
                                                       Instant now) {
  const packet::Flow flow = first.inbound_flow();
  const filter::Cookie cookie(first.acknowledgement - 1);
  const std::scoped_lock lock(mutex_);
  const auto run = roster_.issuer(cookie, flow, first.sequence - 1);
  if (!run || *run == disowner) return std::nullopt;
  const Claim claim{*run, cookie.value()};
  const bool is_recorded = record(flow, claim, now);
  table_full_ += is_recorded ? 0 : 1;
  return Beginning{owner_of(claim), is_recorded};
}

void KnownFlows::note_reset(size_t thread, const packet::Flow& flow, std::uint32_t cookie) {
  if (const std::scoped_lock lock(mutex_.for_reader(thread)); !provisional_.contains(flow)) return;
  const std::scoped_lock lock(mutex_);
  follow(flow, {.cookie = cookie}, false);
}

bool KnownFlows::contains(const packet::Flow& flow) const {
  return provisional_.contains(flow) || !directory_.find(flow).empty();
}

KnownFlows::Owner KnownFlows::owner_of(const Claim& claim) const {
  const Directory::Run* run = directory_.find_run(claim.run);
  if (run != nullptr && run->is_handing_over()) return {claim, run->gateway, Fate::handing_over};
  if (run == nullptr || run->ended) return {claim, run != nullptr ? run->gateway : NodeId(), Fate::ended};
  const auto fate = fates_.find(claim.run);
  return {claim, run->gateway, fate != fates_.end() ? fate->second : Fate::unknown};
}

bool KnownFlows::record(const packet::Flow& flow, const Claim& claim, Instant now) {
  const double fullness = edge_.flow_fullness();
  if (fullness >= kRefuseHandshakesAt) return false;
  if (expiries_.size() >= kMostProvisional) return true;  // it gets its entry when the gateway publishes it
  if (!edge_.add_flow(flow)) return false;
  provisional_.insert_or_assign(flow, claim);
  expiries_.push_back({now + kProvisionalLife, flow, claim.cookie});
  if (fullness < 1 && edge_.flow_fullness() >= 1) {
    for (const Endpoint& service : services_) edge_.set_doors(service, Doors{.refused_share = 1});
  }
  return true;
}

void KnownFlows::follow(const packet::Flow& flow, const Claim& claim, bool added) {
  if (added) admit(flow);
  drop_provisional(flow, claim.cookie);
  if (!added && !contains(flow)) edge_.remove_flow(flow);
}

void KnownFlows::admit(const packet::Flow& flow) {
  if (edge_.add_flow(flow)) return;
  ++table_full_;
  if (left_out_.size() < kMostProvisional) left_out_.push_back(flow);
}

void KnownFlows::drop_provisional(const packet::Flow& flow, std::uint32_t cookie) {
  const auto found = provisional_.find(flow);
  if (found != provisional_.end() && found->second.cookie == cookie) provisional_.erase(found);
}

void KnownFlows::refresh(Instant now) {
  roster_.refresh(now);
  fates_.clear();
  for (const auto& [id, run] : directory_.runs()) fates_[id] = roster_.fate(id);
  prefixes_ = config_.prefixes;
  services_ = config_.endpoints();
}

void KnownFlows::tick(Instant now) {
  for (; !expiries_.empty() && expiries_.front().due <= now; expiries_.pop_front())
    expire(expiries_.front(), now);
  make_room();
}

// A gateway that is out of reach could not confirm the flow, and its client may yet be owed a reset.
void KnownFlows::expire(Expiry expiry, Instant now) {
  const auto found = provisional_.find(expiry.flow);
  if (found == provisional_.end() || found->second.cookie != expiry.cookie) return;
  if (roster_.fate(found->second.run) == Fate::alive || ++expiry.renewals > kMostRenewals)
    return follow(expiry.flow, {.cookie = expiry.cookie}, false);
  expiry.due = now + kProvisionalLife;
  expiries_.push_back(expiry);
}

// A forgotten flow's client can no longer be reset, so no more go than must, and those first whose clients
// have had longest to hear. A dead gateway with no session sends a fresh snapshot if it ever wakes.
void KnownFlows::make_room() {
  constexpr size_t kMostInATick = 20'000;
  const auto is_settled = [this](const packet::Flow& flow) {
    return !contains(flow) || edge_.add_flow(flow);
  };
  const size_t count = std::min(left_out_.size(), kMostInATick);
  std::vector<packet::Flow> batch(left_out_.end() - count, left_out_.end());
  left_out_.resize(left_out_.size() - count);
  std::erase_if(batch, is_settled);
  // Enough to stay ahead of the connections that a tick brings.
  const size_t ahead =
      edge_.flow_fullness() < kForgetDeadFlowsAt
          ? 0
          : std::min({directory_.size() / 20 + 1, kMostInATick, roster_.excess_gone_flows()});
  const auto is_expendable = [this](RunId id, const Directory::Run& run) {
    return run.ended || (roster_.fate(id) == Fate::dead && mesh_.find_peer(run.gateway) == nullptr);
  };
  directory_.forget(is_expendable, std::max(batch.size(), ahead));
  std::erase_if(batch, is_settled);
  left_out_.insert(left_out_.end(), batch.begin(), batch.end());
}

}  // namespace seawall::flows
