// The number of unread requests that other nodes have on record for a gateway. It rises before the true
// number may, so a run after a reboot inherits enough permits even if the last messages before it were lost.
#pragma once

#include "admission/counts.hpp"

namespace seawall::admission {

class UnreadBound {
 public:
  explicit UnreadBound(Counts& counts) : counts_(counts) {}

  /// The number to put on record. Call it often, since a burst waits for it.
  int choose(Instant now);
  /// Every holder has at least this.
  void confirm(int on_record);

 private:
  Counts& counts_;
  int bound_ = 0;
  int peak_ = 0;  // of what was wanted since the last lowering
  Instant next_lowering_;
};

}  // namespace seawall::admission
