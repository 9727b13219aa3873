// The shards together may have more sockets to applications than one process can hold. Those that the
// supervisor has no room for wait in small processes, from which the new shards fetch them.
//
// A store is of the old release and its callers of the new, so its protocol must not change. A message with a
// descriptor opens a further channel. Any other holds a socket's number, and the answer brings that socket.
#pragma once

#include <boost/asio/io_context.hpp>

#include "ipc/channel.hpp"

namespace seawall::gateway {

/// Starts a store with copies of these, under the same numbers. It ends with the last channel to it.
UniqueFd start_socket_store(const std::vector<int>& sockets);

/// A shard's ways to the stores.
class SocketStores {
 public:
  void add(UniqueFd shared_channel);
  /// Waits for it. Empty if its store has died.
  UniqueFd fetch(size_t store, int number);

 private:
  Loop never_run_;
  std::deque<ipc::Channel> channels_;
};

}  // namespace seawall::gateway
