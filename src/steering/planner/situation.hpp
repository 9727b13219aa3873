// Everything that one round of planning is told, and what it answers. Both are plain values, so that planning
// can run on another thread.
#pragma once

#include <memory>
#include <string>

#include "steering/evidence/clients.hpp"
#include "steering/evidence/loads.hpp"

namespace seawall::steering {

enum class Goal : std::uint8_t {
  shape,    ///< Match catchments to capacity, for a flood that has not come yet.
  relieve,  ///< Lose the fewest clean requests under the load that is there now.
};

struct Situation {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const Atlas> atlas;
  Instant now;
  Duration settling{};
  History history;
  Clients clients;
  LoadLog loads;

  Goal goal = Goal::relieve;
  Levers start;             ///< What will be announced if the plan changes nothing.
  std::vector<bool> fixed;  ///< By link: pinned, drained or down.
  double reluctance = 1;    ///< Multiplies the price of a change, and the gain that a plan must promise.
  std::uint64_t seed = 0;
};

/// What to expect once routes have settled.
struct Forecast {
  double missed_share = 0;          ///< Of clean requests.
  std::vector<double> utilisation;  ///< By site.
};

struct LeverChange {
  LinkIndex link = 0;
  Lever from = Lever::announce;
  Lever to = Lever::announce;
  std::string reason;
};

struct Proposal {
  Goal goal = Goal::relieve;
  std::vector<LeverChange> changes;  ///< Empty if absorbing is best.
  Forecast without_changes;
  Forecast with_changes;
};

}  // namespace seawall::steering
