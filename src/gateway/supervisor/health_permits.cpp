#include "gateway/supervisor/health_permits.hpp"

namespace seawall::gateway {
namespace {

using Cap = proxy::HealthChecks::Cap;

struct Permit {
  Permit(admission::Shard& from, admission::PermitId granted) : shard(from), id(granted) {}
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;
  ~Permit() { shard.abandoned(id, Clock::now()); }

  admission::Shard& shard;
  admission::PermitId id;
};

}  // namespace

Cap cap_for_health_checks(admission::SupervisorEnd& admission, size_t services) {
  admission::TimedShard& shard = admission.own_shard();
  const auto ask = [&shard, services](std::function<void(Cap::Permit)> decide) {
    const admission::Request request{.service = services, .exempt = true};
    const auto on_decision = [&shard, request, decide = std::move(decide)](admission::Decision decision) {
      if (decision.kind != admission::Decision::Kind::go) return decide(nullptr);
      shard.finish(request);
      decide(std::make_shared<Permit>(shard, decision.permit));
    };
    const Instant now = Clock::now();
    shard.request(request, {.deadline = now + admission::kLongWait}, on_decision, now);
    shard.schedule(now);
  };
  return {.ask = ask,
          .on_unanswered =
              [&shard](const Cap::Permit& permit, const Endpoint& application) {
                shard.sent(static_cast<Permit*>(permit.get())->id, application, false, Clock::now());
              },
          .bars = [&admission](const Endpoint& application) { return admission.probes().bars(application); }};
}

}  // namespace seawall::gateway
