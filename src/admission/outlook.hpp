#pragma once

#include <cstdint>

namespace seawall::admission {

/// What waiting for a permit can achieve, as the Door sees it.
struct Outlook {
  enum class Queue : std::uint8_t {
    passing,    ///< Other origins have room and clients are leaving for them, so every request gets its turn.
    uncertain,  ///< There is no other origin with room, or the application is slow.
    overloaded,  ///< This origin is full and so is the mesh: waiting will not help every request.
  };

  Queue queue = Queue::uncertain;
  /// The origins together are granting or refusing 90% of their caps.
  bool mesh_is_busy = false;
};

}  // namespace seawall::admission
