// The supervisor's status sections and metrics.
#include <fmt/format.h>

#include "gateway/supervisor/supervisor.hpp"

namespace seawall::gateway {
namespace {

/// A report must not grow with the number of servers.
std::vector<std::string> abridged(std::vector<std::string> sentences) {
  constexpr size_t kMostShown = 20;
  if (const size_t count = sentences.size(); count > kMostShown) {
    sentences.resize(kMostShown);
    sentences.push_back(fmt::format("and so do {} more", count - kMostShown));
  }
  return sentences;
}

}  // namespace

std::vector<std::string> Supervisor::missing_applications() const {
  // A name that has no address yet has no finding either.
  auto unserved = described_.find_origin(described_.find_gateway(node_.self().id)->origin)->applications;
  for (const auto& finding : applications_.health().findings()) {
    if (finding.healthy && finding.has_passed) unserved.erase(finding.service);
  }
  std::vector<std::string> needs;
  for (const auto& [service, applications] : unserved) {
    if (!applications.empty()) needs.push_back("a healthy application of " + service);
  }
  return needs;
}

http::Json Supervisor::detours_status() const {
  proxy::Counters counters = counts_.proxy;
  return {{"sent", counts_.detours}, {"guests", counters.guests()}, {"lost", counters.lost_detours()}};
}

void Supervisor::collect_detours(node::Metrics& metrics) const {
  proxy::Counters counters = counts_.proxy;
  metrics.counter("detour_sent_total", "Requests sent to another origin.", counts_.detours);
  metrics.counter("detour_guests_total", "Requests that came from another origin.", counters.guests());
  metrics.counter("detour_lost_total", "Requests sent to another origin from which nothing came back.",
                  counters.lost_detours());
  const std::string help = "Bytes of detours between this gateway and others.";
  metrics.counter("detour_bytes_total", help, counts_.detour_bytes_out, {{"direction", "out"}});
  metrics.counter("detour_bytes_total", help, counts_.detour_bytes_in, {{"direction", "in"}});
}

ServiceCounts Supervisor::served(const std::string& service) const {
  const auto found = served_.find(stable_hash(service));
  return found == served_.end() ? ServiceCounts() : found->second;
}

void Supervisor::collect_served(node::Metrics& metrics, const std::string& service) const {
  const ServiceCounts counts = served(service);
  const auto count = [&](std::string_view outcome, std::uint64_t requests) {
    metrics.counter("service_requests_total", "Valid requests of this gateway's clients, by what they got.",
                    requests, {{"service", service}, {"outcome", std::string(outcome)}});
  };
  for (size_t i = 0; i < kServedNames.size(); ++i) count(kServedNames[i], counts.requests[i]);
  count("rejected", counts.rejected);
  node::Metrics::Buckets buckets;
  for (size_t i = 0; i < counts.waits.size(); ++i)
    buckets[i < kWaitBounds.size() ? to_seconds(kWaitBounds[i]) : HUGE_VAL] = counts.waits[i];
  metrics.histogram("service_wait_seconds",
                    "From a request's first byte to the head of its answer, unless it was refused.", buckets,
                    counts.waited_us / 1e6, {{"service", service}});
}

http::Json Supervisor::status() const {
  proxy::Counters counters = counts_.proxy;
  http::Json services = http::Json::object();
  ServiceLevels unanswered = levels().unanswered;
  for (const proxy::wire::Service& service : setup_.services()) {
    const ServiceCounts counts = served(service.name());
    services[service.name()] = {{"requests", counts.requests},
                                {"rejected", counts.rejected},
                                {"waits", counts.waits},
                                {"unanswered", unanswered[stable_hash(service.name())]}};
  }
  const auto findings = applications_.health().findings();
  return {
      {"refused_connections", counts_.refused_connections},
      {"refused_lately",
       last_refusal_for_room_ && Clock::now() - *last_refusal_for_room_ < Crowding::kLately},
      {"refused_requests", counters.unavailable()},
      {"connections", admission_.connections()},
      {"requests_in_flight", levels().requests},
      {"unanswered", unanswered.total()},
      {"workers", shards_.ready_count()},
      {"applications", findings.size()},
      {"healthy_applications", std::ranges::count(findings, true, &proxy::HealthChecks::Finding::healthy)},
      {"failed_trials", abridged(applications_.health().failed_trials())},
      {"draining", drain_.has_value()},
      {"under_siege", admission_.supervisor().under_attack()},
      {"bans", bans_},
      {"unused_connections", counters.unused_connections()},
      {"failed_handshakes", counters.endings(proxy::Ending::tls_failed)},
      {"lost_log_lines", counters.lost_log_lines()},
      {"services", services}};
}

void Supervisor::collect(node::Metrics& metrics) const {
  metrics.gauge("proxy_connections", "Clients' connections that are open.", admission_.connections());
  metrics.gauge("proxy_connections_max", "The limit on open connections.",
                node_.config().gateway.max_connections);
  metrics.gauge("proxy_requests_in_flight", "Requests that wait for admission or an answer.",
                levels().requests);
  metrics.gauge("proxy_workers", "Shards that are running.", shards_.ready_count());
  metrics.gauge("proxy_under_siege", "Whether sources that ignore refusals are being refused.",
                admission_.supervisor().under_attack());
  metrics.counter("proxy_worker_deaths_total", "Shards that ended unasked.", shards_.deaths());
  metrics.counter("proxy_bans_total", "Sources that this gateway has banned.", bans_);
  metrics.counter("proxy_refused_connections_total",
                  "Handshakes that were reset for lack of room, or for a ban.", counts_.refused_connections);
  metrics.counter("proxy_no_room_total", "Handshakes that were reset because the gateway was full.",
                  counts_.refused_for_room);
  const auto findings = applications_.health().findings();
  for (const proxy::wire::Service& service : setup_.services()) collect_served(metrics, service.name());
  for (const auto& [service, listed] :
       described_.find_origin(described_.find_gateway(node_.self().id)->origin)->applications) {
    if (listed.empty()) continue;
    const auto serves_it = [&](const auto& finding) { return finding.healthy && finding.service == service; };
    metrics.gauge("proxy_healthy_applications", "A service's servers that pass their health checks.",
                  std::ranges::count_if(findings, serves_it), {{"service", service}});
  }
  for (const auto& finding : findings) {
    metrics.gauge("proxy_application_healthy", "Whether an application passes its health check.",
                  finding.healthy,
                  {{"service", finding.service}, {"application", finding.application.to_string()}});
    if (!finding.trial) continue;
    metrics.gauge("proxy_application_reusable",
                  "Whether an application passed its last trial for reusing connections.",
                  finding.trial == proxy::TrialResult::passed,
                  {{"service", finding.service},
                   {"application", finding.application.to_string()},
                   {"result", std::string(to_string(*finding.trial))}});
  }
  proxy::Counters counters = counts_.proxy;
  metrics.counter("proxy_replays_total", "Repeats that got a stored answer.", counters.replays());
  metrics.counter("proxy_passthrough_bytes_total", "Bytes passed through unopened, in both directions.",
                  counters.passed_bytes());
  metrics.counter("proxy_refused_streams_total",
                  "Requests that an application turned away over HTTP/2, unrun.", counters.refused_streams());
  metrics.counter("proxy_lost_log_lines_total", "Lines that the access log could not write.",
                  counters.lost_log_lines());
  metrics.counter("proxy_masked_answers_total", "Answers in which an address was hidden.", counters.masked());
  for (int status_class = 2; status_class <= 5; ++status_class) {
    metrics.counter("proxy_answers_total", "Answers of the applications.", counters.answers(status_class),
                    {{"status", fmt::format("{}xx", status_class)}});
  }
  for (size_t i = 0; i < proxy::kRefusalCount; ++i) {
    const auto refusal = static_cast<proxy::Refusal>(i);
    metrics.counter("proxy_refusals_total", "Answers that the gateway gave itself.",
                    counters.refusals(refusal), {{"reason", std::string(to_string(refusal))}});
  }
  for (size_t i = 0; i < proxy::kEndingCount; ++i) {
    const auto ending = static_cast<proxy::Ending>(i);
    metrics.counter("proxy_ended_connections_total", "Connections that have ended.", counters.endings(ending),
                    {{"reason", std::string(to_string(ending))}});
  }
}

}  // namespace seawall::gateway
