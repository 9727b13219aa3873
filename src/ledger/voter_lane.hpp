// A voter with a lane of the mesh and a network thread of its own, so that no claim or copied page crosses
// its node's main thread.
#pragma once

#include "ledger/courier.hpp"
#include "ledger/voter_thread.hpp"
#include "mesh/udp_lane.hpp"

namespace seawall::ledger {

class VoterLane {
 public:
  /// `on_roster` is called on the network thread, when a peer has brought a newer one. The rest is as
  /// VoterThread takes it.
  VoterLane(mesh::LaneAccess access, const Path& directory, bool has_copies, config::LedgerSettings settings,
            std::function<void(const Roster&)> on_roster);
  ~VoterLane();

  /// Any thread may call these.
  void follow(const Roster& roster);
  void configure(config::LedgerSettings settings) { voter_.configure(settings); }
  [[nodiscard]] VoterThread::Status status() const { return voter_.status(); }

 private:
  void receive(const mesh::Peer& from, std::string_view bytes);
  bool take_up(const Roster& roster);
  /// A voter knows other voters by their nodes' ids, which are odd, and owners by even numbers from here.
  NodeId alias_of(mesh::Address lane);
  [[nodiscard]] mesh::Address lane_of(NodeId alias) const;

  std::unique_ptr<Loop> loop_;
  mesh::UdpLane lane_;
  Courier courier_{lane_.mesh()};
  std::function<void(const Roster&)> on_roster_;
  std::map<mesh::Address, NodeId> aliases_;
  std::vector<mesh::Address> owners_;
  VoterThread voter_;
  std::jthread thread_;
};

}  // namespace seawall::ledger
