#include "proxy/health.hpp"

#include <spdlog/spdlog.h>

#include <set>

#include "proxy/http/parser.hpp"
#include "proxy/io/certificates.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kTimeout = 3s;
constexpr int kFailuresThatSicken = 2;

/// The Host of a check. Many applications serve only their own names, so unless the operator has set one,
/// those that clients can use are tried in turn. A redirect may come from a server in front of the
/// application, so beside a name that gives one, the others are still tried for a 2xx. If it objects to
/// them all, so is www below each wildcard. A redirect may also ask for HTTPS, so these trials say that the
/// client uses it, and the name itself has one.
class HostChoice {
 public:
  explicit HostChoice(const wire::Service& service)
      : address_(service.endpoint()),
        is_known_(!service.health_host().empty()),
        is_named_(is_known_),
        serves_https_(!service.certificate().empty()) {
    const Endpoint endpoint = Endpoint::parse(service.endpoint()).value();
    const std::string port = endpoint.port == 443 ? "" : fmt::format(":{}", endpoint.port);
    if (is_known_) names_.push_back(service.health_host());
    if (!service.certificate().empty()) {
      for (const auto& name : host_names(read_certified_keys(service.certificate(), service.key()))) {
        if (name.starts_with('*')) {
          guesses_.push_back(fmt::format("www{}{}", name.substr(1), port));
        } else {
          names_.push_back(name + port);
        }
      }
    }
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

void read_past_interim_answers(Parser& answer, Stream& stream) {
  while (!stream.input.empty()) {
    stream.input.consume(answer.feed(stream.input.view()));
    if (!answer.done() || answer.head().status >= 200) return;
    answer = Parser::for_answer("GET");
  }
}

std::string check_request(const std::string& path, const HostChoice& host) {
  Head head{.method = "GET",
            .target = path,
            .fields = {{"Host", host.name()}, {"User-Agent", "seawall-health"}, {"Connection", "close"}}};
  if (host.says_https()) head.set("X-Forwarded-Proto", "https");
  std::string bytes;
  write_head(bytes, head, {});
  return bytes;
}

}  // namespace

struct HealthChecks::Target : std::enable_shared_from_this<Target> {
  Finding finding;
  int failures = 0;
  std::string path;  // empty if connecting is enough
  std::optional<HostChoice> host;
  std::shared_ptr<const std::optional<TlsContext>> tls;  // the service's
  std::string manner;                                    // all that decides how it is checked
  std::optional<SharedPermit> permit;                    // once the cap has ruled
  SharedPermit unanswered;                               // from the sending of a GET until its answer
  std::optional<Instant> connecting_since;
  Fiber fiber;
  std::shared_ptr<Stream> stream;
  Task<> task;
};

HealthChecks::HealthChecks(Loop& loop, const wire::Setup& setup, Limbo& limbo, AskPermit ask_permit)
    : limbo_(limbo),
      ask_permit_(std::move(ask_permit)),
      watch_(loop, poller_.fd(), [this] { poller_.poll({}); }),
      ticker_(loop, 100ms, [this](Instant now) {
        poller_.poll({});  // first, so that a pause of this process is not blamed on an application
        for (const auto& target : targets_) {
          if (target->connecting_since && now - *target->connecting_since > kPeriod)
            limbo_.on_silence(target->finding.application);
          target->fiber.wake_if_due(now);
        }
        std::erase_if(permits_, [](const auto& permit) { return permit.expired(); });
        abandoned_.sweep();
      }) {
  reconfigure(setup);
}

HealthChecks::~HealthChecks() = default;

void HealthChecks::reconfigure(const wire::Setup& setup) {
  const auto before = std::exchange(targets_, {});
  for (const auto& target : before) abandon_unanswered(*target);
  for (const wire::Service& service : setup.services()) {
    // Both are slow to make.
    const auto tls = std::make_shared<const std::optional<TlsContext>>(application_tls(service));
    const HostChoice host(service);
    const std::string manner =
        fmt::format("{} {} {} {}", service.health_path(), service.health_host(), service.application_name(),
                    std::hash<std::string>()(service.application_ca()));
    for (const std::string& application : service.applications()) {
      Target& target = *targets_.emplace_back(std::make_shared<Target>());
      target.finding = {service.name(), Endpoint::parse(application).value()};
      target.host = host;
      for (const auto& old : before) {
        if (old->finding.service != service.name() || old->finding.application != target.finding.application)
          continue;
        target.finding.healthy = old->finding.healthy;
        target.finding.has_passed = old->finding.has_passed && old->manner == manner;
        target.finding.source = old->finding.source;
        target.failures = old->failures;
        target.host->resume(*old->host);
      }
      target.tls = tls;
      target.manner = manner;
      target.path = service.health_path();
      target.task = watch(target);
      target.task.start();
    }
  }
}

void HealthChecks::abandon_unanswered(Target& target) {
  const auto stream = std::exchange(target.stream, nullptr);
  const SharedPermit permit = std::exchange(target.unanswered, nullptr);
  if (!permit || stream->was_ended_by_peer()) return;
  const auto on_end = [this, stream, permit, application = target.finding.application](bool is_settled) {
    if (!is_settled) limbo_.hold(permit, application);
  };
  limbo_.on_silence(target.finding.application);
  stream->is_acknowledged() ? abandoned_.watch(*stream, on_end) : on_end(false);
}

Task<> HealthChecks::watch(Target& target) {
  int& failures = target.failures;
  while (true) {
    const Instant next = Clock::now() + kPeriod;
    if (const auto passed = co_await check(target)) {
      failures = *passed ? 0 : std::min(failures + 1, kFailuresThatSicken);
      target.finding.has_passed |= *passed;
    }
    target.permit.reset();
    abandon_unanswered(target);
    Finding& finding = target.finding;
    if (const bool healthy = failures < kFailuresThatSicken;
        healthy != std::exchange(finding.healthy, healthy)) {
      spdlog::warn("the application of {} at {} is {}", finding.service, finding.application.to_string(),
                   healthy ? "healthy again" : "failing its health check");
    }
    while (co_await target.fiber.wait(next)) {
    }
  }
}

Task<std::optional<bool>> HealthChecks::check(Target& target) {
  if (!target.path.empty()) {
    if (limbo_.bars(target.finding.application)) co_return std::nullopt;
    ask_permit_([weak = target.weak_from_this()](SharedPermit permit) {
      const auto asker = weak.lock();
      if (!asker) return;
      asker->permit = std::move(permit);
      asker->fiber.wake();
    });
    while (!target.permit) co_await target.fiber.wait(Fiber::kNever);
    if (*target.permit == nullptr || limbo_.bars(target.finding.application)) co_return std::nullopt;
    permits_.insert(*target.permit);
  }
  target.connecting_since = Clock::now();
  const auto& stream = target.stream =
      co_await connect_to(poller_, target.fiber, target.finding.application,
                          *target.tls ? &**target.tls : nullptr, Clock::now() + kTimeout);
  target.connecting_since.reset();
  if (stream) target.finding.source = stream->own_end().address;
  if (!stream || target.path.empty()) co_return stream != nullptr;
  target.unanswered = *target.permit;
  stream->reset_on_close(true);
  const std::string request = check_request(target.path, *target.host);
  if (co_await stream->send(request, kTimeout) != Io::done) co_return false;
  Parser answer = Parser::for_answer("GET");
  const Instant deadline = Clock::now() + kTimeout;
  while (answer.state() == Parser::State::in_head && Clock::now() < deadline &&
         co_await stream->receive(deadline) == Io::done) {
    read_past_interim_answers(answer, *stream);
  }
  if (answer.state() != Parser::State::in_head) {
    target.unanswered.reset();
    stream->reset_on_close(false);
  }
  co_return target.host->judge(answer.failed() ? 0 : answer.head().status);
}

std::vector<HealthChecks::Finding> HealthChecks::findings() const {
  std::vector<Finding> findings;
  findings.reserve(targets_.size());
  for (const auto& target : targets_) {
    Finding& finding = findings.emplace_back(target->finding);
    finding.barred = limbo_.bars(finding.application);
    finding.healthy &= !finding.barred;
  }
  return findings;
}

}  // namespace seawall::proxy
