// When the mesh suddenly serves far less than it did, as after a bad deploy, customers are refused and retry.
// To the gateways they then look like bots. This keeps them from being reported as such, and from being named
// in a suggested rule.
#pragma once

#include "attacks/sample.hpp"

namespace seawall::attacks {

class LostCapacity {
 public:
  /// Call it once a second. If a loss of capacity explains the refusals, they all become clients'.
  void excuse(Sample& sample);

 private:
  double served_before_ = 0;  ///< Answers a second, just before the trouble began.
  int samples_with_bots_ = 0;
};

}  // namespace seawall::attacks
