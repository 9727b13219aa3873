#include "ledger/key_owners.hpp"

#include "ledger/key_owners.pb.h"

namespace seawall::ledger {
namespace {

constexpr Duration kReportPeriod = 1s;
constexpr Duration kLongestSilence = 10s;
/// A run that has ended is told of for so long, to a gateway that was cut off at the time.
constexpr Duration kRemembered = 1h;

}  // namespace

void KeyOwners::handle_session() {
  next_report_ = {};
  tick(Clock::now());
}

void KeyOwners::receive(std::string_view body) {
  const Sightings sightings = parse<Sightings>(body).value_or(Sightings());
  for (const Sightings::Run& seen : sightings.runs()) {
    Run& run = runs_[seen.run()];
    run.gateway = seen.gateway();
    run.heard = std::max(run.heard, Clock::now() - seen.silent_ms() * 1ms);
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
  if (now < next_report_) return;
  next_report_ = now + kReportPeriod;
  for (const auto& [number, run] : runs_) {
    if (run.seen == Instant() || now - run.seen > kRemembered) continue;
    Sightings::Run& seen = *sightings.add_runs();
    seen.set_run(number);
    seen.set_gateway(run.gateway);
    seen.set_silent_ms(std::max(now - run.seen, Duration()) / 1ms);
  }
  peers.pop_back();
  const std::string message = wrap(Kind::sightings, sightings);
  for (const mesh::Peer& peer : peers) {
    if (peer.reachable) station_.send(peer.id, message);
  }
}

std::map<std::uint64_t, std::string> KeyOwners::live() const {
  std::map<std::uint64_t, std::string> live{{node_.mesh().run().value, node_.self().name}};
  for (const auto& [number, run] : runs_) {
    if (is_live(number)) live[number] = run.gateway;
  }
  return live;
}

bool KeyOwners::is_live(std::uint64_t run) const {
  if (run == node_.mesh().run().value) return true;
  const Run* known = find(run);
  if (known == nullptr) return false;
  const mesh::Peer* peer = node_.mesh().find_peer(config::node_id(known->gateway));
  return (peer != nullptr && peer->run.value == run) ||
         (!known->is_over() && Clock::now() - known->heard < kLongestSilence);
}

const KeyOwners::Run* KeyOwners::find(std::uint64_t run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second;
}

}  // namespace seawall::ledger
