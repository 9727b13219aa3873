#include "flows/site/orphans.hpp"

#include "flows/tcp/state.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// A later segment of a new connection is sent twice at most while its first is missing (RFC 8985).
constexpr int kLeastTries = 3;
/// Time for a flow that has just been opened elsewhere to be published.
constexpr Duration kLeastWait = 2s;
/// Those two come close together, so a copy after this long shows that the client has timed out.
constexpr Duration kLongWait = 10s;
/// Sightings are kept for longer than TCP waits between copies, unless a flood makes them many.
constexpr Duration kMemory = 130s;
constexpr Duration kMemoryInFlood = 15s;
constexpr size_t kManySightings = 50'000;
/// TCP's first window (RFC 6928).
constexpr std::uint32_t kFirstFlight = 10;

}  // namespace

bool Orphans::recognise(const packet::TcpPacket& segment, Instant now) {
  const std::optional<RunId> run = issuer_of_first_flight(segment);
  return run ? is_gone(roster_.fate(*run)) : is_repeated_in_vain(segment, now);
}

// Only a connection's first segment bears its cookie. The next ones lie whole segments beyond it.
std::optional<RunId> Orphans::issuer_of_first_flight(const packet::TcpPacket& segment) const {
  const filter::Cookie cookie(segment.acknowledgement - 1);
  const std::uint32_t step = fit_mss(cookie.options().mss, segment.inbound_flow()) -
                             (segment.options.timestamps ? kTimestampBytes : 0);
  for (std::uint32_t before = 1; before < kFirstFlight; ++before) {
    if (const auto run = roster_.issuer(cookie, segment.inbound_flow(), segment.sequence - 1 - before * step))
      return run;
  }
  return std::nullopt;
}

bool Orphans::is_repeated_in_vain(const packet::TcpPacket& segment, Instant now) {
  const std::pair key(segment.inbound_flow(), segment.sequence);
  const auto earlier = older_.extract(key);
  Tries& tries = newer_.try_emplace(key, earlier ? earlier.mapped() : Tries{now}).first->second;
  const Duration wait = ++tries.count >= kLeastTries ? kLeastWait : kLongWait;
  return now - tries.first >= wait && roster_.knows_all_flows_of(tries.first);
}

void Orphans::tick(Instant now) {
  if (now - turned_ < (newer_.size() < kManySightings ? kMemory : kMemoryInFlood)) return;
  turned_ = now;
  older_ = std::exchange(newer_, {});
}

}  // namespace seawall::flows
