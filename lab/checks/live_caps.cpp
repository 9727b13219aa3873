#include "lab/checks/live_caps.hpp"

#include <fmt/format.h>

namespace seawall::lab::checks {

LiveCaps::LiveCaps(const Run& run)
    : demand(run.all<history::Demand>(), run.setup.origins.size()),
      run_(run),
      frozen_(run.setup.origins.size()) {
  for (const auto& [fault, span] : run.health.outages) {
    if (fault->action != history::Action::slow || fault->target.kind != history::NodeKind::origin) continue;
    const int origin = fault->target.index;
    if (2 * demand.slow.at(origin).between(span.from, span.until) >
        demand.received[origin].between(span.from, span.until))
      frozen_[origin].add({span.from, span.until + Health::kRejoin});
  }
}

double LiveCaps::of(size_t origin, Instant from, Instant until) const {
  return frozen_[origin].touches(from, until) ? 0 : shares(origin, from, until);
}

double LiveCaps::shares(size_t origin, Instant from, Instant until) const {
  const history::OriginSetup& setup = run_.setup.origins[origin];
  double cap = 0;
  for (size_t gateway = 0; gateway < run_.health.gateways.size(); ++gateway) {
    if (std::cmp_equal(run_.health.origin_of_gateway[gateway], origin) &&
        run_.health.gateways[gateway].serving.covers(from, until))
      cap += setup.cap_rps / setup.gateways;
  }
  return cap;
}

double LiveCaps::total(Instant from, Instant until) const {
  double cap = 0;
  for (size_t origin = 0; origin < frozen_.size(); ++origin) cap += of(origin, from, until);
  return cap;
}

double LiveCaps::offered(Instant from, Instant until) const {
  double cap = 0;
  for (size_t origin = 0; origin < frozen_.size(); ++origin) cap += shares(origin, from, until);
  return cap;
}

bool LiveCaps::were_tight(Instant from, Instant until) const {
  return demand.peak(from, until) >= kNoRefusalBelow * total(from - kCapWindow, until);
}

std::string LiveCaps::describe(Instant from, Instant until) const {
  const auto by_second = [&](const Tally& tally) {
    std::vector<std::uint64_t> counts;
    for (Instant at = from; at < until; at += 1s) counts.push_back(tally.between(at, at + 1s));
    return fmt::to_string(fmt::join(counts, " "));
  };
  std::string text = fmt::format("Each second from {:.1f} s: received or refused {}", run_.seconds(from),
                                 by_second(demand.arrived));
  for (size_t origin = 0; origin < frozen_.size(); ++origin) {
    text += fmt::format("; {} got {} of a live cap of {}", run_.setup.origins[origin].name,
                        by_second(demand.received[origin]), of(origin, from, until));
  }
  return text;
}

}  // namespace seawall::lab::checks
