// What a shard's drain waits for.
#include "proxy/request/arrival.hpp"
#include "proxy/worker/server.hpp"

namespace seawall::proxy {

/// For the supervisor to hear of a request, before it may end a drain.
constexpr Duration kTimeToReport = 1s;
/// A stranger can upload for ever, and meanwhile a lone gateway serves nobody.
constexpr Duration kLongestForUploads = 10min;

// What came during the drain counts only in the last stage, or a lone gateway would never get there. That
// stage lasts for as long as an outcome is awaited, so at its usual end no further request may run. An upload
// with a key would prolong it, so any of those is waited for in the first.
void Server::sweep_for_drain(Instant now) {
  using enum Work::Kind;
  drain_work_ = none;
  if (!context_.conditions.draining()) return;
  const Duration overtime = now - drain_stage_since_ - context_.application_timeout;
  context_.is_refusing |= is_closing() && overtime >= -kTimeToReport;
  const auto kind_of = [&](auto& carrier, bool predates_drain) {
    const Work work = carrier.work(Fiber::kNever);
    if (!predates_drain && !is_closing() && work.kind != claimed_upload) return none;
    if (work.may_be_cut()) return work.kind;
    if (!is_closing()) return std::max(transfer, carrier.work(drain_stage_since_).kind);
    // Without its client, a response is read to its end and stored.
    if (work.kind == claimed_transfer && overtime >= kClientPatience) carrier.evict(true);
    if (work.kind == claimed_upload && overtime >= kLongestForUploads) carrier.evict(true);
    return outcome;
  };
  for (const auto& [key, guest] : guests_)
    drain_work_ = std::max(drain_work_, kind_of(*guest, guest->predates_drain()));
  for (const Seat& seat : seats_) {
    if (seat.connection) drain_work_ = std::max(drain_work_, kind_of(*seat.connection, seat.predates_drain));
  }
}

bool Server::lingers_in_drain() const {
  if (!context_.conditions.draining() || Clock::now() >= context_.lingering.latest()) return false;
  return !context_.lingering.empty() || std::ranges::any_of(services_, [](const auto& entry) {
    return entry.second->application_http2 && entry.second->pool.connections() > 0;
  });
}

}  // namespace seawall::proxy
