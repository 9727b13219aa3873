#include "admission/sources.hpp"

#include <absl/base/internal/endian.h>

#include <bit>
#include <span>

#include "base/random.hpp"

namespace seawall::admission {
namespace {

constexpr size_t kWays = 4;
constexpr std::uint64_t kV4 = 0xffff'ffff'0000'0000;  // no unicast /64 begins so

/// The recent use that is free to anyone.
constexpr float kFree = 6;
/// A source may exceed its history by this factor, and by what chance explains.
constexpr float kGrowth = 1.25;
/// A churner opens more. A client whose every request is refused, and retried twice on new connections,
/// opens 2.
constexpr float kOpenedForEachRepeat = 4;

// A flooder has answered many refusals, and over this share of all, by asking again at once. A pipeline of
// four that is refused whole stays under it.
constexpr float kManyIgnored = 8;
constexpr float kIgnoredShare = 0.8;
/// In a larger pool some request is always ready for a connection that comes free, so that proves nothing.
constexpr std::uint32_t kSmallPool = 32;
/// Ignored refusals a second on each connection. A pool that is sized for answers never gets near it.
constexpr float kBanRate = 20;

}  // namespace

SourceId source_of(const IpAddress& address) {
  return {address.is_v4() ? kV4 | address.v4() : absl::big_endian::Load64(address.bytes().data())};
}

IpAddress address_of(SourceId source) {
  if ((source.value & kV4) == kV4) return IpAddress::from_v4(static_cast<std::uint32_t>(source.value));
  std::array<std::uint8_t, 16> bytes{};
  absl::big_endian::Store64(bytes.data(), source.value);
  return IpAddress::from_bytes(bytes);
}

size_t Sources::bytes_for(size_t capacity) {
  return sizeof(Header) + std::bit_ceil(std::max(capacity, kWays)) * sizeof(Entry);
}

Sources::Sources(std::span<std::uint8_t> memory)
    : header_(reinterpret_cast<Header*>(memory.data())),
      entries_(reinterpret_cast<Entry*>(header_ + 1), (memory.size() - sizeof(Header)) / sizeof(Entry)) {}

size_t Sources::set_of(SourceId id) const {
  return Random(id.value ^ header_->seed).below(entries_.size() / kWays) * kWays;
}

const Sources::Entry* Sources::find(SourceId id) const {
  const auto set = entries_.subspan(set_of(id), kWays);
  const auto found = std::ranges::find(set, id, &Entry::id);
  return found == set.end() ? nullptr : &*found;
}

Sources::Entry& Sources::place(SourceId id, Instant now) {
  const auto set = entries_.subspan(set_of(id), kWays);
  if (const auto found = std::ranges::find(set, id, &Entry::id); found != set.end()) return *found;
  const auto notability = [this, now](Entry entry) {
    fade(entry, now);
    return std::pair(now < entry.banned_until,
                     entry.recent[0] + entry.recent[1] + entry.history[0] + entry.ignored);
  };
  return *std::ranges::min_element(set, {}, notability) = {.id = id, .updated = now};
}

void Sources::fade(Entry& entry, Instant now) const {
  now = std::max(now, entry.updated);  // a shard may have read its clock first
  const auto age_s = static_cast<float>(to_seconds(now - std::exchange(entry.updated, now)));
  const float fast = std::exp(-age_s / static_cast<float>(kRecentS));
  const float slow = std::exp(-age_s / static_cast<float>(kHistoryS));
  for (float& count : entry.recent) count *= fast;
  const auto past = static_cast<float>(
      std::exp((std::exchange(entry.history_at_s, header_->roomy_s) - header_->roomy_s) / kHistoryS));
  for (float& count : entry.history) count *= past;
  for (float* count : {&entry.opened, &entry.repeats, &entry.refused, &entry.ignored}) *count *= slow;
  entry.ignored_recently *= fast;
  entry.floods &= entry.ignored >= kManyIgnored;
}

Sources::Entry Sources::read(SourceId id, Instant now) const {
  const Entry* found = find(id);
  if (found == nullptr) return {};
  Entry entry = *found;
  fade(entry, now);
  return entry;
}

// A young gateway takes its whole life for the history, so that its first clients are no newcomers for long.
double Sources::history_s() const {
  return std::max(2 * kRecentS, -kHistoryS * std::expm1(-header_->roomy_s / kHistoryS));
}

Weight Sources::weight_of(const Entry& entry, Resource resource, float unreported) const {
  const auto usual = [&](Resource of) {
    return entry.history[index_of(of)] * kRecentS / (of == Resource::requests ? history_s() : kHistoryS);
  };
  const auto beyond = [&](Resource of) { return entry.recent[index_of(of)] - kGrowth * usual(of); };
  const auto doublings = [](double excess, int first, int last) {
    return static_cast<Weight>(std::min<double>(first + std::log2(excess), last));
  };
  const double over = beyond(resource) + unreported;
  const double excess = (over - 2 * std::sqrt(usual(resource))) / kFree;
  if (resource == Resource::requests) {
    if (entry.floods ? over > 0 : header_->under_attack && entry.eagerness > 2 * kManyIgnored && excess > 1)
      return kFlooder;
    const double handshakes = beyond(Resource::handshakes) - 2 * std::sqrt(1 + usual(Resource::handshakes));
    if (handshakes > 1 && entry.opened > kOpenedForEachRepeat * entry.repeats)
      return doublings(handshakes, kChurner, kFlooder - 1);
  }
  return excess <= 1 ? 0 : doublings(excess, kHeavy, kChurner - 1);
}

Weight Sources::weigh(SourceId id, Resource resource, float unreported, Instant now) const {
  return weight_of(read(id, now), resource, unreported);
}

bool Sources::is_banned(SourceId id, Instant now) const {
  const Entry* found = find(id);
  return found != nullptr && now < found->banned_until;
}

float Sources::repeats(SourceId id, Instant now) const {
  return read(id, now).repeats;
}

void Sources::count_time(Duration elapsed, bool had_room) {
  header_->is_full = !had_room;
  header_->roomy_s += had_room ? to_seconds(elapsed) : 0;
}

Sources::Finding Sources::record(SourceId id, const Usage& usage, std::uint32_t pool, Instant now) {
  Entry& entry = place(id, now);
  fade(entry, now);
  std::ranges::transform(entry.recent, usage.asked, entry.recent.begin(), std::plus());
  if (!header_->is_full && !entry.floods)
    std::ranges::transform(entry.history, usage.served, entry.history.begin(), std::plus());
  entry.opened += usage.asked[index_of(Resource::handshakes)];
  entry.repeats += usage.repeats;
  const float eagerness =
      entry.eagerness + (usage.eager - kIgnoredShare * usage.repeats) / (1 - kIgnoredShare);
  entry.eagerness = pool <= kSmallPool ? std::clamp(eagerness, 0.0F, 4 * kManyIgnored) : 0;
  if (usage.refused + usage.ignored == 0) return Finding::none;

  // Only the last few dozen refusals count, so that a source that mends its ways is soon believed. They are
  // thinned before the new ones are added, of which the next summary may yet call some ignored.
  const float kept = std::min(1.0F, 4 * kManyIgnored / std::max(entry.ignored, 1.0F));
  entry.refused = entry.refused * kept + usage.refused;
  entry.ignored = entry.ignored * kept + usage.ignored;
  entry.ignored_recently += usage.ignored;
  const bool ignores =
      entry.ignored >= kManyIgnored && entry.ignored > kIgnoredShare * (entry.refused - usage.refused);
  const bool relentless = entry.ignored_recently > kBanRate * kRecentS * std::max(pool, 1U);
  entry.floods = ignores && (pool <= kSmallPool || relentless);
  if (!entry.floods || now < entry.banned_until) return Finding::none;
  if (relentless) {
    entry.banned_until = now + kBan;
    return Finding::ban;
  }
  if (usage.ignored == 0 || to_seconds(now - entry.told) < kHistoryS / 4) return Finding::none;
  entry.told = now;
  return Finding::flooder;
}

void Sources::record_flooder(SourceId id, Instant now) {
  Entry& entry = place(id, now);
  fade(entry, now);
  const float added = std::max(0.0F, 3 * kManyIgnored - entry.ignored);
  entry.ignored += added;
  entry.refused += added;
  entry.floods = entry.ignored > kIgnoredShare * entry.refused;
  entry.told = now;
}

std::vector<std::pair<SourceId, float>> Sources::regulars(float least, Instant now) const {
  const auto span_s = static_cast<float>(history_s());
  std::vector<std::pair<SourceId, float>> result;
  for (Entry entry : entries_) {
    if (entry.history[0] < least * span_s) continue;
    fade(entry, now);
    if (!entry.floods && entry.history[0] >= least * span_s)
      result.emplace_back(entry.id, entry.history[0] / span_s);
  }
  return result;
}

void Sources::restore(SourceId id, float rate, Instant now) {
  Entry& entry = place(id, now);
  fade(entry, now);
  entry.history[0] = rate * static_cast<float>(history_s());
}

}  // namespace seawall::admission
