#include "flows/directory/subscriber.hpp"

#include "flows/tunnel.hpp"

namespace seawall::flows {

void Subscriber::handle_session(const mesh::Peer& peer, Instant now) {
  if (peer.role != config::Role::gateway) return;
  directory_.begin_run(peer.id, peer.run, now);
  std::erase_if(copy_sources_,
                [&](const auto& entry) { return entry.second == peer.id || entry.first == peer.run; });
  subscribe(peer.id, peer.run);
}

void Subscriber::handle(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now) {
  if (from.role != config::Role::gateway) return;
  for (const std::uint64_t number : message.offer().runs()) {
    const RunId run{number};
    const Directory::Run* known = directory_.find_run(run);
    if (run == mesh_.run() || is_running(run) || (known != nullptr && known->complete)) continue;
    const auto [source, is_new] = copy_sources_.try_emplace(run, from.id);
    if (!is_new && is_reachable(mesh_, source->second)) continue;
    source->second = from.id;
    subscribe(from.id, run);
  }
  if (!message.has_update()) return;
  const RunId run{message.update().run()};
  const NodeId gateway{message.update().gateway()};
  if (run == from.run && gateway == from.id) return directory_.apply(message.update(), now);

  const auto source = copy_sources_.find(run);
  if (source == copy_sources_.end() || source->second != from.id) return;
  directory_.apply(message.update(), now);
  if (gateway == mesh_.self()) directory_.end_runs(gateway, now);
}

void Subscriber::tick(Instant now) {
  constexpr size_t kMostForgottenAtOnce = 50'000;
  for (const auto& [id, run] : directory_.runs()) {
    if (!run.ended && config_.find_gateway(run.gateway) == nullptr) directory_.end_runs(run.gateway, now);
  }
  // A copy may come from a holder that has not heard of the restart.
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    if (gateway.reachable && directory_.find_run(gateway.run) != nullptr)
      directory_.begin_run(gateway.id, gateway.run, now);
  }
  directory_.forget(
      [now](RunId, const auto& run) { return run.ended && now - *run.ended > Directory::kAfterlife; },
      kMostForgottenAtOnce);
}

void Subscriber::subscribe(NodeId holder, RunId run) {
  v1::DirectoryMessage message;
  message.mutable_subscribe()->set_run(run.value);
  mesh_.send_message(holder, mesh::Topic::directory, as_bytes(message.SerializeAsString()));
}

bool Subscriber::is_running(RunId run) const {
  const auto gateways = mesh_.peers(config::Role::gateway);
  return std::ranges::any_of(gateways, [&](const auto& peer) { return peer.run == run && peer.reachable; });
}

}  // namespace seawall::flows
