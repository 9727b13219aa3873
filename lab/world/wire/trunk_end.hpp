// A way to and from the lab's other machines. One thread may ship by it while another receives.
#pragma once

#include <functional>

#include "lab/world/wire/ports.hpp"

namespace seawall::lab::world {

class TrunkEnd {
 public:
  virtual ~TrunkEnd() = default;

  /// The packet may wait for flush().
  virtual void ship(int machine, Port to, ByteView packet) = 0;
  virtual void flush() = 0;
  /// Readable when receive() has something.
  [[nodiscard]] virtual int descriptor() const = 0;
  /// Hands over some of what has come, as the bytes of Batches.
  virtual void receive(const std::function<void(ByteView batch)>& take) = 0;
};

/// One for each lane, or none on a single machine.
using TrunkEnds = std::vector<TrunkEnd*>;

}  // namespace seawall::lab::world
