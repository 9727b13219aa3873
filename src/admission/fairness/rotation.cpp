#include "admission/fairness/rotation.hpp"

namespace seawall::admission {
namespace {

struct Level {
  int bits;
  double free_bans;
};
constexpr Level kSite{48, 2};
constexpr Level kProvider{32, 8};

constexpr double kFewStrangers = 4;
/// Of a provider's usual strangers, times the growth in all other networks.
constexpr double kSurge = 4;
/// On top of that, in kRecentS.
constexpr double kFreeStrangers = 32;
constexpr size_t kMostCounted = 1U << 18;
constexpr Duration kPoolingLasts = 1min;
/// Until this age the table believes all that it sees while there is room.
constexpr double kTrustingAgeS = 30;
/// The entry for all networks together.
constexpr std::uint64_t kAll = 1;

}  // namespace

std::optional<SourceId> Rotations::pool_around(const IpAddress& client, Instant now) const {
  if (client.is_v4()) return std::nullopt;
  for (const Level& level : {kProvider, kSite}) {
    const SourceId network = source_of(client, level.bits);
    if (const RotationEntry* entry = find(network.value); entry != nullptr && now < entry->pooled_until)
      return network;
  }
  return std::nullopt;
}

// As in the Baseline, a surge that stays within the caps enters the history only slowly.
void Rotations::count(RotationEntry& entry, double credit) const {
  const double believed = 2 * usual(entry.history) + kFree;
  if (age_s() > kTrustingAgeS) credit *= std::min(1.0, believed / (entry.recent.asked + 1));
  entry.add({.asked = 1, .served = 1}, credit);
}

void Rotations::record_stranger(const IpAddress& client, Instant now) {
  RotationEntry& site = place(source_of(client, kSite.bits).value, now);
  if (++site.strangers > kFewStrangers) site.pooled_until = now + kPoolingLasts;
  if (now < site.pooled_until) return;  // One /48 says nothing of its provider.

  const double credit = header_->is_full ? 0 : 1;
  const RotationEntry all = read(kAll, now);
  RotationEntry& provider = place(source_of(client, kProvider.bits).value, now);
  const double expected = usual(provider.history);
  const double others_growth =
      (all.recent.asked - provider.recent.asked) / (std::max(usual(all.history) - expected, 0.0) + kFree);
  count(provider, credit);
  if (provider.recent.asked > kSurge * std::max(others_growth, 1.0) * expected + kFreeStrangers)
    provider.pooled_until = now + kPoolingLasts;
  if (now >= provider.pooled_until) count(place(kAll, now), credit);
}

void Rotations::record_ban(SourceId source, Instant now) {
  const Prefix banned = prefix_of(source);
  for (const Level& level : {kSite, kProvider}) {
    if (banned.address().is_v4() || banned.length() <= level.bits) continue;
    RotationEntry& entry = place(source_of(banned.address(), level.bits).value, now);
    if (++entry.bans > level.free_bans) entry.pooled_until = now + kPoolingLasts;
  }
}

void Rotations::keep_pooled(SourceId pool, Instant now) {
  place(pool.value, now).pooled_until = now + kPoolingLasts;
}

void RotationWatch::on_opened(const IpAddress& client, Instant now) {
  if (client.is_v4()) return;
  if (to_seconds(now - counted_since_) > SourceEntry::kHistoryS || counted_.size() > kMostCounted) {
    counted_ = {};
    counted_since_ = now;
  }
  const SourceId own = source_of(client);
  if (!sources_.has_history(own, now) && counted_.insert(own).second) rotations_.record_stranger(client, now);
}

void RotationWatch::on_usage(SourceId source, const Usage& usage, Instant now) {
  const Prefix prefix = prefix_of(source);
  if (prefix.address().is_v4()) return;
  if (!is_pool(source)) {
    const auto pool = rotations_.pool_around(prefix.address(), now);
    if (pool && usage.requests.served > 0) sources_.record_neighbour(*pool, now);
    return;
  }
  // A /32 may be all the customers of a provider.
  if (prefix.length() == kProvider.bits) sources_.record_neighbour(source, now);
  if (sources_.is_banned(source, now) || sources_.judge(source, {}, now).weight > 0)
    rotations_.keep_pooled(source, now);
}

}  // namespace seawall::admission
