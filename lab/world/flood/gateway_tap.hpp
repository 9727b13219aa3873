// Counts the flood packets that get as far as a gateway's TCP stack, without the product's help. Tunnels are
// sealed, so the lab listens where the gateway has opened them, for the mark that the forge leaves.
#pragma once

#include <cstdint>
#include <optional>

#include "base/unique_fd.hpp"

namespace seawall::lab::world {

class GatewayTap {
 public:
  /// Follows a gateway's main process, if it runs. Returns the count since the last call.
  std::uint64_t poll(std::optional<pid_t> gateway);

 private:
  std::optional<pid_t> gateway_;
  UniqueFd socket_;
};

}  // namespace seawall::lab::world
