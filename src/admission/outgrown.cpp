#include "admission/outgrown.hpp"

#include <set>

namespace seawall::admission {
namespace {

constexpr size_t kListedForEachTrait = 4;

double excess_of(const Baseline::Rates& rates) {
  return rates.now - rates.usual;
}

}  // namespace

void Outgrown::review(const News& news, const Baseline& baseline, Instant now) {
  std::set<std::pair<double, TraitValue>, std::greater<>> by_excess;
  const auto consider = [&](TraitValue value) {
    if (baseline.is_outgrown(value, now)) by_excess.emplace(excess_of(baseline.rates(value, now)), value);
  };
  for (const auto& activity : news.traits()) consider({activity.id()});
  auto known = std::exchange(texts_, {});
  for (const auto& [value, text] : known) consider(value);

  std::map<Trait, size_t> listed;
  for (const auto& [excess, value] : by_excess) {
    if (++listed[trait_of(value)] > kListedForEachTrait) continue;
    const std::string_view pool = Baseline::text_of_pool(value);
    texts_[value] = pool.empty() ? std::move(known[value]) : std::string(pool);
  }
}

std::vector<TraitValue> Outgrown::unnamed() const {
  std::vector<TraitValue> values;
  for (const auto& [value, text] : texts_) {
    if (!text) values.push_back(value);
  }
  return values;
}

void Outgrown::name(TraitValue value, const std::string& text) {
  if (const auto found = texts_.find(value); found != texts_.end()) found->second = text;
}

std::vector<Outgrown::Value> Outgrown::list(const Baseline& baseline, Instant now) const {
  std::vector<Value> values;
  for (const auto& [value, text] : texts_) {
    if (text && baseline.is_outgrown(value, now))
      values.push_back({value, *text, baseline.rates(value, now)});
  }
  std::ranges::sort(values, std::greater(), [](const Value& each) { return excess_of(each.rates); });
  return values;
}

}  // namespace seawall::admission
