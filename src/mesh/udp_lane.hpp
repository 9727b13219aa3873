// A lane on a real socket and the real clock, for a thread or a process other than the node's main one.
#pragma once

#include "base/loop.hpp"
#include "mesh/lane.hpp"
#include "mesh/lanes.hpp"
#include "mesh/udp_socket.hpp"

namespace seawall::mesh {

/// Joins a lane to its socket and its loop, and tells the loop how far away the gateways are.
class UdpShell {
 public:
  using Poll = std::function<std::optional<Instant>(Instant now)>;

  UdpShell(Loop& loop, UniqueFd socket, Poll poll);

  /// Build the lane from these, and attach it before the loop runs.
  Lane::Shell hooks();
  void attach(Lane& lane) { lane_ = &lane; }
  void end_turn() { socket_.end_turn(); }

 private:
  void receive();
  void poll_soon();
  void poll();

  Loop& loop_;
  UdpSocket socket_;
  Lane* lane_ = nullptr;
  Poll poll_;
  Timer timer_;
  ReadWatch watch_;
  Lifetime lifetime_;
  Instant next_survey_;
  bool poll_is_coming_ = false;
};

class UdpLane {
 public:
  UdpLane(Loop& loop, LaneAccess access);

  Lane& mesh() { return lane_; }
  /// For a handler that has done enough for now: the loop serves its other work before many more packets.
  void end_turn() { shell_.end_turn(); }

 private:
  UdpShell shell_;
  Lane lane_;
};

}  // namespace seawall::mesh
