// Sends one lane's ledger messages, each behind the roster that its sender had. So the roster is ahead of
// every ask and vote that needs it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "ledger/ledger.pb.h"
#include "ledger/wire.hpp"
#include "mesh/mesh.hpp"

namespace seawall::ledger {

class Courier {
 public:
  explicit Courier(mesh::Mesh& mesh) : mesh_(mesh) {
    mesh.on_lane([this](const mesh::Peer& peer) { told_.erase(peer.address().number()); });
  }

  /// Takes it up, and returns true, if it is newer.
  bool follow(const Roster& roster) {
    if (roster.version() <= version_) return false;
    version_ = roster.version();
    roster_ = wrap(Kind::roster, roster);
    told_.clear();
    return true;
  }

  /// Takes a wrapped message.
  void send(mesh::Address to, std::string_view bytes) {
    if (version_ > 0 && told_.insert(to.number()).second)
      mesh_.send_message(to, mesh::Topic::ledger, as_bytes(roster_));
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
  std::string roster_;
  absl::flat_hash_set<std::uint64_t> told_;
};

}  // namespace seawall::ledger
