// How a node's main thread gives other threads and processes lanes of their own.
#pragma once

#include "base/unique_fd.hpp"
#include "mesh/mesh.hpp"

namespace seawall::mesh {

/// All that one start of a lane needs; see UdpLane. The descriptors may be passed to another process. Two
/// lanes made from one access would seal with the same nonces, so each start needs an open_lane() of its own.
struct LaneAccess {
  UniqueFd socket;
  UniqueFd peers;
  UniqueFd keys;
};

UniqueFd duplicate(int fd);

class Lanes {
 public:
  virtual ~Lanes() = default;

  /// Call once, before the first packet lane opens.
  virtual void set_packet_lanes(size_t count) = 0;
  /// Whatever ran in this lane before is cut off. End it, since it could still take packets from the socket.
  virtual LaneAccess open_lane(LaneId lane) = 0;
  virtual void close_lane(LaneId lane) = 0;
};

}  // namespace seawall::mesh
