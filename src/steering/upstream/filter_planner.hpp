// Decides what to ask of each neighbour that takes Flowspec, and learns which of them really do it.
//
// Junk is dropped at all times, which cannot hurt a client. During a flood, known clients pass and all other
// sources share the room that the site has left, so a policer bites only where packets would be lost anyway.
#pragma once

#include "steering/planner/situation.hpp"
#include "steering/upstream/client_prefixes.hpp"
#include "steering/upstream/filter.hpp"

namespace seawall::steering {

enum class Enforcement : std::uint8_t { unknown, enforces, ignores };
std::string_view to_string(Enforcement enforcement);

/// The part of steering's state that is about filters.
struct Upstream {
  explicit Upstream(size_t links) : filters(links), enforcement(links) {}

  /// Whether the link is at the rate of its policer, which then drops the excess.
  [[nodiscard]] bool is_at_rate(LinkIndex link, const LoadSample& loads) const;
  /// Whether any is.
  [[nodiscard]] bool holds_back(const LoadSample& loads) const;

  UpstreamFilters filters;
  std::vector<Enforcement> enforcement;  ///< By link, as evidence shows it.
  ClientPrefixes clients;
};

class FilterPlanner {
 public:
  FilterPlanner(const Layout& layout, Instant now);

  /// Call it each second with what has arrived. Returns whether a filter or a belief has changed.
  bool tick(Upstream& upstream, const Layout& layout, const LoadSample& loads, bool under_attack);

  /// By link: what the filters are believed to do.
  [[nodiscard]] std::vector<Relief> reliefs(const Upstream& upstream, const LoadSample& loads) const;
  /// The loads as they would be without filters.
  [[nodiscard]] LoadSample unfiltered(const Upstream& upstream, LoadSample loads) const;

 private:
  struct Link {
    Instant asked_at;  // When it was asked to drop junk.
    Instant rate_set_at;
    double peak_bps = 0;  // Since then.
    double unlisted_share = 0;
  };

  void learn(Upstream& upstream, const Layout& layout, const LoadSample& loads);
  [[nodiscard]] Enforcement evidence_of(const UpstreamFilter& filter, const Layout& layout, LinkIndex link,
                                        const LoadSample& loads) const;
  void ask(Upstream& upstream, const Layout& layout, const LoadSample& loads, bool under_attack);
  [[nodiscard]] double rest_for(const Upstream& upstream, const Layout& layout, LinkIndex link,
                                const LoadSample& loads) const;

  std::vector<Link> links_;
  Instant listed_at_;
  bool was_under_attack_ = false;
  LinkLoad mix_;  // The sum of the links that are not known to drop junk.
};

}  // namespace seawall::steering
