#include "ledger/voter/voter_lane.hpp"

#include <pthread.h>

#include <boost/asio/io_context.hpp>

namespace seawall::ledger {

/// A claim waits for it, and each costs a sync.
constexpr Duration kTurn = 1ms;
/// A shorter turn has left nothing unread, so a sleep may follow it.
constexpr Duration kFullTurn = 2ms;

VoterLane::VoterLane(mesh::LaneAccess access, const Path& directory, bool has_copies,
                     config::LedgerSettings settings, Handlers handlers, const Roster& roster,
                     BookmarkFile bookmark)
    : loop_(std::make_unique<Loop>(1)),
      lane_(*loop_, std::move(access)),
      handlers_(std::move(handlers)),
      voter_(
          lane_.mesh().self(), directory, has_copies, settings,
          [this](Letters letters) {
            post(*loop_, [this, letters = std::move(letters)]() mutable { send(std::move(letters)); });
          },
          std::move(bookmark)) {
  take_up(roster);
  for (const mesh::Topic topic : {mesh::Topic::ledger, mesh::Topic::ledger_log})
    lane_.mesh().on_receive(
        topic, [this](const mesh::Peer& from, ByteView bytes) { receive(from, as_text(bytes)); });
  lane_.mesh().on_lane([this](const mesh::Peer& peer) {
    if (peer.lane == mesh::kVoterLane) voter_.deliver(peer.id, {});
  });
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "ledger-network");
    run_in_turns(*loop_, kTurn, kFullTurn);
  });
}

VoterLane::~VoterLane() {
  loop_->stop();
}

void VoterLane::follow(const Roster& roster) {
  post(*loop_, [this, roster] { take_up(roster); });
}

void VoterLane::release(Letter reply) {
  post(*loop_, [this, reply = std::move(reply)] { courier_.send(lane_of(reply.peer), reply.bytes); });
}

void VoterLane::send(Letters letters) {
  Letters held;
  bool wants_receipt = false;
  for (Letter& letter : letters) {
    const auto [kind, body] = *unwrap(letter.bytes);
    if (kind == Kind::reach) wants_receipt = parse<Reach>(body)->wants_receipt();
    if (kind == Kind::reach || (kind == Kind::reply && wants_receipt)) {
      held.push_back(std::move(letter));
    } else {
      courier_.send(lane_of(letter.peer), letter.bytes);
    }
  }
  if (!held.empty()) handlers_.on_reach(std::move(held));
}

bool VoterLane::take_up(const Roster& roster) {
  if (!courier_.follow(roster)) return false;
  voter_.deliver(lane_.mesh().self(), wrap(Kind::roster, roster));
  return true;
}

void VoterLane::receive(const mesh::Peer& from, std::string_view bytes) {
  const auto envelope = unwrap(bytes);
  if (!envelope || (from.role != config::Role::gateway && from.role != config::Role::controller)) return;
  if (!is_roster(envelope->kind)) {
    voter_.add(alias_of(from.address()), bytes);
    return waker_.request();
  }
  if (const auto roster = courier_.read(from, *envelope); roster && take_up(*roster))
    handlers_.on_roster(*roster);
}

NodeId VoterLane::alias_of(mesh::Address lane) {
  if (lane.lane == mesh::kVoterLane) return lane.node;
  const auto [alias, is_new] =
      aliases_.try_emplace(lane, NodeId{static_cast<std::uint32_t>(2 * owners_.size())});
  if (is_new) owners_.push_back(lane);
  return alias->second;
}

mesh::Address VoterLane::lane_of(NodeId alias) const {
  return alias.value % 2 == 0 ? owners_.at(alias.value / 2) : mesh::Address{alias, mesh::kVoterLane};
}

}  // namespace seawall::ledger
