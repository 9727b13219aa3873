#include "steering/scheduler.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

constexpr Duration kOutOfTouchAfter = 8s;
constexpr Duration kLongestHoldDown = 1h;
constexpr Duration kWatchBeforeShaping = 10s;
constexpr Duration kWatchAfterSettling = 6s;
constexpr double kArrivalsBeforeShaping = 100;
constexpr Duration kRest = 12s;
constexpr Duration kShortestRest = 6s;
constexpr double kOutgrownAt = 1.3;  // Times the load that a plan was made for.
constexpr double kPenaltyOfChasing = 3.5;
constexpr int kLongestRampTicks = 8;
constexpr double kUrgentMisses = 0.03;  // Past this, the wait for a flood to stop growing is halved.
/// Times its capacity: the planner's mean guess at what a full link is offered, if no counters tell.
constexpr double kUsualClippedLoad = 1.6;
constexpr size_t kDecisionsKept = 20;

Figures by_name(const Forecast& forecast, const Layout& layout) {
  Figures figures{forecast.missed_share};
  for (size_t site = 0; site < layout.sites.size(); ++site) {
    figures.utilisation[layout.sites[site].name] = std::round(100 * forecast.utilisation[site]) / 100;
  }
  return figures;
}

Decision::Change by_name(const ActionChange& change, const Layout& layout) {
  return {layout.link_name(change.link), std::string(to_string(change.from)),
          std::string(to_string(change.to)), change.reason};
}

/// An old file must not bring back a site that is under repair, take out one that has returned since, or wake
/// a planner that was told to rest.
void take_overrides(State& state, State& imported, const Layout& layout, std::uint64_t term) {
  static_assert(Mode::automatic < Mode::advise && Mode::advise < Mode::frozen);
  state.mode = std::max(state.mode, imported.mode);
  const auto takes = [&](const std::string& site, const std::string& subject) {
    const Stamp written = stamp_of(imported.stamps[site], subject);
    const Stamp known = stamp_of(state.stamps[site], subject);
    if (is_superseded(written, known)) return false;
    // A command that this store had lost keeps its stamp, since a site that is away may hold a later one.
    if (written > known && written.term < term) {
      state.stamps[site][subject] = written;
    } else {
      state.stamp(site, subject, term);
    }
    return true;
  };
  for (size_t site = 0; site < layout.sites.size(); ++site) {
    const std::string& name = layout.sites[site].name;
    if (imported.drained[site] && !state.drained[site]) state.drained[site] = takes(name, kDrain);
    for (const LinkIndex link : layout.sites[site].links) {
      if (imported.pins[link] && !state.pins[link] && takes(name, layout.links[link].name))
        state.pins[link] = imported.pins[link];
    }
  }
  state.other_pins.insert(imported.other_pins.begin(), imported.other_pins.end());
  state.other_drains.insert(imported.other_drains.begin(), imported.other_drains.end());
}

void set_drained(State& state, const std::string& machine, bool drained) {
  state.drained_machines.erase(machine);
  if (drained) state.drained_machines.insert(machine);
}

}  // namespace

Scheduler::Scheduler(std::shared_ptr<const Layout> layout, std::shared_ptr<const Atlas> atlas,
                     const config::SteeringSettings& settings, State state, Instant now, std::uint64_t term)
    : layout_(std::move(layout)),
      atlas_(std::move(atlas)),
      default_mode_(settings.mode),
      settling_(from_seconds(settings.settle_s)),
      term_(term),
      state_(std::move(state)),
      started_(now),
      filter_planner_(*layout_, now),
      rest_until_(now) {
  for (const Layout::Site& site : layout_->sites) {
    heard_.push_back(
        {.report = {std::vector<LinkLoad>(site.links.size()), std::vector(site.links.size(), true)},
         .alive_at = now});
  }
}

void Scheduler::on_report(SiteIndex site, SiteReport report, Instant now) {
  arrivals_.insert(arrivals_.end(), report.arrivals.begin(), report.arrivals.end());
  const Layout::Site& known = layout_->sites[site];
  if (report.capacity_bps > 0 &&
      (report.capacity_bps != known.capacity_bps || report.capacity_pps != known.capacity_pps)) {
    auto resized = std::make_shared<Layout>(*layout_);  // A search may be reading the old one.
    resized->sites[site].capacity_bps = report.capacity_bps;
    resized->sites[site].capacity_pps = report.capacity_pps;
    layout_ = std::move(resized);
  }
  const bool could_wait = !report.unknown.empty() && report.is_silent;
  heard_[site] = {std::move(report), now, now};
  // Until all sites have had time to report, none is known to be the last resort.
  const bool is_early = now - started_ < kSilenceMeansDown;
  const std::string& name = layout_->sites[site].name;
  if (could_wait && (is_early || can_do_without(site, now))) {
    if (std::exchange(state_.held_back[name], unknown_to(site)) != unknown_to(site)) ++revision_;
  } else if (!is_early) {
    revision_ += state_.held_back.erase(name);
  }
}

void Scheduler::on_standbys_loads(SiteIndex site, std::vector<LinkLoad> loads, Instant now) {
  Heard& heard = heard_[site];
  if (!heard.at || now - *heard.at >= kSilenceMeansDown) heard.report.loads = std::move(loads);
}

bool Scheduler::can_do_without(SiteIndex stale, Instant now) const {
  ExportActions orders = state_.orders(*layout_);
  for (size_t link = 0; link < orders.size(); ++link) {
    const SiteIndex site = layout_->links[link].site;
    if (!unknown_to(site).empty() &&
        !heard_[site].report.up_to_date.contains(link - layout_->sites[site].links.front()))
      orders[link] = ExportAction::withdraw;
  }
  announce::Families missing = 0;
  for (const announce::Families family : announce::kFamilies)
    missing |= sure_transits(orders, family, now) == 0 ? family : 0;
  const std::vector<LinkIndex>& links = layout_->sites[stale].links;
  return missing != (announce::kIpv4 | announce::kIpv6) && std::ranges::none_of(links, [&](LinkIndex link) {
           return layout_->links[link].transit && heard_[stale].report.usable[link - links.front()] &&
                  (missing & ~lacking_on(link)) != 0;
         });
}

void Scheduler::presume_alive(SiteIndex site, Instant at) {
  if (is_alive(site, at)) heard_[site].alive_at = std::max(heard_[site].alive_at, at);
}

std::optional<Situation> Scheduler::tick(Instant now) {
  const bool all_heard = std::ranges::all_of(heard_, [](const Heard& heard) { return heard.at.has_value(); });
  if (!all_heard && now - started_ < kSilenceMeansDown) return std::nullopt;
  gather_evidence(now);
  find_common_gateways(now);
  if (mode() != Mode::automatic && is_black_hole(now)) announce_every_transit(now);
  if (searches_.contains(Goal::relieve) || mode() == Mode::frozen) return std::nullopt;
  // Silence is not calm, and a baseline is for all sites.
  const bool in_touch = std::ranges::none_of(std::views::iota(size_t{0}, heard_.size()),
                                             [&](SiteIndex site) { return is_out_of_touch(site, now); });
  if (mode() == Mode::automatic && in_touch) restore_baseline(now);
  const std::optional<Goal> goal = goal_due(now);
  if (!goal || (goal == Goal::shape && !in_touch) || searches_.contains(*goal)) return std::nullopt;
  drop_searches();
  searches_[*goal] = true;
  planned_for_bps_ = loads_.newest().total_bits_per_s();
  ++situations_made_;
  return situation(*goal, now);
}

void Scheduler::gather_evidence(Instant now) {
  if (const ExportActions actions = announced(now); actions != state_.history.newest().actions) {
    if (std::ranges::count(actions, ExportAction::withdraw) <
        std::ranges::count(state_.history.newest().actions, ExportAction::withdraw))
      forget_shifted_load();
    state_.history.record(actions, now);
    ++revision_;
  }
  if (std::ranges::any_of(layout_->links, &Layout::Link::filter_rules))
    state_.upstream.clients.record(arrivals_);
  state_.clients.record(std::exchange(arrivals_, {}), state_.history, now, settling_, overloaded_for_ > 0);

  LoadSample sample{now};
  for (size_t site = 0; site < heard_.size(); ++site) {
    for (const LinkLoad& load : heard_[site].report.loads)
      sample.links.push_back(is_alive(site, now) ? load : LinkLoad{});
  }
  sample.clean_capacities_bps = shortages_.record(sample, *layout_);
  full_for_ = sample.overloads(*layout_) ? full_for_ + 1 : 0;
  overloaded_for_ = full_for_ > 0 && !is_left_to_shaping(sample) ? overloaded_for_ + 1 : 0;
  if (overloaded_for_ > 0) state_.overloaded_at = now;
  arriving_ = std::move(sample);
  // A flood that a policer holds back is not over.
  if (state_.upstream.holds_back(arriving_)) state_.overloaded_at = now;
  const bool under_attack = state_.overloaded_at && now - *state_.overloaded_at < state_.hold_down;
  if (filter_planner_.tick(state_.upstream, *layout_, arriving_, under_attack && mode() == Mode::automatic))
    ++revision_;
  loads_.record(filter_planner_.unfiltered(state_.upstream, arriving_));
  if (overloaded_for_ > 0) wear_on(now);
  watch_moved_flood(now);

  for (Decision& decision : state_.decisions) {
    if (decision.cause != "relieve" || decision.advice || decision.outcome ||
        now - decision.at < settling_ + 3s)
      continue;
    decision.outcome = by_name(measured(), *layout_);
    ++revision_;
  }
}

bool Scheduler::wants_shaping(Instant now) const {
  const bool calm = !state_.overloaded_at || now - *state_.overloaded_at > state_.hold_down;
  return state_.shaping_tries_left > 0 && calm && state_.plan == state_.baseline;
}

/// Links that clients alone fill show a bad baseline, which relief would keep from ever being shaped. So
/// shaping gets two rounds first. It knows nothing of sites' CPU.
bool Scheduler::is_left_to_shaping(const LoadSample& sample) const {
  constexpr double kMostJunk = 0.1;
  return wants_shaping(sample.at) && full_for_ * 1s <= 2 * (settling_ + kWatchAfterSettling) &&
         sample.dropped_bits_per_s() < kMostJunk * sample.total_bits_per_s() &&
         sample.clean_capacities_bps.empty();
}

void Scheduler::find_common_gateways(Instant now) {
  std::optional<std::set<std::uint32_t>> common;
  for (size_t site = 0; site < heard_.size(); ++site) {
    if (state_.drained[site] || is_held_back(site) || !is_alive(site, now)) continue;
    const std::set<std::uint32_t>& known =
        heard_[site].at ? heard_[site].report.gateways : state_.common_gateways;
    if (known.empty()) continue;
    if (!common) common = known;
    std::erase_if(*common, [&](std::uint32_t gateway) { return !known.contains(gateway); });
  }
  if (common && std::exchange(state_.common_gateways, *common) != *common) ++revision_;
}

/// A flood that the plan has moved overloads nothing, but that is no calm: a link that came back into it
/// could not afford to withdraw again. Only junk counts, since clients' own load comes and goes.
void Scheduler::watch_moved_flood(Instant now) {
  constexpr double kOverAt = 0.1;                   // Of the most that the flood has added to the load.
  constexpr double kTicksToBecomeUsual = 6 * 3600;  // The usual junk may have grown meanwhile.
  constexpr double kHarmless = 0.05;                // Of the narrowest link.
  if (state_.plan == state_.baseline) state_.flood.reset();
  if (!state_.flood) return;
  const double bps = loads_.newest().dropped_bits_per_s();
  auto& [before_bps, peak_bps] = *state_.flood;
  before_bps = std::lerp(before_bps, bps, 1 / kTicksToBecomeUsual);
  peak_bps = std::max(peak_bps, bps);
  const double narrowest_bps =
      std::ranges::min(layout_->links | std::views::transform(&Layout::Link::capacity_bps));
  if (bps - before_bps > std::max(kOverAt * (peak_bps - before_bps), kHarmless * narrowest_bps))
    state_.overloaded_at = now;
}

/// Called when links return. An overload that added nothing to the mesh's junk came of their absence, and
/// there is no flood whose end to wait for.
void Scheduler::forget_shifted_load() {
  constexpr double kUsualSwing = 1.1;
  if (state_.flood && state_.flood->peak_bps < kUsualSwing * state_.flood->before_bps) state_.flood.reset();
}

/// The longer a flood lasts, the less there is left to try, and a change that still looks good is more likely
/// an error of the map. So the change penalty doubles every four minutes, until misses jump by no doing of
/// ours.
void Scheduler::wear_on(Instant now) {
  constexpr double kMostChangePenalty = 10 / kLeastGain;
  constexpr int kJumpTicks = 3;
  if (mode() == Mode::automatic)
    state_.change_penalty = std::min(kMostChangePenalty, state_.change_penalty * std::exp2(1.0 / 240));
  // A plan against where a moving flood is now would only chase it.
  if (loads_.is_moving()) state_.change_penalty = std::max(state_.change_penalty, kPenaltyOfChasing);
  const double misses = measured().missed_share;
  const bool settled = now - state_.history.newest().began > settling_;
  jumped_for_ = settled && usual_misses_ && misses > 1.5 * *usual_misses_ + 0.01 ? jumped_for_ + 1 : 0;
  if (jumped_for_ == kJumpTicks) {
    if (!loads_.is_moving()) state_.change_penalty = 1;
    usual_misses_ = misses;
  } else if (jumped_for_ == 0) {
    const double usual = usual_misses_.value_or(misses);
    usual_misses_ = std::lerp(usual, misses, misses > usual || !settled ? 0.3 : 0.02);
  }
}

std::optional<Goal> Scheduler::goal_due(Instant now) const {
  if (is_black_hole(now)) return Goal::relieve;
  // Neighbours' counters come late, so a flood that fills links can seem to have stopped growing.
  const bool outgrown = loads_.newest().total_bits_per_s() > kOutgrownAt * planned_for_bps_;
  if (now < rest_until_ && (!outgrown || now < shortest_rest_until_)) return std::nullopt;
  if (lacks_routes(now)) return Goal::relieve;
  if (overloaded_for_ > 0) {
    const double misses = measured().missed_share;
    const int longest_ramp = misses > kUrgentMisses ? kLongestRampTicks / 2 : kLongestRampTicks;
    const bool steady = overloaded_for_ >= 2 && (!loads_.ramping() || overloaded_for_ >= longest_ramp);
    const bool could_gain = state_.change_penalty < 4 || misses > state_.change_penalty * kLeastGain;
    return steady && could_gain ? std::optional(Goal::relieve) : std::nullopt;
  }
  // The first round has nothing of its own to wait for. Later ones learn from how the last has settled.
  const Duration wait =
      state_.shaping_tries_left == kShapingTries ? kWatchBeforeShaping : settling_ + kWatchAfterSettling;
  const bool informed = state_.clients.total_activity() >= kArrivalsBeforeShaping &&
                        now - state_.history.newest().began >= wait;
  if (wants_shaping(now) && informed) return Goal::shape;
  return std::nullopt;
}

bool Scheduler::lacks_routes(Instant now, size_t enough) const {
  const ExportActions orders = state_.orders(*layout_);
  ExportActions most = orders;
  for (size_t link = 0; link < most.size(); ++link) {
    if (!state_.pins[link] && !state_.drained[layout_->links[link].site]) most[link] = ExportAction::announce;
  }
  return std::ranges::any_of(announce::kFamilies, [&](announce::Families family) {
    return sure_transits(orders, family, now) < std::min(enough, sure_transits(most, family, now));
  });
}

bool Scheduler::is_black_hole(Instant now) const {
  return lacks_routes(now, 1);
}

/// For a planner that may not act, and so cannot choose among them. Pins and drains still hold.
void Scheduler::announce_every_transit(Instant now) {
  State next = state_;
  for (size_t link = 0; link < next.plan.size(); ++link) {
    const Layout::Link& about = layout_->links[link];
    const bool is_free = !next.pins[link] && !next.drained[about.site] && !is_out_of_touch(about.site, now);
    if (about.transit && is_free && is_usable(link, now)) next.plan[link] = ExportAction::announce;
  }
  obey(std::move(next), "rescue", true, now);
}

/// Sites may have failed while the plan was being made.
bool Scheduler::takes_needed_transit(const Proposal& proposal, Instant now) const {
  const ExportActions before = state_.orders(*layout_);
  ExportActions orders = before;
  for (const ActionChange& change : proposal.changes) orders[change.link] = change.to;
  return std::ranges::any_of(announce::kFamilies, [&](announce::Families family) {
    return sure_transits(orders, family, now) < std::min<size_t>(2, sure_transits(before, family, now));
  });
}

void Scheduler::adopt(const Proposal& proposal, Instant now) {
  const auto search = searches_.extract(proposal.goal);
  if (search.empty() || !search.mapped() || takes_needed_transit(proposal, now)) return;
  const bool shaping = proposal.goal == Goal::shape;
  const bool advice = mode() == Mode::advise;
  if (!shaping) rest_until_ = now + kRest;
  if (advice) rest_until_ = now + settling_;
  shortest_rest_until_ = proposal.changes.empty() ? now : advice ? rest_until_ : now + kShortestRest;
  if (shaping && !advice) {
    state_.shaping_tries_left = std::max(0, state_.shaping_tries_left - (proposal.changes.empty() ? 1 : 2));
    ++revision_;
  }
  if (proposal.changes.empty()) return;

  Decision decision{now, shaping ? "shape" : "relieve", advice};
  decision.without_changes = by_name(proposal.without_changes, *layout_);
  decision.forecast = by_name(proposal.with_changes, *layout_);
  for (const ActionChange& change : proposal.changes) decision.changes.push_back(by_name(change, *layout_));
  log(std::move(decision));
  if (advice) return;

  for (const ActionChange& change : proposal.changes) state_.plan[change.link] = change.to;
  state_.history.record(announced(now), now);
  if (shaping) {
    state_.baseline = state_.plan;
    return;
  }
  if (!state_.flood && overloaded_for_ > 0)
    state_.flood = FloodSize{loads_.quiet_dropped_bits_per_s(), loads_.newest().dropped_bits_per_s()};
  state_.overloaded_at = now;
  if (const auto restored_at = std::exchange(state_.restored_at, std::nullopt)) {
    const bool relapse = now - *restored_at < kLongestHoldDown;
    state_.hold_down = relapse ? std::min(2 * state_.hold_down, kLongestHoldDown) : kShortestHoldDown;
  }
}

/// All at once, because half a baseline may be worse than none, and so only when no link would be damped.
void Scheduler::restore_baseline(Instant now) {
  if (state_.overloaded_at && now - *state_.overloaded_at < state_.hold_down) return;
  state_.change_penalty = 1;
  if (state_.plan == state_.baseline) return;
  for (size_t link = 0; link < state_.plan.size(); ++link) {
    const FlapPenalty& penalty = state_.history.penalties[link];
    const double added = penalty.of_change(state_.plan[link], state_.baseline[link]).cisco;
    const bool leaves_half =
        added == 0 || 2 * penalty.at(now).cisco + added <= FlapPenalty::kSuppressAbove.cisco;
    if (!leaves_half || !penalty.affords(state_.plan[link], state_.baseline[link], now)) return;
  }
  const ExportActions kept = std::exchange(state_.plan, state_.baseline);
  const bool would_lack_routes = lacks_routes(now);
  state_.plan = kept;
  if (would_lack_routes) return;
  State next = state_;
  next.plan = next.baseline;
  next.restored_at = now;
  obey(std::move(next), "restore", true, now);
}

void Scheduler::set_mode(Mode mode) {
  state_.mode = mode;
  drop_searches();
  rest_until_ = started_;
  ++revision_;
}

void Scheduler::pin(const std::vector<LinkIndex>& links, std::optional<ExportAction> action, bool force,
                    Instant now) {
  State next = state_;
  for (const LinkIndex link : links) {
    next.pins[link] = action;
    // Even if nothing changes here: the site may know of a command that this store has lost.
    next.stamp(layout_->sites[layout_->links[link].site].name, layout_->links[link].name, term_);
  }
  obey(std::move(next), action ? "pin" : "unpin", force, now);
}

void Scheduler::drain(const std::vector<SiteIndex>& sites, bool drained, bool force, Instant now) {
  State next = state_;
  for (const SiteIndex site : sites) {
    next.stamp(layout_->sites[site].name, kDrain, term_);
    next.drained[site] = drained;
  }
  std::vector<bool> silent = next.drained;
  for (size_t site = 0; site < silent.size(); ++site) silent[site] = silent[site] || is_held_back(site);
  if (const auto stale = stale_sites(silent, now); drained && !force && !stale.empty())
    throw InputError("moved connections could hang: the mesh lacks {}", fmt::join(stale, ", and "));
  obey(std::move(next), drained ? "drain" : "undrain", force, now);
  if (!drained) forget_shifted_load();
}

void Scheduler::drain_machine(SiteIndex site, const std::string& machine, bool drained) {
  state_.stamp(layout_->sites[site].name, drain_of(machine), term_);
  set_drained(state_, machine, drained);
  ++revision_;
}

void Scheduler::import(State imported, Instant now) {
  if (layout_->sites_with_transit(imported.plan) == 0 ||
      layout_->sites_with_transit(imported.baseline) == 0) {
    throw InputError("the plan announces to no transit, so most of the internet would have no route");
  }
  State next = state_;
  next.plan = imported.plan;
  next.baseline = imported.baseline;
  next.shaping_tries_left = imported.shaping_tries_left;
  take_overrides(next, imported, *layout_, term_);
  if (imported.plan != imported.baseline) next.overloaded_at = now;
  if (imported.clients.total_activity() > state_.clients.total_activity()) {
    // What was learnt elsewhere goes before what is announced here now. Our own flaps are the ones that
    // count.
    next.clients = std::move(imported.clients);
    next.upstream.clients = std::move(imported.upstream.clients);
    next.history = std::move(imported.history);
    next.history.record(state_.history.newest().actions, now - 3s);
    next.history.penalties = state_.history.penalties;
    next.history.sent = state_.history.sent;
  }
  obey(std::move(next), "import", false, now);
}

void Scheduler::reshape() {
  state_.shaping_tries_left = kShapingTries;
  ++revision_;
}

void Scheduler::stamp_plan() {
  for (const Layout::Site& site : layout_->sites) state_.stamp(site.name, kPlan, term_);
}

bool Scheduler::recall(SiteIndex site, const SiteOverrides& overrides, Instant now) {
  const Stamps ours = stamps(site);
  std::optional<State> next;
  const auto takes = [&](const std::string& subject) {
    const Stamp theirs = stamp_of(overrides.stamps, subject);
    if (theirs <= stamp_of(ours, subject)) return false;
    if (!next) next = state_;
    next->stamps[layout_->sites[site].name][subject] = theirs;
    return true;
  };
  takes(kPlan);
  if (takes(kDrain)) next->drained[site] = overrides.drained;
  for (const LinkIndex link : layout_->sites[site].links) {
    if (!takes(layout_->links[link].name)) continue;
    const auto pin = overrides.pins.find(layout_->links[link].name);
    next->pins[link] = pin == overrides.pins.end() ? std::nullopt : std::optional(pin->second);
  }
  for (const auto& [subject, stamp] : overrides.stamps) {
    if (!subject.starts_with(kMachineMark) || !takes(subject)) continue;
    const std::string machine = subject.substr(1);
    set_drained(*next, machine, overrides.drained_machines.contains(machine));
  }
  if (!next) return false;
  obey(std::move(*next), "import", true, now);
  return true;
}

Stamps Scheduler::stamps(SiteIndex site) const {
  const auto found = state_.stamps.find(layout_->sites[site].name);
  Stamps stamps = found == state_.stamps.end() ? Stamps() : found->second;
  std::erase_if(stamps, [&](const auto& entry) {
    return entry.first != kDrain && entry.first != kPlan && !entry.first.starts_with(kMachineMark) &&
           std::ranges::none_of(layout_->sites[site].links,
                                [&](LinkIndex link) { return layout_->links[link].name == entry.first; });
  });
  return stamps;
}

void Scheduler::obey(State next, const std::string& cause, bool force, Instant now) {
  const ExportActions before = state_.orders(*layout_);
  const ExportActions after = next.orders(*layout_);
  ExportActions heard = after;
  Decision decision{now, cause};
  for (size_t link = 0; link < after.size(); ++link) {
    if (!is_usable(link, now)) heard[link] = ExportAction::withdraw;
    if (before[link] != after[link])
      decision.changes.push_back(
          by_name({static_cast<LinkIndex>(link), before[link], after[link], cause}, *layout_));
  }
  const auto has_transit = [&](const ExportActions& orders) {
    announce::Families families = 0;
    for (const announce::Families family : announce::kFamilies)
      families |= sure_transits(orders, family, now) > 0 ? family : 0;
    return families;
  };
  const announce::Families had = has_transit(before);
  const announce::Families left = has_transit(after);
  // While none is sure, any may be the last. An import needs only one in its orders, since sites may start
  // after it.
  const size_t ordered = layout_->sites_with_transit(after);
  const bool takes_one =
      had != 0 || (ordered < layout_->sites_with_transit(before) && (cause != "import" || ordered == 0));
  if (!force && left == 0 && takes_one) {
    throw InputError(
        "no transit would be left with an announcement, so most of the internet would have no route");
  }
  if (!force && (had & ~left) != 0) {
    throw InputError("no transit would be left with our {} prefixes, since the others do not take them",
                     (had & ~left) == announce::kIpv4 ? "IPv4" : "IPv6");
  }
  state_ = std::move(next);
  if (is_informed()) state_.history.record(heard, now);
  drop_searches();
  ++revision_;
  if (!decision.changes.empty()) log(std::move(decision));
}

void Scheduler::drop_searches() {
  for (auto& [goal, is_of_use] : searches_) is_of_use = false;
}

void Scheduler::log(Decision decision) {
  if (!state_.decisions.empty() && state_.decisions.back().advice) state_.decisions.pop_back();
  state_.decisions.push_back(std::move(decision));
  if (state_.decisions.size() > kDecisionsKept) state_.decisions.pop_front();
  ++revision_;
}

bool Scheduler::is_usable(LinkIndex link, Instant now) const {
  const SiteIndex site = layout_->links[link].site;
  const SiteReport& report = heard_[site].report;
  const size_t neighbour = link - layout_->sites[site].links.front();
  return is_alive(site, now) && report.usable[neighbour] &&
         (!is_held_back(site) || report.up_to_date.contains(neighbour));
}

std::vector<std::string> Scheduler::stale_sites(const std::vector<bool>& drained, Instant now) const {
  std::vector<std::string> stale;
  for (size_t site = 0; site < heard_.size(); ++site) {
    const std::string& unknown = unknown_to(site);
    if (unknown.empty() || drained[site] || !is_alive(site, now)) continue;
    const std::string& name = layout_->sites[site].name;
    stale.push_back(
        heard_[site].report.is_unmet
            ? fmt::format("a session between {} and the gateway {}, which may need the new mesh.toml", name,
                          unknown)
            : fmt::format("the new mesh.toml at {}, which does not know {}", name,
                          describe_unknown(unknown)));
  }
  return stale;
}

bool Scheduler::is_alive(SiteIndex site, Instant now) const {
  return now - heard_[site].alive_at < kSilenceMeansDown;
}

bool Scheduler::is_out_of_touch(SiteIndex site, Instant now) const {
  return is_alive(site, now) && (!heard_[site].at || now - *heard_[site].at >= kOutOfTouchAfter);
}

announce::Families Scheduler::lacking_on(LinkIndex link) const {
  const SiteIndex site = layout_->links[link].site;
  return heard_[site].report.lacking_on(link - layout_->sites[site].links.front());
}

size_t Scheduler::sure_transits(ExportActions orders, announce::Families family, Instant now) const {
  for (size_t link = 0; link < orders.size(); ++link) {
    if (!is_usable(link, now) || is_out_of_touch(layout_->links[link].site, now) ||
        (lacking_on(link) & family) != 0)
      orders[link] = ExportAction::withdraw;
  }
  return layout_->sites_with_transit(orders);
}

ExportActions Scheduler::announced(Instant now) const {
  ExportActions actions = state_.orders(*layout_);
  for (size_t link = 0; link < actions.size(); ++link) {
    if (!is_usable(link, now)) actions[link] = ExportAction::withdraw;
  }
  return actions;
}

Situation Scheduler::situation(Goal goal, Instant now) const {
  Situation situation{layout_,        atlas_, now,  settling_,     state_.history,
                      state_.clients, loads_, goal, announced(now)};
  for (size_t link = 0; link < layout_->links.size(); ++link) {
    const SiteIndex site = layout_->links[link].site;
    situation.fixed.push_back(state_.pins[link] || state_.drained[site] || !is_usable(link, now) ||
                              is_out_of_touch(site, now));
    situation.lacking.push_back(lacking_on(link));
  }
  if (goal == Goal::shape) {
    // Later rounds are for mending what the first got wrong, not for starting again.
    situation.change_penalty += 0.25 * (kShapingTries - state_.shaping_tries_left);
  } else if (!lacks_routes(now)) {
    situation.change_penalty = state_.change_penalty;
  }
  if (goal == Goal::relieve && is_informed())
    situation.reliefs = filter_planner_.reliefs(state_.upstream, arriving_);
  situation.seed = situations_made_;
  return situation;
}

Forecast Scheduler::measured() const {
  Forecast now{0, std::vector<double>(layout_->sites.size())};
  if (loads_.empty()) return now;
  for (size_t site = 0; site < layout_->sites.size(); ++site)
    now.utilisation[site] = arriving_.utilisation(*layout_, site);
  const double total_activity = state_.clients.total_activity();
  const ExportActions& actions = state_.history.newest().actions;
  const bool has_transit = layout_->sites_with_transit(actions) > 0;
  const auto missed_on = [&](LinkIndex link) -> double {
    if (!has_transit && actions[link] == ExportAction::withdraw) return 1;
    return missed_share_at(std::max(1 / arriving_.passed_share(*layout_, link),
                                    arriving_.links[link].clipped ? kUsualClippedLoad : 1));
  };
  for (const auto& [source, network] : state_.clients.networks) {
    if (!network.sightings.empty() && total_activity > 0)
      now.missed_share += network.activity / total_activity * missed_on(network.sightings.back().link);
  }
  // Clients that send one request a connection teach us nothing, and may be behind any link.
  const auto open =
      static_cast<double>(std::ssize(actions) - std::ranges::count(actions, ExportAction::withdraw));
  for (size_t link = 0; total_activity <= 0 && link < actions.size(); ++link) {
    if (actions[link] != ExportAction::withdraw) now.missed_share += missed_on(link) / open;
  }
  return now;
}

}  // namespace seawall::steering
