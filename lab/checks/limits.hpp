// The promises' own numbers. Every deadline of the judge follows from these, and none from the product.
#pragma once

#include "base/time.hpp"

namespace seawall::lab::checks {

/// Promise 2: from a version's acknowledgement until every announcing site enforces it.
constexpr Duration kRuleDeadline = 2s;

/// Promise 3: the cap holds in every window of this length.
constexpr Duration kCapWindow = 1s;
/// The longest that an excess request waits.
constexpr Duration kRefusalDeadline = 2s;
/// The cap must be used with answers that take up to this long.
constexpr Duration kSlowestAnswer = 2s;
constexpr double kLeastUse = 0.95;
constexpr double kNoRefusalBelow = 0.9;

/// Promise 5: from its next packet reaching a working site, a connection that cannot go on has this long to
/// be told.
constexpr Duration kResetDeadline = 5s;
constexpr double kMostLost = 0.05;

}  // namespace seawall::lab::checks
