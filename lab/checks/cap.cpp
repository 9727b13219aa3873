// Promise 3: no origin receives more than its cap, and under excess demand none receives much less.
#include <algorithm>
#include <cmath>

#include "lab/checks/checks.hpp"
#include "lab/checks/refusals.hpp"

namespace seawall::lab::checks {
namespace {

using history::Arrival;

constexpr size_t kUseWindowSeconds = 5;
/// The tail of an ordinary service time does not make an application slow.
constexpr double kMostSlowAnswers = 0.02;

void check_windows(const Run& run, int origin, Findings& findings) {
  const history::OriginSetup& setup = run.setup.origins[origin];
  const std::vector<Arrival>& arrivals = run.all<Arrival>();
  auto first = arrivals.begin();
  size_t count = 0;
  size_t windows = 0;
  Instant reported = kAlways;
  for (const Arrival& last : arrivals) {
    if (last.origin != origin) continue;
    ++windows;
    for (++count; first->origin != origin || last.at - first->at >= kCapWindow; ++first)
      count -= first->origin == origin ? 1 : 0;
    if (count <= setup.cap_rps || last.at - reported < kCapWindow) continue;
    reported = last.at;
    findings.add_violation(
        "over the cap", last.at,
        fmt::format("with request {}, {} had received {} in {:.1f} ms, and its cap is {} a second",
                    last.request, setup.name, count, to_milliseconds(last.at - first->at), setup.cap_rps),
        {*first, last});
  }
  findings.add_cases("sliding windows", windows);
}

/// What an origin takes is no demand on the others, even while it is not yet in order.
double room(const LiveCaps& caps, Instant from, Instant until) {
  double total = 0;
  for (size_t origin = 0; origin < caps.demand.received.size(); ++origin)
    total +=
        std::max<double>(caps.of(origin, from, until), caps.demand.received[origin].between(from, until));
  return total;
}

bool cap_was_owed(const Run& run, const LiveCaps& caps, Instant from, Instant until) {
  double slow = 0;
  for (size_t origin = 0; origin < run.setup.origins.size(); ++origin)
    slow += caps.of(origin, from, until) > 0 ? caps.demand.slow[origin].between(from, until) : 0;
  if (!run.health.ledger_majority.covers(from, until) ||
      slow > 1 + kMostSlowAnswers * caps.demand.arrived.between(from, until))
    return false;
  for (Instant at = from; at < until; at += 1s) {
    if (caps.total(at, at + 1s) == 0 || caps.demand.arrived.between(at, at + 1s) <= room(caps, at, at + 1s))
      return false;
  }
  return true;
}

/// Only whole origins are judged, since a frozen gateway keeps a share that cannot be seen from outside.
report::Figure check_use(const Run& run, const LiveCaps& caps, Findings& findings) {
  double all_received = 0;
  double all_allowed = 0;
  for (size_t second = 0; second + kUseWindowSeconds <= run.length_s; second += kUseWindowSeconds) {
    const Instant from = run.zero + std::chrono::seconds(second);
    const Instant until = from + std::chrono::seconds(kUseWindowSeconds);
    // The excess must have been there for as long as it may wait.
    if (!cap_was_owed(run, caps, from - kRefusalDeadline - kCapWindow, until)) continue;
    double received = 0;
    double allowed = 0;
    for (size_t origin = 0; origin < run.setup.origins.size(); ++origin) {
      const double cap = run.setup.origins[origin].cap_rps;
      if (std::round(caps.of(origin, from, until)) < cap) continue;
      received += caps.demand.received[origin].between(from, until);
      allowed += cap * kUseWindowSeconds;
    }
    findings.add_cases("5 s of excess demand");
    all_received += received;
    all_allowed += allowed;
    if (received >= kLeastUse * allowed) continue;
    findings.add_violation(
        "cap left unused", from,
        fmt::format(
            "in 5 s of excess demand the origins received {} requests, {:.1f}% of their live caps. {}",
            received, 100 * received / allowed, caps.describe(from, until)),
        {});
  }
  return all_allowed > 0 ? report::Figure(all_received / all_allowed) : std::nullopt;
}

}  // namespace

report::Promise check_cap(const Run& run, Counts& counts) {
  Findings findings(run);
  const LiveCaps caps(run);
  for (int origin = 0; origin < std::ssize(run.setup.origins); ++origin) check_windows(run, origin, findings);
  counts.refusals = check_refusals(run, caps, findings);
  counts.clients = {.banned = check_bans(run, findings)};
  if (run.is_first_part()) counts.refusals.cap_use = check_use(run, caps, findings);
  return findings.promise();
}

}  // namespace seawall::lab::checks
