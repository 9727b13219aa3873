// Sends one lane's ledger messages, each behind the roster that its sender had, unless the receiver has shown
// that it has that one. So the roster is ahead of every ask and vote that needs it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ledger/membership/roster_message.hpp"

namespace seawall::ledger {

class Courier {
 public:
  explicit Courier(mesh::Mesh& mesh) : mesh_(mesh) {
    mesh.on_lane([this](const mesh::Peer& peer) { versions_.erase(peer.address()); });
  }

  /// Takes it up, and returns true, if it is newer.
  bool follow(const Roster& roster) {
    if (roster.version() <= version_) return false;
    version_ = roster.version();
    roster_.emplace(roster);
    return true;
  }

  /// Takes a message for which is_roster() holds. Returns the roster if it is newer, for follow().
  std::optional<Roster> read(const mesh::Peer& from, const Envelope& envelope) {
    auto [version, news] = read_roster(envelope, version_);
    std::uint64_t& known = versions_[from.address()];
    known = std::max(known, version);
    return std::move(news);
  }

  /// Takes a wrapped message.
  void send(mesh::Address to, std::string_view bytes) {
    std::uint64_t& known = versions_[to];
    if (const mesh::Peer* peer = known < version_ ? mesh_.find_lane(to) : nullptr) {
      mesh_.send_message(to, mesh::Topic::ledger, as_bytes(roster_->for_peer(*peer)));
      known = version_;
    }
    const bool is_page = unwrap(bytes)->kind == Kind::page;
    mesh_.send_message(to, is_page ? mesh::Topic::ledger_log : mesh::Topic::ledger, as_bytes(bytes));
  }

  [[nodiscard]] bool reaches(mesh::Address lane) const {
    const mesh::Peer* peer = mesh_.find_lane(lane);
    return peer != nullptr && peer->reachable;
  }

 private:
  mesh::Mesh& mesh_;
  std::uint64_t version_ = 0;
  std::optional<RosterMessage> roster_;
  /// What each lane has, or will have before it reads our next message.
  absl::flat_hash_map<mesh::Address, std::uint64_t> versions_;
};

}  // namespace seawall::ledger
