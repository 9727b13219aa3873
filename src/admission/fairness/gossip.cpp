#include "admission/fairness/gossip.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kPeriod = 450ms;
/// The busiest come early in a period, so they have their places before these run out.
constexpr size_t kMostCounted = 1U << 14;
constexpr size_t kMostTold = 1U << 12;
constexpr size_t kMostInherited = 1U << 16;

bool is_count(float count) {
  return count >= 0 && count < 1e9;
}

void tell_busiest(const auto& activities, google::protobuf::RepeatedPtrField<News::Activity>& told) {
  std::vector<std::pair<std::uint64_t, Activity>> all(activities.begin(), activities.end());
  const size_t count = std::min(all.size(), kMostTold);
  std::ranges::nth_element(all, all.begin() + count, std::greater(),
                           [](const auto& each) { return each.second.asked + each.second.set_aside; });
  for (const auto& [id, activity] : std::span(all).first(count)) {
    News::Activity& one = *told.Add();
    one.set_id(id);
    one.set_asked(activity.asked);
    one.set_served(activity.served);
    one.set_refused(activity.refused);
    one.set_rejected(activity.rejected);
    one.set_excused(activity.excused);
    one.set_set_aside(activity.set_aside);
    one.set_spared(activity.spared);
    one.set_odd(activity.odd);
    one.set_plain(activity.plain);
  }
}

Activity activity_of(const News::Activity& told) {
  const Activity activity{told.asked(),     told.served(), told.refused(), told.rejected(), told.excused(),
                          told.set_aside(), told.spared(), told.odd(),     told.plain()};
  using Counts = std::array<float, sizeof activity / sizeof(float)>;
  return std::ranges::all_of(std::bit_cast<Counts>(activity), is_count) ? activity : Activity();
}

template <class Id>
void record_all(const google::protobuf::RepeatedPtrField<News::Activity>& told, auto& table, Instant now) {
  constexpr int kAhead = 6;
  for (int index = 0; index < told.size(); ++index) {
    if (index + kAhead < told.size()) table.prefetch(told[index + kAhead].id());
    table.record(Id{told[index].id()}, activity_of(told[index]), now);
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

std::optional<News> Gossip::take(Instant now) {
  if (now < next_ || sources_.empty()) return std::nullopt;
  next_ = now + kPeriod;
  News news;
  tell_busiest(std::exchange(sources_, {}), *news.mutable_sources());
  tell_busiest(std::exchange(traits_, {}), *news.mutable_traits());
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
  record_all<SourceId>(news.sources(), histories.sources, now);
  record_all<TraitValue>(news.traits(), histories.baseline, now);
  for (const std::uint64_t crowd : news.crowds()) histories.sources.record_crowd({crowd}, now);
  if (!should_inherit(histories.baseline.age_s(), news.usual_traits().age_s())) return;
  inherit(news.usual_sources(), histories.sources, now);
  inherit(news.usual_traits(), histories.baseline, now);
}

}  // namespace seawall::admission
