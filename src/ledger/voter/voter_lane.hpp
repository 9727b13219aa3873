// A voter with a lane of the mesh and a network thread of its own, so that no claim or copied page crosses
// its node's main thread. Only votes that wait for a receipt do.
#pragma once

#include "ledger/membership/courier.hpp"
#include "ledger/voter/voter_thread.hpp"
#include "mesh/udp_lane.hpp"

namespace seawall::ledger {

class VoterLane {
 public:
  /// They are called on the network thread.
  struct Handlers {
    /// A peer has brought a newer one.
    std::function<void(const Roster&)> on_roster;
    /// Takes a Kind::reach, and then the replies that must wait for its receipt.
    std::function<void(Letters)> on_reach;
  };

  /// The voter hears of no roster older than `roster`. The rest is as VoterThread takes it.
  VoterLane(mesh::LaneAccess access, const Path& directory, bool has_copies, config::LedgerSettings settings,
            Handlers handlers, const Roster& roster, BookmarkFile bookmark = {});
  ~VoterLane();

  /// Any thread may call these.
  void follow(const Roster& roster);
  /// Sends a reply that on_reach was given.
  void release(Letter reply);
  void deliver_reaches(NodeId keeper, std::string_view message) { voter_.deliver(keeper, message); }
  void configure(config::LedgerSettings settings, VoterThread::ReceiptNeed need) {
    voter_.configure(settings, need);
  }
  [[nodiscard]] VoterThread::Status status() const { return voter_.status(); }

 private:
  void receive(const mesh::Peer& from, std::string_view bytes);
  void send(Letters letters);
  bool take_up(const Roster& roster);
  /// A voter knows other voters by their nodes' ids, which are odd, and owners by even numbers from here.
  NodeId alias_of(mesh::Address lane);
  [[nodiscard]] mesh::Address lane_of(NodeId alias) const;

  std::unique_ptr<Loop> loop_;
  mesh::UdpLane lane_;
  Courier courier_{lane_.mesh()};
  Handlers handlers_;
  absl::flat_hash_map<mesh::Address, NodeId> aliases_;
  std::vector<mesh::Address> owners_;
  VoterThread voter_;
  Batcher waker_{*loop_, {}, [this] { voter_.wake(); }};  ///< Once a turn, which so paces the commits.
  std::jthread thread_;
};

}  // namespace seawall::ledger
