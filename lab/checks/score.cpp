// The on-time share, and the figures that stand beside it so that it cannot be gamed.
#include "lab/report/score.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {
namespace {

constexpr double kOnTimeMs = 1000;
constexpr double kPoorNetwork = 0.9;

struct Outcome {
  const RequestStory* story = nullptr;
  size_t second = 0;
  std::optional<double> wait_ms;

  [[nodiscard]] bool on_time() const { return wait_ms && *wait_ms <= kOnTimeMs; }
  [[nodiscard]] bool was_on_new_connection() const {
    return story->attempts.empty() || story->attempts.front()->new_connection;
  }
};

std::optional<report::Trouble> find_trouble(const Run& run) {
  std::optional<report::Trouble> trouble;
  const auto include = [&](Instant from, Instant until) {
    if (from > run.end) return;
    if (!trouble) trouble = {run.seconds(from), run.seconds(until)};
    trouble = {std::min(trouble->from_s, run.seconds(from)), std::max(trouble->until_s, run.seconds(until))};
  };
  for (const history::SiteLoad& load : run.all<history::SiteLoad>()) {
    // Samples are about a second long, so their middle names the second that the flood began or ended in.
    if (load.flood_offered > 0) include(load.at - load.span / 2, load.at - load.span / 2);
  }
  for (const history::Fault& fault : run.all<history::Fault>()) include(fault.at, fault.at);
  for (const history::BotActivity& bots : run.all<history::BotActivity>()) {
    if (bots.connections > 0) include(bots.first, bots.at);
  }
  return trouble;
}

template <class Belongs>
report::Group score_group(const std::vector<Outcome>& outcomes, const Belongs& belongs) {
  report::Group group;
  double on_time = 0;
  std::vector<double> waits_ms;
  for (const Outcome& outcome : outcomes) {
    if (!belongs(outcome)) continue;
    ++group.requests;
    on_time += outcome.on_time() ? 1 : 0;
    if (outcome.wait_ms) waits_ms.push_back(*outcome.wait_ms);
  }
  if (group.requests == 0) return group;
  group.on_time = on_time / group.requests;
  group.answered = static_cast<double>(waits_ms.size()) / group.requests;
  group.wait_ms = {percentile(waits_ms, 0.5), percentile(waits_ms, 0.99), percentile(waits_ms, 0.999)};
  return group;
}

/// Beyond what the same request would have taken on an open connection straight to the nearest origin.
std::optional<report::Waits> added_waits(const std::vector<Outcome>& outcomes) {
  std::vector<double> added_ms;
  for (const Outcome& outcome : outcomes) {
    if (!outcome.wait_ms || outcome.was_on_new_connection() || outcome.story->receipts.empty()) continue;
    const Duration direct = outcome.story->request->direct + outcome.story->receipts.front()->service;
    added_ms.push_back(*outcome.wait_ms - to_milliseconds(direct));
  }
  if (added_ms.empty()) return std::nullopt;
  return report::Waits{percentile(added_ms, 0.5), percentile(added_ms, 0.99), percentile(added_ms, 0.999)};
}

report::Figure share_of_poor_networks(const std::vector<Outcome>& outcomes) {
  std::map<int, report::Second> networks;
  for (const Outcome& outcome : outcomes) {
    report::Second& network = networks[outcome.story->request->network];
    ++network.due;
    network.on_time += outcome.on_time() ? 1 : 0;
  }
  if (networks.empty()) return std::nullopt;
  const double poor = std::ranges::count_if(
      networks, [](const auto& entry) { return entry.second.on_time < kPoorNetwork * entry.second.due; });
  return poor / networks.size();
}

}  // namespace

double percentile(std::vector<double>& values, double share) {
  if (values.empty()) return 0;
  const auto place = values.begin() + std::max<std::ptrdiff_t>(std::ceil(share * values.size()) - 1, 0);
  std::ranges::nth_element(values, place);
  return *place;
}

void add_score(const Run& run, report::Report& report) {
  std::vector<Outcome> outcomes;
  std::vector<report::Second> seconds(run.length_s);
  std::vector<std::vector<double>> waits_ms(run.length_s);
  for (const RequestStory& story : run.requests) {
    const std::optional<size_t> second = run.second_of(story.request->at);
    if (story.request->purpose != history::Purpose::scheduled || !second) continue;
    Outcome& outcome = outcomes.emplace_back(Outcome{&story, *second});
    if (const history::Attempt* answer = story.right_answer()) {
      outcome.wait_ms = waits_ms[*second].emplace_back(to_milliseconds(answer->at - story.request->at));
    }
    ++seconds[*second].due;
    seconds[*second].on_time += outcome.on_time() ? 1 : 0;
  }
  report::set_score(report, seconds, find_trouble(run));
  for (std::vector<double>& waits : waits_ms)
    report.timeline.wait_ms_p99.push_back(waits.empty() ? NAN : percentile(waits, 0.99));

  std::erase_if(outcomes, [&](const Outcome& outcome) {
    return outcome.second < report.scored_from_s || outcome.second >= report.scored_until_s;
  });
  const report::Group everyone = score_group(outcomes, [](const Outcome&) { return true; });
  report.requests = everyone.requests;
  report.answered = everyone.answered;
  report.wait_ms = everyone.wait_ms;
  report.added_wait_ms = added_waits(outcomes);
  report.new_connections =
      score_group(outcomes, [](const Outcome& outcome) { return outcome.was_on_new_connection(); });
  report.established_connections =
      score_group(outcomes, [](const Outcome& outcome) { return !outcome.was_on_new_connection(); });
  report.without_timestamps =
      score_group(outcomes, [](const Outcome& outcome) { return !outcome.story->request->timestamps; });
  report.small_mtu =
      score_group(outcomes, [](const Outcome& outcome) { return outcome.story->request->small_mtu; });
  report.networks_under_90 = share_of_poor_networks(outcomes);
}

}  // namespace seawall::lab::checks
