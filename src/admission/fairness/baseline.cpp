#include "admission/fairness/baseline.hpp"

namespace seawall::admission {
namespace {

/// Until this age it believes all that it sees.
constexpr double kTrustingAgeS = 30;

/// In doublings of the odds, from one trait.
constexpr double kMostEvidence = 11;

/// By trait, in doublings of the odds.
using Evidence = std::array<double, kTraits>;

double doublings(double growth, double among) {
  return std::min(std::log2(growth / among), kMostEvidence);
}

BaselineEntry with_all(BaselineEntry entry) {
  entry.recent.asked += entry.recent.set_aside;
  return entry;
}

/// Traits repeat each other, as an agent and its fingerprint do. So on either side the strongest counts in
/// full, and each further one half as much as the last.
double combine(Evidence evidence) {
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
  if (trait >= Trait::connection || beyond(with_all(entry).demand(expected), expected) > kFree)
    return std::nullopt;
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

std::optional<TraitValue> Baseline::total_of(TraitValue value) {
  if (trait_of(value) == Trait::route) return kAll;
  return trait_of(value) == Trait::newcomer ? std::optional(kStrangers) : std::nullopt;
}

BaselineEntry Baseline::read_pooled(TraitValue value, Instant now) const {
  const BaselineEntry entry = read(value.value, now);
  const auto pool = pool_of(trait_of(value), entry);
  return pool ? read(pool->value, now) : entry;
}

Weight Baseline::weigh(const Traits& traits, Instant now) const {
  if (!is_settled()) return 0;
  const auto growth_of = [&](TraitValue value) { return growth(read_pooled(value, now)); };
  // An address cannot be borrowed, so nothing that a flood shares with it counts.
  const bool is_known = traits[Trait::newcomer] == kKnown;
  if (is_known && growth_of(traits[Trait::standing]) < 1) return 0;

  const double whole = growth(read(kAll.value, now));
  Evidence evidence{};
  for (const TraitValue value : traits) {
    if (trait_of(value) != Trait::newcomer)
      evidence[index_of(trait_of(value))] = doublings(growth_of(value), whole);
  }
  // Any crowd is mostly strangers, so a stranger is unlike a crowd only by what sets it apart from the
  // others.
  Evidence unlike = evidence;
  std::fill(unlike.begin() + index_of(Trait::network), unlike.end(), 0);
  if (!is_known) {
    const double strangers = std::max(whole, growth(read(kStrangers.value, now)));
    const auto among_strangers = [&](Trait trait) { return doublings(growth_of(traits[trait]), strangers); };
    unlike[index_of(Trait::newcomer)] = evidence[index_of(Trait::newcomer)] =
        among_strangers(Trait::newcomer);
    unlike[index_of(Trait::network)] = std::max(among_strangers(Trait::network), 0.0);
    if (traits[Trait::standing] == value_of(Standing::rejected))
      unlike[index_of(Trait::standing)] = std::max(among_strangers(Trait::standing), 0.0);
  }
  const double odds = std::log2(whole) + combine(evidence);
  if (odds <= 1) return 0;
  // An excess that asks for just what clients do is a crowd of newcomers, which the door keeps to those that
  // fit.
  if (combine(unlike) <= 1) return kNewcomer;
  return static_cast<Weight>(std::min<double>(kHeavy + odds, kChurner - 1));
}

bool Baseline::is_odd(const Traits& traits, Instant now) const {
  if (!is_settled()) return false;
  const double whole = growth(with_all(read(kAll.value, now)));
  Evidence evidence{};
  std::transform(
      traits.begin(), traits.begin() + index_of(Trait::network), evidence.begin(),
      [&](TraitValue value) { return doublings(growth(with_all(read_pooled(value, now))), whole); });
  return combine(evidence) > 1;
}

// A flood that stays just within the caps must not become the baseline. So a value's history at most triples
// in kHistoryS, unless all demand is growing with it.
void Baseline::record(TraitValue value, const Activity& activity, Instant now) {
  // Made-up values must not push out rare ones. Their pool counts them.
  if (header_->is_full && activity.asked + activity.set_aside < 2 && (value.value & kSingleValue) != 0 &&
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
  const BaselineEntry entry = with_all(read(value.value, now));
  return {entry.recent.asked / kRecentS, entry.history / span_s(), entry.recent.refused / kRecentS};
}

bool Baseline::is_outgrown(TraitValue value, Instant now) const {
  const BaselineEntry entry = with_all(read(value.value, now));
  const double expected = usual(entry.history);
  return is_settled() && value != kStrangers && beyond(entry.demand(expected), 2 * expected) > kFree &&
         growth(entry) > 2 * growth(with_all(read(kAll.value, now)));
}

}  // namespace seawall::admission
