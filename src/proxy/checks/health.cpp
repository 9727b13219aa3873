#include "proxy/checks/health.hpp"

#include <spdlog/spdlog.h>

#include "proxy/checks/host_choice.hpp"
#include "proxy/tcp/accept_time.hpp"
#include "proxy/tcp/proxy_header.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kTickPeriod = 100ms;
/// Trials take from the cap. They come this seldom, unless shards ask so often that the share is small.
constexpr Duration kTrialPeriod = 10s;
constexpr int kRequestsThatHastenTrial = 10;
constexpr int kFailuresThatSicken = 2;

/// Of a service's applications, only those with the best get requests.
enum class Evidence : std::uint8_t {
  none,
  weak,  ///< It awaits its first check in the place of a healthy one, or objects to every name.
  passed,
};

/// Each check that may lie unread holds a permit, so after two of them the pauses double.
Duration pause_after(size_t unconfirmed) {
  return unconfirmed <= 2 ? 0s : kPeriod * (1 << std::min<size_t>(unconfirmed - 2, 16));
}

Duration thread_time() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

std::vector<Field> check_fields(const HostChoice& host) {
  std::vector<Field> fields{{"Host", host.name()}, {"User-Agent", "seawall-health"}};
  if (host.says_https()) fields.push_back({"X-Forwarded-Proto", "https"});
  return fields;
}

std::string check_request(const std::string& path, const HostChoice& host) {
  Head head{.method = "GET", .target = path, .fields = check_fields(host)};
  head.set("Connection", "close");
  std::string bytes;
  write_head(bytes, head, {});
  return bytes;
}

std::string describe_trial(const HealthChecks::Finding& finding) {
  return fmt::format("the application of {} at {} {} the trial for reusing connections: it {}",
                     finding.service, finding.application.to_string(),
                     finding.trial == TrialResult::passed ? "passes" : "fails",
                     explain(finding.trial.value()));
}

}  // namespace

struct HealthChecks::Target {
  Target(CheckContext& context, Finding start, std::shared_ptr<const std::optional<TlsContext>> service_tls,
         Protocol protocol)
      : finding(std::move(start)),
        tls(std::move(service_tls)),
        checks(context, finding.application, *tls ? &**tls : nullptr, protocol),
        trials(context, finding.application, *tls ? &**tls : nullptr) {}

  [[nodiscard]] bool is_sick() const { return failures == kFailuresThatSicken; }

  [[nodiscard]] Evidence evidence() const {
    if (is_sick()) return Evidence::none;
    if (!is_proven) return is_presumed ? Evidence::weak : Evidence::none;
    return path.empty() || !host->known_name().empty() ? Evidence::passed : Evidence::weak;
  }

  /// For an application that is now checked in another manner.
  void succeed(const Target& old) {
    finding.source = old.finding.source;
    if (checks.protocol() == Protocol::http1) finding.trial = old.finding.trial;
    failures = old.failures;
    is_proven = old.is_proven;
    is_presumed = old.is_presumed;
    has_answered_badly = old.has_answered_badly;
    host->resume(*old.host);
  }

  Finding finding;
  int failures = 0;
  bool is_proven = false;  // by a check in any manner
  bool is_presumed = false;
  bool has_answered_badly = false;  // since its last pass
  std::string path;                 // empty if connecting is enough
  bool is_passthrough = false;
  bool proxy_protocol = false;
  std::optional<HostChoice> host;
  std::shared_ptr<const std::optional<TlsContext>> tls;
  std::string manner;  // with the next, all that decides how it is checked
  std::string names;
  bool has_begun = false;
  bool awaits_turn = false;
  int trial_requests = 0;  // since the last trial
  CheckConnection checks;
  CheckConnection trials;
  Task<> checking;
  Task<> trying;
};

HealthChecks::HealthChecks(Loop& loop, const wire::Setup& setup, UnconfirmedRequests& unconfirmed_requests,
                           AskPermit ask_permit, OnTrial on_trial, Recall recall)
    : context_{.unconfirmed_requests = unconfirmed_requests,
               .ask_permit = std::move(ask_permit),
               .poller = Poller()},
      on_trial_(std::move(on_trial)),
      recall_(std::move(recall)),
      next_round_(loop, [this](Instant) { advance([] {}); }),
      changes_(loop, kTickPeriod, [this] { on_change(); }),
      watch_(loop, context_.poller.fd(), [this] { advance([this] { context_.poller.poll({}); }); }),
      ticker_(loop, kTickPeriod, [this](Instant now) {
        advance([&] {
          context_.poller.poll({});  // first, so that a pause of this process is not blamed on an application
          for (const auto& target : targets_) {
            target->checks.tick(now);
            target->trials.tick(now);
          }
        });
        std::erase_if(context_.permits, [](const auto& one) { return one.second.expired(); });
        context_.abandoned.sweep();
      }) {
  reconfigure(setup);
  has_started_ = true;
}

HealthChecks::~HealthChecks() = default;

void HealthChecks::reconfigure(const wire::Setup& setup) {
  const std::vector<Finding> found = findings();
  Targets before = std::exchange(targets_, {});
  for (const wire::Service& service : setup.services()) add_targets(service, before, found);
  for (const auto& target : before) {
    target->checks.close();
    target->trials.close();
    target->awaits_turn = false;
  }
  std::erase_if(due_, [](const Target* target) { return !target->awaits_turn; });
  for (const auto& target : targets_) {
    if (std::exchange(target->has_begun, true)) continue;
    target->checking = watch(*target);
    target->checking.start();
    target->trying = run_trials(*target);
    target->trying.start();
  }
  advance([] {});
}

void HealthChecks::advance(const std::function<void()>& work) {
  const Duration before = thread_time();
  work();
  while (!due_.empty() && pace_.take_turn(Clock::now())) {
    Target& target = *due_.front();
    due_.pop_front();
    target.awaits_turn = false;
    target.checks.fiber().wake();
  }
  pace_.note_work(thread_time() - before, Clock::now());
  if (!due_.empty()) next_round_.set_no_later_than(Clock::now() + CheckPace::kRound);
}

void HealthChecks::add_targets(const wire::Service& service, Targets& before,
                               const std::vector<Finding>& found) {
  // Both are slow to make.
  const auto tls = std::make_shared<const std::optional<TlsContext>>(application_tls(service));
  const HostChoice host(service);
  const std::string manner =
      fmt::format("{} {} {} {} {}", service.application_http2(), service.health_path(), service.health_host(),
                  service.application_name(), std::hash<std::string>()(service.application_ca()));
  const std::string names = host.describe();
  for (const std::string& text : service.applications()) {
    const Endpoint application = Endpoint::parse(text).value();
    const auto old = std::ranges::find_if(before, [&](const auto& one) {
      return one->finding.service == service.name() && one->finding.application == application;
    });
    if (old != before.end() && (*old)->manner == manner && (*old)->names == names) {
      (*old)->host->doubt();
      targets_.push_back(std::move(*old));
      before.erase(old);
    } else {
      Target& added = *targets_.emplace_back(
          std::make_unique<Target>(context_, Finding{service.name(), application}, tls,
                                   service.application_http2() ? Protocol::http2 : Protocol::http1));
      added.host = host;
      added.manner = manner;
      added.names = names;
      added.path = service.health_path();
      added.finding.has_passed =
          old != before.end() && (*old)->finding.has_passed && (*old)->manner == manner;
      old != before.end() ? added.succeed(**old) : introduce(added, found);
    }
    Target& target = *targets_.back();
    target.is_passthrough = service.has_passthrough();
    target.proxy_protocol = service.passthrough().proxy_protocol();
    target.checks.counts_on_ack = target.trials.counts_on_ack =
        service.count_on_ack() && !service.application_http2();
  }
}

void HealthChecks::introduce(Target& target, const std::vector<Finding>& found) const {
  const History history = recall_ ? recall_(target.finding.application) : History();
  for (const std::string& name : history.passed_hosts) target.host->recall(name);
  target.host->set_needs_https(history.needs_https);
  bool is_new_service = true;
  bool was_served = false;
  for (const Finding& other : found) {
    if (other.service != target.finding.service) continue;
    target.host->prefer(other.passed_host);
    if (other.needs_https) target.host->set_needs_https(true);
    is_new_service = false;
    was_served |= other.healthy;
  }
  target.is_presumed = has_started_ && !history.was_failing && (is_new_service || was_served);
}

Task<> HealthChecks::watch(Target& target) {
  Fiber& fiber = target.checks.fiber();
  while (true) {
    while (!target.path.empty() && context_.unconfirmed_requests.bars(target.finding.application))
      co_await fiber.wait(Clock::now());  // for the next tick
    due_.push_back(&target);
    for (target.awaits_turn = true; target.awaits_turn;) co_await fiber.wait(Fiber::kNever);
    const Instant next = Clock::now() + kPeriod;
    const std::optional<bool> passed = co_await check(target);
    SharedPermit of_connection = target.is_passthrough ? target.checks.unused_permit() : nullptr;
    target.checks.close();
    if (passed) note_check(target, *passed);
    const Instant ended = Clock::now();
    while (of_connection && Clock::now() < ended + kTimeToAccept) co_await fiber.wait(ended + kTimeToAccept);
    of_connection.reset();
    while (Clock::now() < std::max(next, ended + pause_after(target.checks.unconfirmed())))
      co_await fiber.wait(next);
  }
}

void HealthChecks::note_check(Target& target, bool passed) {
  const Evidence before = target.evidence();
  const bool was_sick = target.is_sick();
  Finding& finding = target.finding;
  target.failures = passed ? 0 : std::min(target.failures + 1, kFailuresThatSicken);
  target.is_presumed = false;
  target.is_proven |= passed;
  target.has_answered_badly &= !passed;
  finding.has_passed |= passed;
  if (passed && !target.path.empty()) finding.passed_host = target.host->known_name();
  if (const bool is_sick = target.is_sick(); is_sick != was_sick) {
    spdlog::warn("the application of {} at {} is {}{}", finding.service, finding.application.to_string(),
                 is_sick ? "failing its health check" : "healthy again",
                 is_sick && target.checks.protocol() == Protocol::http2 ? " over HTTP/2" : "");
  }
  if (target.evidence() != before) changes_.request();
}

Task<std::optional<bool>> HealthChecks::check(Target& target) {
  CheckConnection& connection = target.checks;
  const bool counts = !target.path.empty() || target.is_passthrough;
  if (counts && !co_await connection.take_permit()) co_return std::nullopt;
  if (!co_await connection.connect()) co_return false;
  target.finding.source = connection.stream().own_end().address;
  if (target.proxy_protocol) co_await connection.stream().send(local_proxy_header(), kCheckTimeout);
  if (target.path.empty()) co_return true;
  if (co_await connection.begin_request(check_request(target.path, *target.host)) != Io::done)
    co_return false;
  const bool is_answered = co_await connection.read_answer(Clock::now() + kCheckTimeout, false) == Io::done;
  const std::optional<bool> passed = target.host->judge(is_answered ? connection.answer().head().status : 0);
  target.has_answered_badly |= is_answered && passed == false;
  co_return passed;
}

void HealthChecks::request_trial(const wire::BodyTrial& wanted) {
  const auto application = Endpoint::parse(wanted.application());
  for (const auto& target : targets_) {
    if (target->finding.application != application || target->finding.service != wanted.service()) continue;
    ++target->trial_requests;
    target->trials.fiber().wake();
  }
}

Task<> HealthChecks::run_trials(Target& target) {
  Fiber& fiber = target.trials.fiber();
  while (true) {
    while (target.trial_requests == 0) co_await fiber.wait(Fiber::kNever);
    const TrialResult result = co_await try_unread_body(target.trials, check_fields(*target.host));
    target.trial_requests = 0;
    note_trial(target.finding, result);
    const Instant ended = Clock::now();
    while (co_await fiber.wait(ended +
                               (target.trial_requests < kRequestsThatHastenTrial ? kTrialPeriod : kPeriod))) {
    }
  }
}

void HealthChecks::note_trial(Finding& finding, TrialResult result) {
  if (std::exchange(finding.trial, result).value_or(TrialResult::passed) != result)
    spdlog::warn("{}", describe_trial(finding));
  // An earlier pass is left to expire. To end it now would add to the load of a server that is only busy.
  if (result == TrialResult::unanswered) return;
  wire::BodyTrial trial;
  trial.set_service(finding.service);
  trial.set_application(finding.application.to_string());
  if (result == TrialResult::passed) trial.set_passed_at_ns(Clock::now().time_since_epoch().count());
  on_trial_(trial);
}

std::vector<std::string> HealthChecks::failed_trials() const {
  std::vector<std::string> sentences;
  for (const auto& target : targets_) {
    if (target->finding.trial.value_or(TrialResult::passed) != TrialResult::passed)
      sentences.push_back(describe_trial(target->finding));
  }
  return sentences;
}

std::vector<HealthChecks::Finding> HealthChecks::findings() const {
  const auto evidence = [this](const Target& target) {
    return context_.unconfirmed_requests.bars(target.finding.application) ? Evidence::none
                                                                          : target.evidence();
  };
  std::map<std::string_view, Evidence> best;
  for (const auto& target : targets_) {
    Evidence& of_service = best[target->finding.service];
    of_service = std::max({of_service, evidence(*target), Evidence::weak});
  }
  std::vector<Finding> findings;
  findings.reserve(targets_.size());
  for (const auto& target : targets_) {
    Finding& finding = findings.emplace_back(target->finding);
    finding.healthy = evidence(*target) == best[finding.service];
    finding.barred = context_.unconfirmed_requests.bars(finding.application);
    finding.needs_https = target->host->needs_https();
    finding.is_last_resort = target->is_sick() && !target->has_answered_badly && !finding.barred;
    if (target->failures > 0 || target->is_proven) finding.is_failing = target->evidence() == Evidence::none;
  }
  return findings;
}

}  // namespace seawall::proxy
