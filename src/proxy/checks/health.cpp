#include "proxy/checks/health.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "proxy/tcp/proxy_header.hpp"
#include "proxy/tls/certificates.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 1s;
/// Trials take from the cap. They come this seldom, unless shards ask so often that the share is small.
constexpr Duration kTrialPeriod = 10s;
constexpr int kRequestsThatHastenTrial = 10;
constexpr int kFailuresThatSicken = 2;

/// The Host of a check. Many applications serve only their own names, so unless the operator has set one,
/// those that clients can use are tried in turn. A redirect may come from a server in front of the
/// application, so beside a name that gives one, the others are still tried for a 2xx. If it objects to
/// them all, so is www below each wildcard. A redirect may also ask for HTTPS, so these trials say that the
/// client uses it, and the name itself has one.
class HostChoice {
 public:
  explicit HostChoice(const wire::Service& service)
      : address_(service.endpoints(0)),
        is_known_(!service.health_host().empty()),
        is_named_(is_known_),
        serves_https_(!service.certificate().empty()) {
    const Endpoint endpoint = Endpoint::parse(service.endpoints(0)).value();
    const std::string port =
        endpoint.port == (serves_https_ ? 443 : 80) ? "" : fmt::format(":{}", endpoint.port);
    if (is_known_) names_.push_back(service.health_host());
    const auto add = [&](const std::string& name) {
      const bool is_wildcard = name.starts_with('*');
      std::vector<std::string>& list = is_wildcard ? guesses_ : names_;
      const std::string host = (is_wildcard ? "www" + name.substr(1) : name) + port;
      if (std::ranges::count(list, host) == 0) list.push_back(host);
    };
    std::ranges::for_each(service.hosts(), add);
    if (serves_https_)
      std::ranges::for_each(host_names(read_certified_keys(service.certificate(), service.key())), add);
    if (!service.application_name().empty()) names_.push_back(service.application_name());
    names_.push_back(address_);
  }

  [[nodiscard]] const std::string& name() const {
    if (is_guessing_) return guesses_.front();
    return is_on_trial_ ? names_[tried_] : names_.front();
  }

  [[nodiscard]] bool says_https() const { return serves_https_ && (needs_https_ || is_on_trial_); }

  /// After a reload, the search goes on where it was.
  void resume(const HostChoice& before) {
    for (const std::string& guess : guesses_) {
      if (std::ranges::count(before.names_, guess) > std::ranges::count(names_, guess))
        names_.push_back(guess);
    }
    for (const std::string& name : names_) {
      if (before.failing_.contains(name)) failing_.insert(name);
    }
    needs_https_ = before.needs_https_;
    if (!is_known_) std::ranges::rotate(names_, std::ranges::find(names_, before.names_.front()));
  }

  /// Whether a check with name() passed, unless it tells nothing. `status` is 0 if there was no answer.
  std::optional<bool> judge(int status) {
    const bool passed = status >= 200 && status < 400;
    if (std::exchange(is_guessing_, false)) {
      std::ranges::rotate(guesses_, guesses_.begin() + 1);
      if (status / 100 != 2) return std::nullopt;
      names_.insert(names_.begin(), guesses_.back());
    }
    if (std::exchange(is_on_trial_, false)) {
      if (status / 100 != 2 && (tried_ != 0 || status < 500)) return std::nullopt;
      std::swap(names_.front(), names_[tried_]);
      needs_https_ = true;
    }
    // A path that has never passed may be a wrong one, which only the redirect has hidden.
    if (!is_settled_ && status / 100 == 4 && std::exchange(needs_https_, false)) return std::nullopt;
    is_settled_ |= status / 100 == 2;
    if (passed && !is_settled_) begin_trial();
    is_known_ |= passed;
    if (is_known_) return passed;
    if (status >= 500) failing_.insert(name());
    if (status >= 400 && status < 500) failing_.erase(name());
    std::ranges::rotate(names_, names_.begin() + 1);
    const bool objects_only_to_name = failing_.empty() && (status == 400 || status == 403 || status == 421);
    is_guessing_ = objects_only_to_name && names_.back() == address_ && !guesses_.empty();
    return objects_only_to_name;
  }

 private:
  // The bare address is left out, since a server's default site may pass whatever ails the application.
  void begin_trial() {
    do {
      tried_ = is_named_ ? 0 : (tried_ + 1) % names_.size();
    } while (tried_ != 0 && names_[tried_] == address_);
    is_on_trial_ = tried_ != 0 || (serves_https_ && !needs_https_);
  }

  std::vector<std::string> names_;
  std::vector<std::string> guesses_;
  std::string address_;
  bool is_known_;
  bool is_named_;  // by the operator
  bool serves_https_;
  bool needs_https_ = false;
  bool is_settled_ = false;
  bool is_on_trial_ = false;
  bool is_guessing_ = false;
  size_t tried_ = 0;
  std::set<std::string> failing_;  // names whose last answer was a 5xx
};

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

  Finding finding;
  int failures = 0;
  std::string path;  // empty if connecting is enough
  bool proxy_protocol = false;
  std::optional<HostChoice> host;
  std::shared_ptr<const std::optional<TlsContext>> tls;
  std::string manner;      // all that decides how it is checked
  int trial_requests = 0;  // since the last trial
  CheckConnection checks;
  CheckConnection trials;
  Task<> checking;
  Task<> trying;
};

HealthChecks::HealthChecks(Loop& loop, const wire::Setup& setup, UnconfirmedRequests& unconfirmed_requests,
                           AskPermit ask_permit, OnTrial on_trial)
    : context_{.unconfirmed_requests = unconfirmed_requests,
               .ask_permit = std::move(ask_permit),
               .poller = Poller()},
      on_trial_(std::move(on_trial)),
      watch_(loop, context_.poller.fd(), [this] { context_.poller.poll({}); }),
      ticker_(loop, 100ms, [this](Instant now) {
        context_.poller.poll({});  // first, so that a pause of this process is not blamed on an application
        for (const auto& target : targets_) {
          target->checks.tick(now);
          target->trials.tick(now);
        }
        std::erase_if(context_.permits, [](const auto& permit) { return permit.expired(); });
        context_.abandoned.sweep();
      }) {
  reconfigure(setup);
}

HealthChecks::~HealthChecks() = default;

void HealthChecks::reconfigure(const wire::Setup& setup) {
  const auto before = std::exchange(targets_, {});
  for (const auto& target : before) {
    target->checks.close();
    target->trials.close();
  }
  for (const wire::Service& service : setup.services()) {
    // Both are slow to make.
    const auto tls = std::make_shared<const std::optional<TlsContext>>(application_tls(service));
    const HostChoice host(service);
    const std::string manner = fmt::format(
        "{} {} {} {} {}", service.application_http2(), service.health_path(), service.health_host(),
        service.application_name(), std::hash<std::string>()(service.application_ca()));
    for (const std::string& application : service.applications()) {
      Target& target = *targets_.emplace_back(
          std::make_unique<Target>(context_, Finding{service.name(), Endpoint::parse(application).value()},
                                   tls, service.application_http2() ? Protocol::http2 : Protocol::http1));
      target.host = host;
      for (const auto& old : before) {
        if (old->finding.service != service.name() || old->finding.application != target.finding.application)
          continue;
        target.finding.healthy = old->finding.healthy;
        target.finding.has_passed = old->finding.has_passed && old->manner == manner;
        target.finding.source = old->finding.source;
        if (!service.application_http2()) target.finding.trial = old->finding.trial;
        target.failures = old->failures;
        target.host->resume(*old->host);
      }
      target.manner = manner;
      target.proxy_protocol = service.passthrough().proxy_protocol();
      target.path = service.health_path();
      target.checking = watch(target);
      target.checking.start();
      target.trying = run_trials(target);
      target.trying.start();
    }
  }
}

Task<> HealthChecks::watch(Target& target) {
  int& failures = target.failures;
  while (true) {
    const Instant next = Clock::now() + kPeriod;
    if (const auto passed = co_await check(target)) {
      failures = *passed ? 0 : std::min(failures + 1, kFailuresThatSicken);
      target.finding.has_passed |= *passed;
    }
    target.checks.close();
    Finding& finding = target.finding;
    if (const bool healthy = failures < kFailuresThatSicken;
        healthy != std::exchange(finding.healthy, healthy)) {
      spdlog::warn("the application of {} at {} is {}{}", finding.service, finding.application.to_string(),
                   healthy ? "healthy again" : "failing its health check",
                   !healthy && target.checks.protocol() == Protocol::http2 ? " over HTTP/2" : "");
    }
    while (co_await target.checks.fiber().wait(next)) {
    }
  }
}

Task<std::optional<bool>> HealthChecks::check(Target& target) {
  CheckConnection& connection = target.checks;
  if (!target.path.empty() && !co_await connection.take_permit()) co_return std::nullopt;
  if (!co_await connection.connect()) co_return false;
  target.finding.source = connection.stream().own_end().address;
  if (target.proxy_protocol) co_await connection.stream().send(local_proxy_header(), kCheckTimeout);
  if (target.path.empty()) co_return true;
  if (co_await connection.begin_request(check_request(target.path, *target.host)) != Io::done)
    co_return false;
  const Io result = co_await connection.read_answer(Clock::now() + kCheckTimeout, false);
  co_return target.host->judge(result == Io::done ? connection.answer().head().status : 0);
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
  std::vector<Finding> findings;
  findings.reserve(targets_.size());
  for (const auto& target : targets_) {
    Finding& finding = findings.emplace_back(target->finding);
    finding.barred = context_.unconfirmed_requests.bars(finding.application);
    finding.healthy &= !finding.barred;
  }
  return findings;
}

}  // namespace seawall::proxy
