#include "attacks/tracker.hpp"

namespace seawall::attacks {
namespace {

/// Less than this, over all its bursts, is not worth a report.
constexpr double kLeastActiveS = 2.5;
constexpr Duration kShortestPause = 3500ms;
constexpr Duration kLongestSample = 2s;
/// After a longer time without a leader, nobody knows whether what is seen now is the same attack.
constexpr double kLongestBlindS = 3600;

}  // namespace

void Tracker::resume(Report report, Moment moment) {
  const bool is_stale = moment.unix_s - report.last_seen_unix_s > kLongestBlindS;
  moment.unix_s = std::max(moment.unix_s, report.last_seen_unix_s);
  open_ = {report, std::move(report), moment, is_stale ? moment.now - 24h : moment.now};
}

std::optional<Report> Tracker::observe(const Sample& sample, const std::vector<SteeringStep>& steps,
                                       Duration quiet, std::uint64_t next_id, Moment moment) {
  const Instant now = moment.now;
  const Duration elapsed = std::min(now - std::exchange(observed_, now).value_or(now - 1s), kLongestSample);
  if (open_ && now - open_->last_sign > quiet) {
    Report report = std::exchange(open_, std::nullopt)->seen;
    report.ended = true;
    if (report.id != 0) return report;
  }
  const bool is_shown = sample.shows(kind_);
  if (!open_ && !is_shown) return std::nullopt;
  if (!open_) {
    open_ = {.with_pause = {.kind = kind_, .start_unix_s = moment.unix_s - to_seconds(elapsed), .bursts = 1},
             .began = moment,
             .last_sign = now};
  }

  Report& report = open_->with_pause;
  report.add_effect(sample, to_seconds(elapsed));
  for (const SteeringStep& step : steps) {
    report.add_step(step);
    open_->seen.add_step(step);
  }
  if (is_shown) {
    report.bursts += now - std::exchange(open_->last_sign, now) > kShortestPause ? 1 : 0;
    report.add_attack(sample, to_seconds(elapsed));
    report.last_seen_unix_s = open_->began.unix_s + to_seconds(now - open_->began.now);
    if (report.id == 0 && report.active_s >= kLeastActiveS) report.id = next_id;
    open_->seen = report;
  }
  return report.id == 0 ? std::nullopt : std::optional(open_->seen);
}

}  // namespace seawall::attacks
