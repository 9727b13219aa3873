// Counts the flood packets that get as far as a gateway's kernel TCP, without the product's help. Tunnels
// are sealed, so the lab listens where the gateway has opened them, for the mark that the forge leaves. It
// cannot see what a shard's TCP in user space takes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/unique_fd.hpp"

namespace seawall::lab::world {

class GatewayTap {
 public:
  /// Follows a gateway's main process and its shards, if it runs. Returns the count since the last call.
  std::uint64_t poll(std::optional<pid_t> gateway);

 private:
  std::multimap<pid_t, UniqueFd> sockets_;
};

}  // namespace seawall::lab::world
