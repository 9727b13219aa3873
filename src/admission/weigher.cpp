#include "admission/weigher.hpp"

namespace seawall::admission {
namespace {

/// In one summary. Heavy sources come early in each tick, so they are among them.
constexpr size_t kMostSources = 4096;
/// Further values in one summary are all counted as one.
constexpr size_t kMostTraitValues = 16'384;
constexpr std::uint64_t kFurtherValues = ~std::uint64_t{0};
constexpr size_t kMostTextBytes = 512;

Traits all_traits_of(const Request& request) {
  Traits traits = request.traits;
  traits.set(Trait::connection, request.first ? 1 : 0);
  traits.set(Trait::standing, static_cast<std::uint64_t>(request.standing));
  return traits;
}

}  // namespace

Usage& Weigher::usage_of(SourceId source) {
  return usage_.size() < kMostSources || usage_.contains(source) ? usage_[source] : unlisted_ = {};
}

void Weigher::count_traits(const Traits& traits, const Activity& activity) {
  for (const TraitValue value : traits) {
    const bool fits = traits_.size() < kMostTraitValues || traits_.contains(value);
    traits_[fits ? value : value_of(trait_of(value), kFurtherValues)] += activity;
  }
}

Weight Weigher::weigh(Request& request, const Allowance& allowance, Random& random, Instant now) {
  if (!request.is_weighed()) return std::min(request.guest.value_or(0), kFlooder);
  Usage& usage = usage_of(request.source);
  ++usage.requests.asked;
  usage.repeats += request.first ? 0 : 1;
  usage.eager += request.eager ? 1 : 0;
  usage.ignored += request.eager && request.follows_refusal ? 1 : 0;
  const auto [weight, standing] = histories_.sources.judge(request.source, usage, now, &random);
  request.standing = standing;
  // It is behind everybody already, and must not make those who look like it suspect.
  if (weight >= kChurner) return weight;

  const Traits traits = all_traits_of(request);
  count_traits(traits, {.asked = 1});
  if (!allowance.is_short) return weight;
  const Weight of_traits = histories_.baseline.weigh(traits, standing >= Standing::occasional, now);
  return of_traits != kNewcomer || allowance.swamped ? std::max(weight, of_traits) : weight;
}

void Weigher::count(const Request& request, Weight weight, const Activity& activity) {
  if (!request.is_weighed()) return;
  usage_of(request.source).requests += activity;
  if (weight < kChurner) count_traits(all_traits_of(request), activity);
}

void Weigher::name(const Request& request, const TraitTexts& texts, std::vector<TraitValue>& unnamed) {
  if (unnamed.empty() || !request.is_weighed()) return;
  std::erase_if(unnamed, [&, traits = all_traits_of(request)](TraitValue value) {
    const Trait trait = trait_of(value);
    if (traits[trait] != value) return false;
    std::string text = texts.text_of(trait).substr(0, kMostTextBytes);
    if (trait == Trait::connection) text = request.first ? "new" : "used";
    if (trait == Trait::standing) text = name_of(request.standing);
    texts_.push_back({value, {text.begin(), text.end()}});
    return true;
  });
}

std::optional<Weight> Weigher::weigh_connection(SourceId source, Instant now) {
  ++usage_of(source).handshakes;
  if (histories_.sources.is_banned(source, now)) return std::nullopt;
  return histories_.sources.judge(source, {}, now).weight;
}

Weight Weigher::weigh_for_ledger(SourceId source, float cost, Instant now) {
  Usage& usage = usage_of(source);
  usage.ledger_asked += cost;
  return histories_.sources.weigh_for_ledger(source, usage, now);
}

void Weigher::summarize(Summary& summary) {
  for (const auto& [source, usage] : usage_) summary.usage.push_back({source, usage});
  for (const auto& [value, activity] : traits_) summary.traits.push_back({value, activity});
  summary.texts = std::exchange(texts_, {});
  usage_.clear();
  traits_.clear();
}

}  // namespace seawall::admission
