#include "admission/baseline.hpp"

namespace seawall::admission {
namespace {

/// Until this age it believes all that it sees.
constexpr double kTrustingAgeS = 30;

/// In doublings of the odds, from one trait.
constexpr double kMostEvidence = 11;

/// Traits repeat each other, as an agent and its fingerprint do. So on either side the strongest counts in
/// full, and each further one half as much as the last. It reorders them.
double combine(std::span<double> evidence) {
  std::ranges::sort(evidence, std::greater(), [](double each) { return std::abs(each); });
  double sum = 0;
  std::array<double, 2> say{1, 1};
  for (const double each : evidence) {
    double& side = say[each > 0 ? 1 : 0];
    sum += side * each;
    side /= 2;
  }
  return sum;
}

struct Pool {
  double below_per_s;
  std::string_view text;
};
constexpr auto kPools = std::to_array<Pool>(
    {{0.5 / BaselineEntry::kHistoryS, "(new values)"}, {0.2, "(rare values)"}, {2, "(uncommon values)"}});

}  // namespace

double Baseline::growth(const BaselineEntry& entry) const {
  const double one = usual(1);
  const double expected = one * entry.history;
  const double excess = entry.demand(expected) - expected - 2 * std::sqrt(expected + 1);
  return std::max(excess, 0.0) / (expected + one) + (kGrowth - 1);
}

std::optional<TraitValue> Baseline::pool_of(Trait trait, const BaselineEntry& entry) const {
  const double expected = usual(entry.history);
  if (trait >= Trait::connection || beyond(entry.demand(expected), expected) > kFree) return std::nullopt;
  for (size_t pool = 0; pool < kPools.size(); ++pool) {
    if (expected < kPools[pool].below_per_s * kRecentS)
      return {{index_of(trait) << kTraitShift | (pool + 1)}};
  }
  return std::nullopt;
}

std::optional<TraitValue> Baseline::pool_of(TraitValue value, Instant now) const {
  return pool_of(trait_of(value), read(value.value, now));
}

std::string_view Baseline::text_of_pool(TraitValue value) {
  const std::uint64_t pool = value.value % (2 * kSingleValue) - 1;
  return pool < kPools.size() ? kPools[pool].text : "";
}

Weight Baseline::weigh(const Traits& traits, bool is_known, Instant now) const {
  if (!is_settled()) return 0;
  const auto growth_of = [&](TraitValue value) {
    const BaselineEntry entry = read(value.value, now);
    const auto pool = pool_of(trait_of(value), entry);
    return growth(pool ? read(pool->value, now) : entry);
  };
  // An address cannot be borrowed, so nothing that a flood shares with it counts.
  if (is_known && growth_of(traits[Trait::standing]) < 1) return 0;

  const double whole = growth(read(kAll.value, now));
  std::array<double, kTraits> evidence{};  // in doublings, like the odds
  std::ranges::transform(traits, evidence.begin(), [&](TraitValue value) {
    return std::min(std::log2(growth_of(value) / whole), kMostEvidence);
  });
  const double unlikeness = combine(std::span(evidence).first(index_of(Trait::network)));
  const double odds = std::log2(whole) + combine(evidence);
  if (odds <= 1) return 0;
  // An excess that asks for just what clients do is a crowd of newcomers, which the door keeps to those that
  // fit.
  if (unlikeness <= 1) return kNewcomer;
  return static_cast<Weight>(std::min<double>(kHeavy + odds, kChurner - 1));
}

// A flood that stays just within the caps must not become the baseline. So a value's history at most triples
// in kHistoryS, unless all demand is growing with it.
void Baseline::record(TraitValue value, const Activity& activity, Instant now) {
  // Made-up values must not push out rare ones. Their pool counts them.
  if (header_->is_full && activity.asked < 2 && (value.value & kSingleValue) != 0 &&
      find(value.value) == nullptr)
    return;
  BaselineEntry& entry = place(value.value, now);
  double credit = header_->is_full ? 0 : 1;
  const double expected = usual(entry.history);
  const double served = entry.recent.served + activity.served;
  if (credit > 0 && served > 2 * expected + kFree && value != kAll && age_s() > kTrustingAgeS) {
    const double believed = std::max(2.0, 1 + growth(read(kAll.value, now))) * expected + kFree;
    credit = std::min(1.0, believed / served);
  }
  entry.add(activity, credit);
}

Baseline::Rates Baseline::rates(TraitValue value, Instant now) const {
  const BaselineEntry entry = read(value.value, now);
  return {entry.recent.asked / kRecentS, entry.history / span_s()};
}

bool Baseline::is_outgrown(TraitValue value, Instant now) const {
  const BaselineEntry entry = read(value.value, now);
  const double expected = usual(entry.history);
  return is_settled() && beyond(entry.demand(expected), 2 * expected) > kFree &&
         growth(entry) > 2 * growth(read(kAll.value, now));
}

}  // namespace seawall::admission
