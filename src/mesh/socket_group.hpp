// A socket for each lane of a node, all on one port. The kernel picks among them by the lane in the header.
//
// A socket's number in the group is the order in which it was bound, and closing one renumbers the others. So
// they are bound in order and kept for good, and each start of a lane gets a duplicate.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "base/unique_fd.hpp"
#include "mesh/mesh.hpp"

namespace seawall::mesh {

class SocketGroup {
 public:
  /// Throws if the port stays taken, even by another group.
  explicit SocketGroup(const Endpoint& local);

  [[nodiscard]] const Endpoint& local() const { return local_; }
  UniqueFd socket_for(LaneId lane);

 private:
  void add_socket();

  std::vector<UniqueFd> sockets_;
  Endpoint local_;
};

}  // namespace seawall::mesh
