#include "ledger/keys/key_owners.hpp"

#include "ledger/key_owners.pb.h"
#include "ledger/keys/earlier_runs.hpp"
#include "mesh/run_id.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kReportPeriod = 1s;
constexpr Duration kLongestSilence = 10s;
/// A run that has ended is told of for so long, to a gateway that was cut off at the time.
constexpr Duration kRemembered = 1h;

void advance(KeyOwners::Run& run, ipc::ShardId shard) {
  if (run.generations.size() <= shard.index) run.generations.resize(shard.index + 1);
  run.generations[shard.index] = std::max(run.generations[shard.index], shard.generation);
}

}  // namespace

KeyOwners::KeyOwners(node::Node& node, Station& station) : node_(node), station_(station) {
  runs_[node.mesh().run().value].gateway = node.self().name;
  // Not in the state folder, where a clone of the disk would pass for a reboot.
  ended_[node.self().id] = follow_earlier_runs(node.directories().runtime, node.self().address.to_string(),
                                               node.mesh().run().value);
}

void KeyOwners::note_shard(ipc::ShardId shard) {
  advance(runs_[node_.mesh().run().value], shard);
}

void KeyOwners::report_now() {
  next_report_ = {};
  tick(Clock::now());
}

void KeyOwners::receive(NodeId from, const Sightings& sightings) {
  ended_[from].insert(sightings.earlier_runs().begin(), sightings.earlier_runs().end());
  for (const Sightings::Run& seen : sightings.runs()) {
    Run& run = runs_[seen.run()];
    run.gateway = seen.gateway();
    run.heard = std::max(run.heard, Clock::now() - seen.silent_ms() * 1ms);
    for (std::uint32_t index = 0; const std::uint32_t generation : seen.generations())
      advance(run, {index++, generation});
  }
}

void KeyOwners::tick(Instant now) {
  std::vector<mesh::Peer> peers = node_.mesh().peers(config::Role::gateway);
  peers.push_back({.id = node_.self().id, .run = node_.mesh().run(), .last_heard = now});
  Sightings sightings;
  std::map<std::string_view, const mesh::Peer*> by_name;
  for (const mesh::Peer& peer : peers) {
    const config::Member* member = node_.config().find_member(peer.id);
    if (member == nullptr) continue;
    by_name[member->name] = &peer;
    Run& run = runs_[peer.run.value];
    run.gateway = member->name;
    run.seen = peer.last_heard;
    run.heard = std::max(run.heard, run.seen);
  }
  for (auto& [number, run] : runs_) {
    const auto peer = by_name.find(run.gateway);
    if (peer != by_name.end() && peer->second->run.value != number)
      run.successor_heard = peer->second->last_heard;
  }
  const size_t reachable = std::ranges::count_if(peers, &mesh::Peer::reachable);
  if (std::exchange(reachable_, reachable) >= reachable && now < next_report_) return;
  next_report_ = now + kReportPeriod;
  for (const auto& [number, run] : runs_) {
    if (run.seen == Instant() || now - run.seen > kRemembered) continue;
    Sightings::Run& seen = *sightings.add_runs();
    seen.set_run(number);
    seen.set_gateway(run.gateway);
    seen.set_silent_ms(std::max(now - run.seen, Duration()) / 1ms);
    seen.mutable_generations()->Assign(run.generations.begin(), run.generations.end());
  }
  for (const std::uint64_t run : ended_[node_.self().id]) sightings.add_earlier_runs(run);
  sightings.set_short_disk_bytes(station_.voter_status()->short_disk_bytes);
  peers.pop_back();
  const std::string message = wrap(Kind::sightings, sightings);
  for (const mesh::Peer& peer : peers) {
    if (peer.reachable) station_.send(peer.id, message);
  }
}

void KeyOwners::list_live(Briefing& briefing) const {
  for (const auto& [number, run] : runs_) {
    if (!is_live(number, run)) continue;
    Briefing::Gateway& gateway = *briefing.add_gateways();
    gateway.set_name(run.gateway);
    gateway.set_run(number);
    gateway.mutable_generations()->Assign(run.generations.begin(), run.generations.end());
  }
}

bool KeyOwners::is_live(std::uint64_t number, const Run& run) const {
  if (number == node_.mesh().run().value) return true;
  const mesh::Peer* peer = node_.mesh().find_peer(config::node_id(run.gateway));
  return (peer != nullptr && peer->run.value == number) ||
         (!run.is_replaced() && Clock::now() - run.heard < kLongestSilence);
}

std::optional<std::string> KeyOwners::may_be_at(std::uint64_t owner) const {
  for (const auto& [gateway, runs] : ended_) {
    if (std::ranges::any_of(
            runs, [&](std::uint64_t run) { return find_owner(owner, gateway, {run}, {}).has_value(); }))
      return std::nullopt;
  }
  for (const auto& [number, run] : runs_) {
    if (const auto place = find_owner(owner, config::node_id(run.gateway), {number}, run.generations))
      return place->has_ended ? std::nullopt : std::optional(run.gateway);
  }
  for (const config::Gateway* gateway : node_.config().gateways()) {
    if (mesh::is_run_of(gateway->id, {owner})) return gateway->name;
  }
  return kUnknownGateway;
}

}  // namespace seawall::ledger
