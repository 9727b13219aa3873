#include "flows/directory/subscriber.hpp"

#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// Of one gateway. Each costs every packet a lookup, so one that keeps crashing must not pile them up.
constexpr size_t kMostRuns = 8;
constexpr size_t kMostForgottenAtOnce = 50'000;

}  // namespace

void Subscriber::handle_session(const mesh::Peer& peer, Instant now) {
  std::erase_if(copy_sources_,
                [&](const auto& entry) { return entry.second == peer.id || entry.first == peer.run; });
  if (peer.role != config::Role::gateway) return;
  directory_.begin_session(peer.id, peer.run, now);
  subscribe(peer.id, peer.run, nullptr);
}

void Subscriber::handle(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now) {
  for (const auto& [number, position] : message.offer().positions()) {
    const RunId run{number};
    const Directory::Run* known = directory_.find_run(run);
    const bool is_news = known == nullptr || !known->complete || position > known->position;
    if (!is_news || run == mesh_.run() || is_running(run)) continue;
    const auto [source, is_new] = copy_sources_.try_emplace(run, from.id);
    if (!is_new && is_reachable(mesh_, source->second)) continue;
    source->second = from.id;
    subscribe(from.id, run, known);
  }
  if (!message.has_update()) return;
  const Update& update = message.update();
  if (from.role == config::Role::gateway && update.run() == from.run.value &&
      update.gateway() == from.id.value)
    return directory_.apply(update, now);
  take_copy(from.id, update, now);
}

void Subscriber::take_copy(NodeId holder, const Update& update, Instant now) {
  const RunId run{update.run()};
  const auto source = copy_sources_.find(run);
  if (source == copy_sources_.end() || source->second != holder) return;
  if (update.ends_snapshot()) copy_sources_.erase(source);
  // The run may have woken, and told us more itself, since we asked.
  const Directory::Run* known = directory_.find_run(run);
  if (known != nullptr && known->complete && update.position() < known->position) return;
  directory_.apply(update, now);
}

void Subscriber::tick(Instant now) {
  directory_.end_successions(now);
  // A copy may come from a holder that has not heard of the restart.
  directory_.end_runs(mesh_.self(), now);
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    if (gateway.reachable) directory_.end_runs(gateway.id, now, gateway.run);
  }
  for (const auto& [id, run] : directory_.runs()) {
    if (config_.find_gateway(run.gateway) == nullptr) directory_.end_runs(run.gateway, now);
  }
  const auto is_long_gone = [&](RunId id, const Directory::Run& run) {
    if (!run.ended) return false;
    const std::vector<RunId> runs = directory_.runs_of(run.gateway);
    return now - *run.ended > Directory::kAfterlife || (runs.size() > kMostRuns && runs.front() == id);
  };
  directory_.forget(is_long_gone, kMostForgottenAtOnce, true);
}

void Subscriber::subscribe(NodeId holder, RunId run, const Directory::Run* known) {
  v1::DirectoryMessage message;
  message.mutable_subscribe()->set_run(run.value);
  if (known != nullptr && known->is_whole()) message.mutable_subscribe()->set_after(known->position);
  mesh_.send_message(holder, mesh::Topic::directory, as_bytes(message.SerializeAsString()));
}

bool Subscriber::is_running(RunId run) const {
  const auto gateways = mesh_.peers(config::Role::gateway);
  return std::ranges::any_of(gateways, [&](const auto& peer) { return peer.run == run && peer.reachable; });
}

}  // namespace seawall::flows
