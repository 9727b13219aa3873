// The on-time share, and the figures that stand beside it so that it cannot be gamed.
#include "lab/report/score.hpp"

#include <algorithm>
#include <cmath>

#include "lab/checks/checks.hpp"

namespace seawall::lab::checks {
namespace {

constexpr double kOnTimeMs = 1000;
constexpr double kPoorNetwork = 0.9;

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

void add_request(report::Second& requests, std::optional<double> wait_ms) {
  ++requests.due;
  requests.on_time += wait_ms && *wait_ms <= kOnTimeMs ? 1 : 0;
}

void add_request(GroupCounts& group, std::optional<double> wait_ms) {
  add_request(group.requests, wait_ms);
  if (wait_ms) group.waits.add(*wait_ms);
}

void count_groups(const RequestStory& story, std::optional<double> wait_ms, Counts& counts) {
  const history::Request& request = *story.request;
  const bool new_connection = story.attempts.empty() || story.attempts.front()->new_connection;
  add_request(new_connection ? counts.new_connections : counts.established_connections, wait_ms);
  if (!request.timestamps) add_request(counts.without_timestamps, wait_ms);
  if (request.small_mtu) add_request(counts.small_mtu, wait_ms);
  if (request.merchant) add_request(counts.merchants, wait_ms);
  if (request.network >= std::ssize(counts.networks)) counts.networks.resize(request.network + 1);
  add_request(counts.networks.at(request.network), wait_ms);
  // Beyond what the same request would have taken on an open connection straight to the nearest origin.
  if (wait_ms && !new_connection)
    counts.added_waits.add(*wait_ms - to_milliseconds(request.direct + story.receipts.front()->service));
}

report::Group score_of(const GroupCounts& counts) {
  const double due = counts.requests.due;
  if (due == 0) return {};
  return {static_cast<std::uint64_t>(due), counts.requests.on_time / due, counts.waits.count() / due,
          counts.waits.waits()};
}

report::Figure share_of_poor_networks(const std::vector<report::Second>& networks) {
  const double all =
      std::ranges::count_if(networks, [](const report::Second& network) { return network.due > 0; });
  const double poor = std::ranges::count_if(
      networks, [](const report::Second& network) { return network.on_time < kPoorNetwork * network.due; });
  return all > 0 ? report::Figure(poor / all) : std::nullopt;
}

}  // namespace

void count_score(const Run& run, Summary& summary) {
  summary.trouble = find_trouble(run);
  const report::Trouble scored = report::scored_window(run.length_s, summary.trouble);
  summary.counts.seconds.resize(run.length_s);
  summary.counts.lost_outcomes.resize(run.length_s);
  for (const RequestStory& story : run.requests) {
    const std::optional<size_t> second = run.second_of(story.request->at);
    if (story.request->purpose != history::Purpose::scheduled || !second) continue;
    std::optional<double> wait_ms;
    if (const history::Attempt* answer = story.right_answer())
      wait_ms = to_milliseconds(answer->at - story.request->at);
    add_request(summary.counts.seconds[*second], wait_ms);
    if (!wait_ms && std::ranges::count(story.attempts, "key_outcome_lost", &history::Attempt::reason) > 0)
      ++summary.counts.lost_outcomes[*second];
    if (*second < scored.from_s || *second >= scored.until_s) continue;
    add_request(summary.counts.everyone, wait_ms);
    count_groups(story, wait_ms, summary.counts);
  }
}

void add_score(const Summary& sum, report::Report& report) {
  const Counts& counts = sum.counts;
  std::vector<report::Second> seconds;
  for (const GroupCounts& second : counts.seconds) {
    seconds.push_back(second.requests);
    report.timeline.wait_ms_p99.push_back(second.waits.percentile(0.99));
  }
  report::set_score(report, seconds, sum.trouble);

  const report::Group everyone = score_of(counts.everyone);
  report.requests = everyone.requests;
  report.answered = everyone.answered;
  report.wait_ms = everyone.wait_ms;
  report.added_wait_ms = counts.added_waits.waits();
  report.new_connections = score_of(counts.new_connections);
  report.established_connections = score_of(counts.established_connections);
  report.without_timestamps = score_of(counts.without_timestamps);
  report.small_mtu = score_of(counts.small_mtu);
  if (counts.merchants.requests.due > 0) report.merchants = score_of(counts.merchants);
  report.networks_under_90 = share_of_poor_networks(counts.networks);
}

}  // namespace seawall::lab::checks
