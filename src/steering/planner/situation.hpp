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

/// What a neighbour's filters are believed to do to the flood on one link.
struct Relief {
  /// The least of a site's capacity that a policer leaves to unknown sources, new clients among them.
  static constexpr float kLeastRest = 0.1F;

  float bits_kept = 1;  ///< Once junk is dropped, as is the next.
  float packets_kept = 1;
  bool polices = false;
  float leaked_share = 0;    ///< Of the flood: it bears listed addresses, and is not policed.
  float unlisted_share = 0;  ///< Of the link's clients: those who are policed with the flood.

  bool operator==(const Relief&) const = default;
};

struct Situation {
  std::shared_ptr<const Layout> layout;
  std::shared_ptr<const Atlas> atlas;
  Instant now;
  Duration settling{};
  History history;
  Clients clients;
  LoadLog loads;  ///< As they would be without upstream filters.

  Goal goal = Goal::relieve;
  ExportActions start;        ///< What will be announced if the plan changes nothing.
  std::vector<bool> fixed;    ///< By link: pinned, drained or down.
  double change_penalty = 1;  ///< Multiplies the price of a change, and the gain that a plan must promise.
  std::uint64_t seed = 0;
  std::vector<Relief> reliefs;              ///< By link. Empty if there are none.
  std::vector<announce::Families> lacking;  ///< By link: what its neighbour does not hear of. May be empty.

  [[nodiscard]] bool carries(LinkIndex link, announce::Families any_of) const {
    return lacking.empty() || (any_of & ~lacking[link]) != 0;
  }
  /// Whether the site announces that family to a transit.
  [[nodiscard]] bool has_transit(SiteIndex site, announce::Families family,
                                 const ExportActions& actions) const {
    return std::ranges::any_of(layout->sites[site].links, [&](LinkIndex link) {
      return layout->links[link].transit && actions[link] != ExportAction::withdraw && carries(link, family);
    });
  }
  [[nodiscard]] int sites_with_transit(announce::Families family, const ExportActions& actions) const {
    int count = 0;
    for (size_t site = 0; site < layout->sites.size(); ++site)
      count += has_transit(site, family, actions) ? 1 : 0;
    return count;
  }
};

/// What to expect once routes have settled.
struct Forecast {
  double missed_share = 0;          ///< Of clean requests.
  std::vector<double> utilisation;  ///< By site.
};

struct ActionChange {
  LinkIndex link = 0;
  ExportAction from = ExportAction::announce;
  ExportAction to = ExportAction::announce;
  std::string reason;
};

struct Proposal {
  Goal goal = Goal::relieve;
  std::vector<ActionChange> changes;  ///< Empty if absorbing is best.
  Forecast without_changes;
  Forecast with_changes;
};

}  // namespace seawall::steering
