#include "admission/fairness/gossip.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kPeriod = 450ms;
/// The busiest come early in a period, so they have their places before these run out.
constexpr size_t kMostCounted = 1U << 14;
constexpr size_t kMostTold = 1U << 12;
/// In one period, from all other gateways together.
constexpr size_t kMostHeardOfTheServed = 1U << 14;
constexpr size_t kMostInherited = 1U << 16;

bool is_count(float count) {
  return count >= 0 && count < 1e9;
}

struct Item {
  std::uint64_t id = 0;
  Activity activity;
  float earlier = 0;

  [[nodiscard]] float size() const { return activity.asked + activity.set_aside + earlier; }
};

bool is_simply_served(const Activity& activity) {
  return activity.refused + activity.rejected + activity.spared + activity.odd + activity.plain == 0;
}

void keep_busiest(std::vector<Item>& items, size_t most) {
  if (items.size() <= most) return;
  std::ranges::nth_element(items, items.begin() + most, std::greater(), &Item::size);
  items.resize(most);
}

void tell(const Item& item, News::Activity& one) {
  const Activity& activity = item.activity;
  one.set_id(item.id);
  one.set_asked(activity.asked);
  one.set_served(activity.served);
  one.set_refused(activity.refused);
  one.set_rejected(activity.rejected);
  one.set_excused(activity.excused);
  one.set_set_aside(activity.set_aside);
  one.set_spared(activity.spared);
  one.set_odd(activity.odd);
  one.set_plain(activity.plain);
  one.set_earlier(item.earlier);
}

Activity activity_of(const News::Activity& told) {
  const Activity activity{told.asked(),     told.served(), told.refused(), told.rejected(), told.excused(),
                          told.set_aside(), told.spared(), told.odd(),     told.plain()};
  using Counts = std::array<float, sizeof activity / sizeof(float)>;
  return std::ranges::all_of(std::bit_cast<Counts>(activity), is_count) ? activity : Activity();
}

void record_all(const google::protobuf::RepeatedPtrField<News::Activity>& told, const auto& table,
                auto record) {
  constexpr int kAhead = 6;
  for (int index = 0; index < told.size(); ++index) {
    if (index + kAhead < told.size()) table.prefetch(told[index + kAhead].id());
    record(told[index]);
  }
}

void write_history(const auto& table, News::History& history, Instant now) {
  history.set_age_s(table.age_s());
  for (const auto [id, per_s] : table.usual_rates(0, kMostInherited, now)) {
    history.add_ids(id);
    history.add_per_s(per_s);
  }
}

void inherit(const News::History& history, auto& table, Instant now) {
  if (history.ids_size() != history.per_s_size() || !is_count(history.age_s())) return;
  table.inherit_age(history.age_s());
  for (int index = 0; index < history.ids_size(); ++index) {
    if (is_count(history.per_s(index))) table.restore({history.ids(index), history.per_s(index)}, now);
  }
}

}  // namespace

void Gossip::add(Activities& all, std::uint64_t id, const Activity& activity) {
  if (all.size() < kMostCounted || all.contains(id)) all[id] += activity;
}

void Gossip::add_crowd(SourceId source) {
  if (crowds_.size() < kMostTold) crowds_.insert(source.value);
}

void Gossip::tell_sources(Sources& sources, size_t others, News& news) const {
  std::vector<Item> told;
  std::vector<Item> served;
  for (const auto& [id, activity] : sources_) {
    const float earlier = std::max(sources.untold({id}) - activity.served, 0.0F);
    (is_simply_served(activity) ? served : told).push_back({id, activity, earlier});
  }
  keep_busiest(served, kMostHeardOfTheServed / std::max<size_t>(others, 1));
  told.insert(told.end(), served.begin(), served.end());
  keep_busiest(told, kMostTold);
  for (const Item& item : told) {
    tell(item, *news.add_sources());
    sources.note_told({item.id});
  }
}

std::optional<News> Gossip::take(Sources& sources, size_t others, Instant now) {
  if (now < next_ || sources_.empty()) return std::nullopt;
  next_ = now + kPeriod;
  News news;
  tell_sources(sources, others, news);
  std::vector<Item> traits;
  for (const auto& [id, activity] : traits_) traits.push_back({id, activity});
  keep_busiest(traits, kMostTold);
  for (const Item& item : traits) tell(item, *news.add_traits());
  sources_.clear();
  traits_.clear();
  for (const std::uint64_t crowd : std::exchange(crowds_, {})) news.add_crowds(crowd);
  return news;
}

News whole_histories(const Histories& histories, Instant now) {
  News news;
  write_history(histories.sources, *news.mutable_usual_sources(), now);
  write_history(histories.baseline, *news.mutable_usual_traits(), now);
  return news;
}

bool should_inherit(double own_age_s, double other_age_s) {
  return other_age_s > 2 * (own_age_s + kRecentS);
}

void learn(const News& news, Histories& histories, Instant now) {
  record_all(news.sources(), histories.sources, [&](const News::Activity& told) {
    histories.sources.record({told.id()}, activity_of(told), now,
                             is_count(told.earlier()) ? told.earlier() : 0);
  });
  record_all(news.traits(), histories.baseline, [&](const News::Activity& told) {
    histories.baseline.record({told.id()}, activity_of(told), now);
  });
  for (const std::uint64_t crowd : news.crowds()) histories.sources.record_crowd({crowd}, now);
  if (!should_inherit(histories.baseline.age_s(), news.usual_traits().age_s())) return;
  inherit(news.usual_sources(), histories.sources, now);
  inherit(news.usual_traits(), histories.baseline, now);
}

}  // namespace seawall::admission
