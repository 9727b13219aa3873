#include "proxy/health.hpp"

#include <spdlog/spdlog.h>

#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kTimeout = 3s;
constexpr int kFailuresThatSicken = 2;

}  // namespace

struct HealthChecks::Target : std::enable_shared_from_this<Target> {
  Finding finding;
  std::string request;  // empty if connecting is enough
  std::optional<TlsContext> tls;
  std::optional<SharedPermit> permit;  // once the cap has ruled
  SharedPermit unanswered;             // from the sending of a GET until its answer
  Fiber fiber;
  Task<> task;
};

HealthChecks::HealthChecks(Loop& loop, const wire::Setup& setup, Limbo& limbo, AskPermit ask_permit)
    : limbo_(limbo),
      ask_permit_(std::move(ask_permit)),
      watch_(loop, poller_.fd(), [this] { poller_.poll({}); }),
      ticker_(loop, 100ms, [this](Instant now) {
        poller_.poll({});  // first, so that a pause of this process is not blamed on an application
        for (const auto& target : targets_) target->fiber.wake_if_due(now);
      }) {
  for (const wire::Service& service : setup.services()) {
    for (const std::string& application : service.applications()) {
      Target& target = *targets_.emplace_back(std::make_shared<Target>());
      target.finding = {service.name(), Endpoint::parse(application).value()};
      target.tls = application_tls(service);
      if (!service.health_path().empty()) {
        const std::string& host =
            service.application_name().empty() ? service.endpoint() : service.application_name();
        const Head head{
            .method = "GET",
            .target = service.health_path(),
            .fields = {{"Host", host}, {"User-Agent", "seawall-health"}, {"Connection", "close"}}};
        write_head(target.request, head, {});
      }
      target.task = watch(target);
      target.task.start();
    }
  }
}

HealthChecks::~HealthChecks() {
  for (const auto& target : targets_) hold_unanswered(*target);
}

void HealthChecks::hold_unanswered(Target& target) {
  if (target.unanswered) limbo_.hold(std::move(target.unanswered), target.finding.application);
}

Task<> HealthChecks::watch(Target& target) {
  int failures = 0;
  while (true) {
    const Instant next = Clock::now() + kPeriod;
    if (const auto passed = co_await check(target)) {
      failures = *passed ? 0 : std::min(failures + 1, kFailuresThatSicken);
    }
    target.permit.reset();
    hold_unanswered(target);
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
  if (!target.request.empty()) {
    if (limbo_.bars(target.finding.application)) co_return std::nullopt;
    ask_permit_([weak = target.weak_from_this()](SharedPermit permit) {
      const auto asker = weak.lock();
      if (!asker) return;
      asker->permit = std::move(permit);
      asker->fiber.wake();
    });
    while (!target.permit) co_await target.fiber.wait(Fiber::kNever);
    if (*target.permit == nullptr) co_return std::nullopt;
  }
  const auto stream = co_await connect_to(poller_, target.fiber, target.finding.application,
                                          target.tls ? &*target.tls : nullptr);
  if (!stream || target.request.empty()) co_return stream != nullptr;
  target.unanswered = *target.permit;
  if (co_await stream->send(target.request, kTimeout) != Io::done) co_return false;
  Parser answer = Parser::for_answer("GET");
  const Instant deadline = Clock::now() + kTimeout;
  while (answer.state() == Parser::State::in_head && co_await stream->receive(deadline) == Io::done) {
    stream->input.consume(answer.feed(stream->input.view()));
  }
  if (answer.state() != Parser::State::in_head) target.unanswered.reset();
  co_return !answer.failed() && answer.head().status >= 200 && answer.head().status < 400;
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
