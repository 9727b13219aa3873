#include "attacks/controller_end.hpp"

#include <absl/strings/numbers.h>

#include "attacks/condition.hpp"
#include "base/error.hpp"
#include "steering/scheduler.hpp"

namespace seawall::attacks {
namespace {

constexpr size_t kChangesShown = 5;

Moment moment_at(Instant now) {
  return {now, to_seconds(std::chrono::system_clock::now().time_since_epoch())};
}

/// As clients do who reject the certificate. Scanners fail fewer, and a flood of them is an attack.
bool fails_every_handshake(const Sample& sample) {
  constexpr double kLeastFailures = 3;
  return sample.failed_handshakes >= kLeastFailures && sample.all_services().of_clients() == 0 &&
         !sample.shows(Kind::bots);
}

}  // namespace

ControllerEnd::ControllerEnd(node::Node& node, store::Store& store,
                             std::function<const steering::Scheduler*()> find_scheduler)
    : node_(node),
      store_(store),
      find_scheduler_(std::move(find_scheduler)),
      webhook_(node.loop()),
      ticker_(node.loop(), 1s, [this](Instant now) { tick(now); }) {
  store.on_leadership([this](std::optional<store::Term>) {
    webhook_.forget();
    reading_.reset();
    archive_.reset();
    steps_taken_until_.reset();
  });
  node.api().add("GET", "/v1/attacks", std::bind_front(&ControllerEnd::list, this));
  node.api().add_json("GET", "/v1/history",
                      [this](const http::Request&) { return history_.describe(Clock::now()); });
  node.add_metrics(std::bind_front(&ControllerEnd::collect, this));
  node.add_status("attacks", [this] {
    const auto is_open = [this](Kind kind) { return archive_ && archive_->is_open(kind); };
    return Json{{"open", std::ranges::count_if(kKinds, is_open)}};
  });
}

Json ControllerEnd::traffic() const {
  Sample recent = history_.recent();
  for (const config::Service& service : node_.config().services) recent.services.try_emplace(service.name);
  Json traffic = describe_traffic(recent, history_);
  traffic["fails_every_handshake"] = fails_every_handshake_;
  return traffic;
}

void ControllerEnd::tick(Instant now) {
  on_status(node_.self().id, config::Role::controller, node_.status());
  Sample sample = meter_.sample(now);
  lost_capacity_.excuse(sample);
  fails_every_handshake_ = fails_every_handshake(sample);
  history_.add(sample, now);
  if (const auto term = store_.term(); term && !archive_ && !reading_) take_over(*term);
  if (!archive_) return;
  const Moment moment = moment_at(now);
  webhook_.tick(*archive_, node_.config(), now);
  archive_->observe(sample, take_steps(moment), from_seconds(node_.config().attacks.quiet_s), moment);
}

void ControllerEnd::take_over(store::Term term) {
  store_.read(std::string(kStorePrefix),
              reading_.emplace().guard([this, term](const std::optional<std::vector<store::Entry>>& stored) {
                reading_.reset();
                if (stored) archive_.emplace(store_, term, *stored, moment_at(Clock::now()));
              }));
}

// What steering has on record when it is first seen in a term was done by an earlier leader.
std::vector<SteeringStep> ControllerEnd::take_steps(Moment moment) {
  std::vector<SteeringStep> steps;
  const steering::Scheduler* scheduler = find_scheduler_();
  if (scheduler == nullptr) return steps;
  const Instant since = steps_taken_until_.value_or(moment.now);
  steps_taken_until_ = since;
  for (const steering::Decision& decision : scheduler->state().decisions) {
    if (decision.at <= since) continue;
    steps_taken_until_ = decision.at;
    SteeringStep& step =
        steps.emplace_back(moment.unix_s, decision.cause, decision.advice, decision.changes.size());
    for (const auto& change : std::span(decision.changes).first(std::min(step.changes, kChangesShown)))
      step.first_changes.push_back(fmt::format("{}: {} to {}", change.link, change.from, change.to));
  }
  return steps;
}

void ControllerEnd::list(const http::Request& request, const http::Respond& respond) const {
  size_t count = kReportsKept;
  if (request.query.contains("count") &&
      (!absl::SimpleAtoi(request.parameter("count"), &count) || count == 0))
    throw InputError("count must be a whole number, of at least 1");
  if (!archive_) return respond(http::Response::error(503, "the leader is changing; try again"));
  respond(http::Response::json(
      {{"attacks", archive_->reports(count)}, {"unix_s", moment_at(Clock::now()).unix_s}}));
}

void ControllerEnd::collect(node::Metrics& metrics) const {
  metrics.counter("attack_webhook_failures_total", "Calls of the webhook that failed.", webhook_.failures());
  if (!archive_) return;
  for (const Kind kind : kKinds) {
    metrics.gauge("attack_open", "Whether an attack has begun and not ended. Only the leader says.",
                  archive_->is_open(kind), {{"kind", Json(kind).get<std::string>()}});
  }
}

}  // namespace seawall::attacks
