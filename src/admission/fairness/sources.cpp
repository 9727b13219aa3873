#include "admission/fairness/sources.hpp"

#include <absl/base/internal/endian.h>

namespace seawall::admission {
namespace {

constexpr std::uint64_t kV4 = 0xffff'ffff'0000'0000;  // no unicast /64 begins so
/// Nor with this byte. In a pool's id its length follows, and then its first 48 bits.
constexpr std::uint64_t kPool = 0xff;

/// A client that never pauses would send more if it were answered sooner. Waiting must not make it light, so
/// beyond its history an eager request counts as so many.
constexpr double kEagerCost = 6;
/// A churner opens more. A client whose every request is refused, and retried twice on new connections,
/// opens 2.
constexpr float kOpenedForEachRepeat = 4;

// A flooder has answered many refusals, and over this share of all, by asking again at once. A pipeline of
// four that is refused whole stays under it.
constexpr float kManyIgnored = 8;
constexpr float kIgnoredShare = 0.8;
/// In a larger pool some request is always ready for a connection that comes free, so that proves nothing.
constexpr std::uint32_t kSmallPool = 32;
/// Even a quiet server may keep so many connections.
constexpr std::uint32_t kAnyPool = 6;
/// Ignored refusals a second on each connection or stream. A pool sized for answers never gets near it.
constexpr float kBanRate = 20;
/// Instant refusals let one connection carry all of a merchant's requests, as if each were a retry. So before
/// a ban they are delayed for this long. A merchant then opens more connections or streams, and a loop waits.
constexpr Duration kProbe = 1s;
/// For the shards to report what it opened.
constexpr Duration kProbeReport = 500ms;
constexpr Duration kProbeExpiry = 10s;

/// A source that asks so many times what it usually does is no longer explained by its history.
constexpr double kBeyondAnyPast = 20;
/// The refusals a second that are worth a rule, if each takes a handshake.
constexpr double kLeastWaste = 5;
/// A limit makes a source reconnect. That pays only if it spares about so many refusals for each handshake.
constexpr double kRefusalsInAHandshake = 20;
/// Until the counts of its plain requests have caught up with it.
constexpr Duration kSettling = 1500ms;
constexpr Duration kPatience = 5s;
/// For the other clients behind an address to show up, and between their requests.
constexpr Duration kNeighboursGap = 30s;

/// Its refused tries, a second. Those of light requests are not its fault.
double waste_of(const SourceEntry& entry) {
  return (entry.recent.refused - entry.recent.excused + entry.resets + entry.blocked) / kRecentS;
}

/// A connection tells only that some refusal was ignored. It counts if the source's recent ones do.
float unexcused(float ignored, const SourceEntry& entry) {
  const float counted = entry.recent.refused - entry.recent.excused;
  return counted > entry.recent.excused ? std::min(ignored, std::round(counted)) : 0;
}

/// Its requests a second that were of use to it.
double use_of(const SourceEntry& entry) {
  return std::max(entry.recent.served - (entry.lately.is_mostly_rejected() ? entry.recent.rejected : 0),
                  0.0F) /
         kRecentS;
}

Weight doublings(double excess, int first, int last) {
  return excess <= 1 ? 0 : static_cast<Weight>(std::min<double>(first + std::log2(excess), last));
}

}  // namespace

SourceId source_of(const IpAddress& address, int ipv6_bits) {
  if (address.is_v4()) return {kV4 | address.v4()};
  const std::uint64_t network = absl::big_endian::Load64(address.bytes().data()) & ~0ULL << (64 - ipv6_bits);
  return {ipv6_bits == 64 ? network : (kPool << 8 | ipv6_bits) << 48 | network >> 16};
}

bool is_pool(SourceId source) {
  return source.value >> 56 == kPool && (source.value & kV4) != kV4;
}

Prefix prefix_of(SourceId source) {
  const IpAddress address = address_of(source);
  return {address,
          is_pool(source) ? std::min<int>(source.value >> 48 & 0xff, 48) : std::min(address.bit_count(), 64)};
}

IpAddress address_of(SourceId source) {
  if ((source.value & kV4) == kV4) return IpAddress::from_v4(static_cast<std::uint32_t>(source.value));
  std::array<std::uint8_t, 16> bytes{};
  absl::big_endian::Store64(bytes.data(), is_pool(source) ? source.value << 16 : source.value);
  return IpAddress::from_bytes(bytes);
}

std::string to_string(SourceId source) {
  const Prefix prefix = prefix_of(source);
  return prefix.address().is_v4() ? prefix.address().to_string() : prefix.to_string();
}

std::string_view name_of(Standing standing) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"unseen", "seen", "frequent", "persistent", "rejected", "occasional", "returning", "regular", "busy"});
  return kNames[static_cast<size_t>(standing)];
}

void SourceEntry::fade(float age_s, float fast, float past) {
  const float slow = std::exp(-age_s / static_cast<float>(kHistoryS));
  for (float* count : {&handshakes, &resets, &barred, &blocked, &eager, &ignored_recently}) *count *= fast;
  for (float* count : {&opened, &let_in, &repeats, &refused, &ignored}) *count *= slow;
  lately.fade(slow);
  untold *= past;
  floods &= ignored >= kManyIgnored;
}

Weight Sources::weight_of(const SourceEntry& entry, const Usage& unreported) const {
  const double expected = usual(entry.history);
  const double demand = is_settled() ? entry.demand(expected) : entry.recent.asked;
  const double asked = demand + unreported.requests.asked;
  // A busy pool is all eager once answers slow down. A client with a request now and then has no such excuse.
  const double eager =
      std::min<double>(entry.eager + unreported.eager, asked) - kGrowth * std::max(expected - 1, 0.0);
  const double excess = beyond(asked + (kEagerCost - 1) * std::max(eager, 0.0), expected) / kFree;
  if (entry.floods ? asked > kGrowth * expected
                   : header_->under_attack && entry.eagerness > 2 * kManyIgnored && excess > 1)
    return kFlooder;
  // It may open a connection for each request that it has earned, and for each retry of one. If it does so
  // here, it does so at the other gateways too.
  const double retries = entry.recent.asked - demand;
  const double opened =
      std::max(entry.handshakes - retries, entry.opened > kOpenedForEachRepeat ? demand : 0);
  const double too_many = opened - kGrowth * expected - 2 * std::sqrt(1 + expected);
  if (too_many > 1 && entry.opened > kOpenedForEachRepeat * entry.repeats)
    return doublings(too_many, kChurner, kFlooder - 1);
  return doublings(excess, kHeavy, kChurner - 1);
}

Standing Sources::standing_of(const SourceEntry& entry) const {
  constexpr double kAFew = 2.5;
  constexpr double kMany = 8;
  constexpr double kStrangersRetries = 2;
  constexpr Duration kVisit = 30s;
  const double rate = entry.history / span_s();
  const double expected = rate * SourceEntry::kHistoryS;
  const double asked =
      entry.lately.asked -
      std::min<double>(entry.lately.refused, std::max(kStrangersRetries, SourceEntry::kRetries * expected));
  const bool is_within = beyond(asked, expected) < kAFew;
  if (entry.history > kAFew && is_within) {
    if (entry.history < kMany || rate < kRegularRate || entry.updated < entry.crowd_until)
      return Standing::occasional;
    return rate < 1 ? Standing::regular : Standing::busy;
  }
  // A visit's first request earns a history only while there is room. If that counted for its next step, the
  // Baseline would never see what such a step looks like during a flood.
  if (entry.history > 0.5 && is_within && entry.updated - entry.first_seen > kVisit)
    return Standing::returning;
  if (asked < 0.5) return Standing::unseen;
  if (entry.lately.is_mostly_rejected()) return Standing::rejected;
  return asked < kAFew ? Standing::seen : asked < kMany ? Standing::frequent : Standing::persistent;
}

Sources::Judgement Sources::judge(SourceId id, const Usage& unreported, Instant now, Random* random) const {
  const SourceEntry entry = read(id.value, now);
  const double expected = usual(entry.history);
  Judgement judged{.weight = weight_of(entry, unreported),
                   .standing = standing_of(entry),
                   .has_past = kBeyondAnyPast * expected > entry.recent.asked,
                   .is_pressing = entry.pressing_since != Instant() && now - entry.pressing_since > kSettling,
                   .is_limited = entry.is_limited(),
                   .probed_until = entry.probed_until};
  judged.gave_way = judged.weight < kHeavy && judged.standing < Standing::occasional &&
                    entry.lately.refused - entry.lately.excused > std::max(entry.lately.served, 0.5F);
  if (judged.weight == 0) return judged;
  // They get no more than the address would have had without its bot.
  if (const double plain = entry.recent.plain + unreported.requests.plain + 1; entry.recent.odd > plain)
    judged.of_neighbours = doublings(beyond(plain, expected) / kFree, kHeavy, kChurner - 1);
  if (random != nullptr && judged.weight < kFlooder && expected > kFree && is_settled() &&
      random->chance(expected / (entry.demand(expected) + unreported.requests.asked))) {
    judged.weight = 0;
    judged.standing = entry.updated < entry.crowd_until ? Standing::occasional : Standing::busy;
    judged.is_earned = true;
  }
  return judged;
}

bool Sources::is_banned(SourceId id, Instant now) const {
  const SourceEntry* found = find(id.value);
  return found != nullptr && now < found->banned_until;
}

void Sources::add(SourceEntry& entry, const Activity& requests) {
  if (entry.first_seen == Instant() && entry.history == 0) entry.first_seen = entry.updated;
  // The mesh may have room while the service that it floods has none.
  const bool gives_way = entry.recent.refused - entry.recent.excused + entry.barred > kFree;
  entry.add(requests, header_->is_full || entry.floods || gives_way || entry.is_limited() ? 0 : 1);
  entry.lately += requests;
  if (requests.spared > 0) entry.shared_until = entry.updated + kNeighboursGap;
}

void Sources::record(SourceId id, const Activity& requests, Instant now, float earlier) {
  SourceEntry& entry = place(id.value, now);
  entry.history += earlier;
  entry.arrears -= earlier;
  entry.lately += {.asked = earlier, .served = earlier};
  add(entry, requests);
}

float Sources::untold(SourceId id) const {
  const SourceEntry* found = find(id.value);
  return found != nullptr ? found->untold : 0;
}

void Sources::note_told(SourceId id) {
  if (SourceEntry* found = find(id.value)) found->untold = 0;
}

void Sources::watch_pressure(SourceEntry& entry) const {
  const bool presses =
      waste_of(entry) > std::max(use_of(entry), kLeastWaste + kBeyondAnyPast * entry.history / span_s());
  if (presses && entry.pressing_since == Instant()) entry.pressing_since = entry.updated;
  // It is served more as soon as its fellows are limited, and that must not clear it.
  if (waste_of(entry) < kLeastWaste) entry.pressing_since = {};
}

std::optional<std::uint32_t> Sources::limit_for(SourceId id, std::uint32_t pool, Instant now) {
  const SourceEntry* found = find(id.value);
  if (found == nullptr || found->pressing_since == Instant()) return std::nullopt;
  SourceEntry& entry = place(id.value, now);
  const bool was_there = entry.pressing_since - entry.first_seen > kPatience && entry.limited == Instant();
  if (now - std::max(entry.pressing_since, entry.limited) < (was_there ? kNeighboursGap : kPatience) ||
      now < std::max(entry.shared_until, entry.banned_until))
    return std::nullopt;
  // Any more, and a few such sources would keep every permit taken, so that clients had to wait.
  const double limit = 1 + entry.history / span_s() + use_of(entry) / 2;
  // A pool whose requests the application accepts may be a merchant's, however many of them find no room.
  const bool churns = entry.let_in > kOpenedForEachRepeat * entry.repeats + 2 * (pool + 1);
  const bool is_unwanted = entry.lately.is_mostly_rejected() || entry.blocked > entry.recent.asked;
  if (!churns && (!is_unwanted || waste_of(entry) < kRefusalsInAHandshake * limit)) return std::nullopt;
  entry.limited = now;
  return static_cast<std::uint32_t>(std::lround(limit));
}

Sources::Finding Sources::record(SourceId id, const Usage& usage, std::uint32_t pool, Instant now) {
  SourceEntry& entry = place(id.value, now);
  const float history = entry.history;
  add(entry, usage.requests);
  entry.untold = std::max(entry.untold + entry.history - history, 0.0F);
  const float unforced = usage.handshakes - usage.moved;
  entry.handshakes = std::max(entry.handshakes + unforced, 0.0F);
  entry.opened = std::max(entry.opened + unforced, 0.0F);
  entry.let_in = std::max(entry.let_in + unforced - usage.resets, 0.0F);
  entry.resets += usage.resets;
  entry.barred += usage.barred;
  entry.blocked += usage.blocked;
  watch_pressure(entry);
  entry.concurrency =
      std::max(std::min(entry.concurrency, entry.lately.asked), std::max(pool, 1U) * usage.streams);
  const bool is_small = entry.concurrency <= kSmallPool;
  entry.eager += usage.eager;
  entry.repeats += usage.repeats;
  const float eagerness =
      entry.eagerness + (usage.eager - kIgnoredShare * usage.repeats) / (1 - kIgnoredShare);
  entry.eagerness = is_small ? std::clamp(eagerness, 0.0F, 4 * kManyIgnored) : 0;
  const float ignored = unexcused(usage.ignored, entry);
  if (usage.requests.refused + ignored == 0) return Finding::none;

  // Only the last few dozen refusals count, so that a source that mends its ways is soon believed. They are
  // thinned before the new ones are added, of which the next summary may yet call some ignored.
  const float kept = std::min(1.0F, 4 * kManyIgnored / std::max(entry.ignored, 1.0F));
  entry.refused = entry.refused * kept + usage.requests.refused;
  entry.ignored = entry.ignored * kept + ignored;
  entry.ignored_recently += ignored;
  const bool ignores = entry.ignored >= kManyIgnored &&
                       entry.ignored > kIgnoredShare * (entry.refused - usage.requests.refused);
  const bool relentless = entry.ignored_recently > kBanRate * kRecentS * entry.concurrency;
  entry.floods = ignores && (is_small || relentless);
  if (!entry.floods || now < entry.banned_until) return Finding::none;
  if (relentless && now >= entry.shared_until) {
    if (now > entry.probed_until + kProbeExpiry) entry.probed_until = now + kProbe;
    if (now > entry.probed_until + kProbeReport) {
      entry.banned_until = now + kBan;
      return Finding::ban;
    }
  }
  if (ignored == 0 || to_seconds(now - entry.told) < SourceEntry::kHistoryS / 4) return Finding::none;
  entry.told = now;
  return Finding::flooder;
}

bool Sources::is_crowd(SourceId id, std::uint32_t pool, Instant now) const {
  return pool > kAnyPool && pool > kAnyPool + 2 * repeats(id, now) / span_s();
}

void Sources::record_neighbour(SourceId id, Instant now) {
  place(id.value, now).shared_until = now + kNeighboursGap;
}

void Sources::pardon(SourceId id, Instant now) {
  SourceEntry& entry = place(id.value, now);
  entry.banned_until = entry.probed_until = entry.pressing_since = {};
  entry.refused = entry.ignored = entry.ignored_recently = entry.eagerness = 0;
  entry.floods = false;
}

void Sources::record_flooder(SourceId id, Instant now) {
  SourceEntry& entry = place(id.value, now);
  const float added = std::max(0.0F, 3 * kManyIgnored - entry.ignored);
  entry.ignored += added;
  entry.refused += added;
  entry.floods = entry.ignored > kIgnoredShare * entry.refused;
  entry.told = now;
}

std::vector<std::pair<SourceId, float>> Sources::regulars(double least, Instant now) const {
  constexpr size_t kMostRegulars = 50'000;
  std::vector<std::pair<SourceId, float>> result;
  for (const auto [id, per_s] : usual_rates(least, kMostRegulars, now)) {
    if (!read(id, now).floods && !is_pool({id})) result.emplace_back(SourceId{id}, per_s);
  }
  return result;
}

}  // namespace seawall::admission
