// Decides when to plan, and owns the plan. It has no sockets, threads or clock: the controller and the lab's
// model both feed it reports, call tick() each second, run propose() on the situations that it returns, and
// give it the proposals.
//
//   calm ──▶ shape, a few rounds ──▶ rest ──overload──▶ relieve, at an ever higher price
//                                      ▲                    │
//                                      └── restore baseline ─┘ after a hold-down that doubles on relapse
#pragma once

#include "steering/evidence/shortages.hpp"
#include "steering/state.hpp"

namespace seawall::steering {

constexpr Duration kSilenceMeansDown = 3500ms;

/// What one site says each second. The first two are by its own neighbours.
struct SiteReport {
  std::vector<LinkLoad> loads;
  std::vector<bool> usable;  ///< The session is up, and the site may announce.
  std::vector<Arrivals> arrivals;
  double capacity_bps = 0;  ///< Of the machines that announce. Zero leaves the layout's figures as they are.
  double capacity_pps = 0;
  std::string unknown;     ///< A running gateway's name, or a service's endpoint, that its config lacks.
  bool is_silent = false;  ///< It cannot announce yet, or has been told not to.
  std::set<std::uint32_t> gateways;  ///< The ids of those in its config. Empty if it does not tell.
  std::map<size_t, announce::Families> lacking;  ///< By neighbour: what a usable one does not hear of.
  std::set<size_t> up_to_date;  ///< The neighbours that are usable by a machine to which nothing is unknown.
  bool is_unmet = false;  ///< Its config has the `unknown` gateway, but the two have never had a session.

  [[nodiscard]] announce::Families lacking_on(size_t neighbour) const {
    const auto found = lacking.find(neighbour);
    return found == lacking.end() ? 0 : found->second;
  }
};

/// Takes SiteReport::unknown.
inline std::string describe_unknown(const std::string& unknown) {
  return (Endpoint::parse(unknown) ? "the service at " : "the gateway ") + unknown;
}

/// The drains and pins that a site has last been told of.
struct SiteOverrides {
  bool drained = false;
  std::map<std::string, ExportAction> pins;  ///< By neighbour.
  Stamps stamps;
  MachineNames drained_machines;
};

class Scheduler {
 public:
  /// `term` is the leader's, and stamps the operator's commands.
  Scheduler(std::shared_ptr<const Layout> layout, std::shared_ptr<const Atlas> atlas,
            const config::SteeringSettings& settings, State state, Instant now, std::uint64_t term = 0);

  void on_report(SiteIndex site, SiteReport report, Instant now);
  /// These count only in a long handover, since they lack the neighbours' counters.
  void on_standbys_loads(SiteIndex site, std::vector<LinkLoad> loads, Instant now);
  /// The site may still have been announcing at that time, though no report says so: it was heard in another
  /// way, or we are the ones cut off. Its last report then stands. This does not revive one that is down.
  void presume_alive(SiteIndex site, Instant at);

  /// Returns a situation if it is time to plan. It returns no other for that goal until adopt() has been
  /// called. Relief does not wait for shaping, whose proposal it makes stale.
  std::optional<Situation> tick(Instant now);
  /// Drops the proposal if an operator has changed anything since its situation was made, or if failures
  /// have left too few transits for it.
  void adopt(const Proposal& proposal, Instant now);

  // The operator's commands. Those with `force` throw InputError, unless it is set, if they would leave no
  // transit with an announcement.
  void set_mode(Mode mode);
  /// Without an action, unpins.
  void pin(const std::vector<LinkIndex>& links, std::optional<ExportAction> action, bool force, Instant now);
  void drain(const std::vector<SiteIndex>& sites, bool drained, bool force, Instant now);
  void drain_machine(SiteIndex site, const std::string& machine, bool drained);
  /// Adds the mode, pins and drains that come with the plan, and lifts none that were set here.
  void import(State imported, Instant now);
  void reshape();
  /// Has every site remember that the mode or the plan was set.
  void stamp_plan();
  /// Takes each drain or pin for which the site has heard a later command. Returns whether there was one.
  bool recall(SiteIndex site, const SiteOverrides& overrides, Instant now);

  [[nodiscard]] Situation situation(Goal goal, Instant now) const;
  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] const State& state() const { return state_; }
  [[nodiscard]] Mode mode() const { return state_.mode.value_or(default_mode_); }
  /// Goes up whenever the state has changed in a way that must be stored.
  [[nodiscard]] std::uint64_t revision() const { return revision_; }
  /// Whether sites have had time to report. Commands should wait for this.
  [[nodiscard]] bool is_informed() const { return !loads_.empty(); }
  [[nodiscard]] bool is_usable(LinkIndex link, Instant now) const;
  /// A running gateway or a service that the site's config lacks, or nothing.
  [[nodiscard]] const std::string& unknown_to(SiteIndex site) const { return heard_[site].report.unknown; }
  /// Such a site does not begin to announce while one that lacks none has a transit. One that announces
  /// already goes on, since all are such sites while a new config is being handed out.
  [[nodiscard]] bool is_held_back(SiteIndex site) const {
    return state_.held_back.contains(layout_->sites[site].name);
  }
  /// For the plan, for the drains of the site and its machines, and for its links in the layout.
  [[nodiscard]] Stamps stamps(SiteIndex site) const;
  /// Names each undrained site whose config lacks a running gateway or a service. Such a site cannot
  /// carry their connections.
  [[nodiscard]] std::vector<std::string> stale_sites(const std::vector<bool>& drained, Instant now) const;
  /// The last second's load, and the misses that it implies.
  [[nodiscard]] Forecast measured() const;

 private:
  struct Heard {
    SiteReport report;
    std::optional<Instant> at;
    Instant alive_at;
  };

  [[nodiscard]] bool is_alive(SiteIndex site, Instant now) const;
  /// Presumed alive for so long without a report that orders may not reach it either.
  [[nodiscard]] bool is_out_of_touch(SiteIndex site, Instant now) const;
  [[nodiscard]] announce::Families lacking_on(LinkIndex link) const;
  /// How many sites would surely announce that family to a transit under those orders.
  [[nodiscard]] size_t sure_transits(ExportActions orders, announce::Families family, Instant now) const;

  /// What neighbours hold: the orders, but for links that are down.
  [[nodiscard]] ExportActions announced(Instant now) const;
  /// Whether some site that is up to date has a transit, and one does in each family that `stale` offers.
  [[nodiscard]] bool can_do_without(SiteIndex stale, Instant now) const;
  void gather_evidence(Instant now);
  [[nodiscard]] bool wants_shaping(Instant now) const;
  [[nodiscard]] bool is_left_to_shaping(const LoadSample& sample) const;
  void find_common_gateways(Instant now);
  void watch_moved_flood(Instant now);
  void forget_shifted_load();
  void wear_on(Instant now);
  [[nodiscard]] std::optional<Goal> goal_due(Instant now) const;
  /// Fewer than `enough` sites announce some family to a transit, and the plan holds back others.
  [[nodiscard]] bool lacks_routes(Instant now, size_t enough = 2) const;
  /// No transit has a route in some family, and the plan holds one back.
  [[nodiscard]] bool is_black_hole(Instant now) const;
  void announce_every_transit(Instant now);
  [[nodiscard]] bool takes_needed_transit(const Proposal& proposal, Instant now) const;
  void restore_baseline(Instant now);
  /// Moves to a state that an operator asked for, and logs how the orders changed.
  void obey(State next, const std::string& cause, bool force, Instant now);
  void drop_searches();
  void log(Decision decision);

  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const Atlas> atlas_;
  Mode default_mode_;
  Duration settling_;
  std::uint64_t term_;
  State state_;
  std::uint64_t revision_ = 0;

  Instant started_;
  std::vector<Heard> heard_;  // By site.
  std::vector<Arrivals> arrivals_;
  Shortages shortages_;
  LoadSample arriving_;
  LoadLog loads_;  // As they would be without upstream filters.
  FilterPlanner filter_planner_;
  int full_for_ = 0;        // In ticks, as are the next two.
  int overloaded_for_ = 0;  // Full, and in need of relief.
  int jumped_for_ = 0;
  std::optional<double> usual_misses_;
  Instant rest_until_;
  Instant shortest_rest_until_;  // If the flood outgrows the last plan.
  double planned_for_bps_ = 0;
  std::uint64_t situations_made_ = 0;
  std::map<Goal, bool> searches_;  // Under way, and whether each is still of use.
};

}  // namespace seawall::steering
