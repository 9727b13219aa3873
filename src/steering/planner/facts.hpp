// What clients have shown of the routes, in the form that worlds are fitted to: with an epoch in each lane.
#pragma once

#include "steering/planner/worlds.hpp"

namespace seawall::steering {

struct Fact {
  Lanes epochs{};  ///< All ones in the lanes where the link may have been used.
  std::optional<LinkIndex>
      link;         ///< None for a network that has fallen silent, and so is on some choked link.
  double cost = 0;  ///< Roughly the log-odds against a world that contradicts it.
};

struct Facts {
  std::vector<std::vector<Fact>> by_node;  ///< A node's newest sighting is its last.
  std::vector<bool> choked;  ///< By link + 1: it drops so much that its clients are hardly seen.
};

Facts gather_facts(const Worlds& worlds, const Situation& situation);

}  // namespace seawall::steering
