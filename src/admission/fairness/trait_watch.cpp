#include "admission/fairness/trait_watch.hpp"

#include <set>

namespace seawall::admission {
namespace {

constexpr size_t kListedForEachTrait = 4;
/// Each request is compared with those that lack a text.
constexpr size_t kMostWatched = 1000;
constexpr Duration kWantedFor = 10s;

double excess_of(const Baseline::Rates& rates) {
  return rates.now - rates.usual;
}

}  // namespace

void TraitWatch::review(const News& news, Instant now) {
  std::set<std::pair<double, TraitValue>, std::greater<>> by_excess;
  const auto consider = [&](TraitValue value) {
    if (baseline_.is_outgrown(value, now)) by_excess.emplace(excess_of(baseline_.rates(value, now)), value);
  };
  for (const auto& activity : news.traits()) consider({activity.id()});
  for (auto& [value, watched] : watched_) {
    if (std::exchange(watched.is_outgrown, false)) consider(value);
  }

  std::map<Trait, size_t> listed;
  for (const auto& [excess, value] : by_excess) {
    if (++listed[trait_of(value)] > kListedForEachTrait) continue;
    watched_[value].is_outgrown = true;
    if (const std::string_view pool = Baseline::text_of_pool(value); !pool.empty())
      watched_[value].text = pool;
  }
  std::erase_if(watched_, [&](const auto& each) {
    return !each.second.is_outgrown && now >= each.second.wanted_until;
  });
}

std::vector<TraitValue> TraitWatch::unnamed() const {
  std::vector<TraitValue> values;
  for (const auto& [value, watched] : watched_) {
    if (!watched.text) values.push_back(value);
  }
  return values;
}

void TraitWatch::name(TraitValue value, const std::string& text) {
  if (const auto found = watched_.find(value); found != watched_.end()) found->second.text = text;
}

std::vector<TraitWatch::Value> TraitWatch::outgrown(Instant now) const {
  std::vector<Value> values;
  for (const auto& [value, watched] : watched_) {
    if (watched.is_outgrown && watched.text && baseline_.is_outgrown(value, now))
      values.push_back({value, watched.text, baseline_.rates(value, now)});
  }
  std::ranges::sort(values, std::greater(), [](const Value& each) { return excess_of(each.rates); });
  return values;
}

std::vector<TraitWatch::Value> TraitWatch::busiest(Trait trait, size_t count, Instant now) {
  std::vector<Value> values;
  for (const std::uint64_t id : baseline_.ids_used_since(now - kWantedFor)) {
    if (trait_of({id}) == trait && (id & kSingleValue) != 0)
      values.push_back({{id}, {}, baseline_.rates({id}, now)});
  }
  const auto end = values.begin() + std::min(count, values.size());
  std::ranges::partial_sort(values, end, std::greater(), [](const Value& each) { return each.rates.now; });
  values.erase(end, values.end());
  for (Value& each : values) {
    if (watched_.size() >= kMostWatched && !watched_.contains(each.value)) continue;
    Watched& watched = watched_[each.value];
    watched.wanted_until = now + kWantedFor;
    each.text = watched.text;
  }
  return values;
}

}  // namespace seawall::admission
