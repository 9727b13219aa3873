#include "admission/fairness/weigher.hpp"

namespace seawall::admission {
namespace {

/// In one summary. Heavy sources come early in each tick, so they are among them.
constexpr size_t kMostSources = 4096;
/// Further values in one summary are all counted as one.
constexpr size_t kMostTraitValues = 16'384;
constexpr std::uint64_t kFurtherValues = ~std::uint64_t{0};
constexpr size_t kMostTextBytes = 512;
/// From here up, a request's traits put the odds that it belongs to the excess at eight to one or more.
constexpr Weight kSuspect = kHeavy + 3;

Traits all_traits_of(const Request& request) {
  Traits traits = request.traits;
  if (request.standing < Standing::occasional)
    traits.set(Trait::newcomer, traits[Trait::software].value ^ std::rotl(traits[Trait::route].value, 17));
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
    if (value == Baseline::kKnown) continue;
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
  usage.streams = std::max<float>(usage.streams, request.peak_streams);
  const Sources::Judgement judged = histories_.sources.judge(request.source, usage, now, &random);
  Weight weight = judged.weight;
  request.probed_until = judged.probed_until;
  request.standing = judged.standing;
  if (weight >= kHeavy && allowance.is_short) {
    const bool is_odd = histories_.baseline.is_odd(request.traits, now);
    ++(is_odd ? usage.requests.odd : usage.requests.plain);
    if (!is_odd && !request.eager && judged.of_neighbours < weight) {
      weight = judged.of_neighbours;
      request.standing = Standing::seen;
    }
  }
  request.is_from_bot = weight >= kBot;

  // One that is behind everybody already must not make those who look like it suspect.
  const Traits traits = all_traits_of(request);
  count_traits(traits, weight >= kChurner ? Activity{.set_aside = 1} : Activity{.asked = 1});
  if (weight < kChurner && allowance.is_short) {
    const Weight of_traits = histories_.baseline.weigh(traits, now);
    // A merchant whose business has shot up has traits that have outgrown their baseline too.
    request.is_from_bot = of_traits >= kSuspect && (weight < kHeavy || !judged.has_past);
    if (of_traits != kNewcomer || allowance.swamped) weight = std::max(weight, of_traits);
  }
  if (judged.is_pressing && weight < kHeavy && !judged.is_earned) ++usage.requests.spared;
  // A busy pool may be a new merchant's. If it lost its connections, it would become a churner.
  const bool wastes_socket = request.is_from_bot && judged.weight < kHeavy;
  request.loses_connection =
      (judged.is_limited && weight >= kHeavy) || (allowance.short_of_connections && wastes_socket);
  return weight;
}

void Weigher::count(const Request& request, Weight weight, const Activity& activity) {
  if (!request.is_weighed()) return;
  Usage& usage = usage_of(request.source);
  usage.requests += activity;
  if (weight >= kHeavy) usage.barred += activity.excused;
  if (weight < kChurner || activity.refused > 0) count_traits(all_traits_of(request), activity);
}

void Weigher::count_moved(const Request& request) {
  if (request.is_weighed()) ++usage_of(request.source).moved;
}

void Weigher::count_blocked(Request& request, Instant now) {
  ++usage_of(request.source).blocked;
  const Sources::Judgement judged = histories_.sources.judge(request.source, {}, now);
  request.standing = judged.standing;
  request.loses_connection = judged.is_limited;
  count_traits(all_traits_of(request), {.refused = 1, .set_aside = 1});
}

void Weigher::name(const Request& request, const TraitTexts& texts, std::vector<TraitValue>& unnamed) {
  if (unnamed.empty() || !request.is_weighed()) return;
  std::erase_if(unnamed, [&, traits = all_traits_of(request)](TraitValue value) {
    const Trait trait = trait_of(value);
    if (traits[trait] != value) return false;
    std::string text = texts.text_of(trait);
    if (trait == Trait::newcomer) text = texts.text_of(Trait::route) + "; " + texts.text_of(Trait::agent);
    if (trait == Trait::connection) text = request.first ? "new" : "used";
    if (trait == Trait::standing) text = name_of(request.standing);
    text.resize(std::min(text.size(), kMostTextBytes));
    texts_.push_back({value, {text.begin(), text.end()}});
    return true;
  });
}

std::optional<Sources::Judgement> Weigher::weigh_connection(SourceId source, Instant now) {
  ++usage_of(source).handshakes;
  if (histories_.sources.is_banned(source, now)) return std::nullopt;
  return histories_.sources.judge(source, {}, now);
}

void Weigher::summarize(Summary& summary) {
  for (const auto& [source, usage] : usage_) summary.usage.push_back({source, usage});
  for (const auto& [value, activity] : traits_) summary.traits.push_back({value, activity});
  summary.texts = std::exchange(texts_, {});
  usage_.clear();
  traits_.clear();
}

}  // namespace seawall::admission
