// How often each value of each trait is usually asked for, over the whole mesh, and how often just now.
//
// Demand is taken to be the usual mix plus an excess. A request's weight follows from the odds that it
// belongs to the excess: each of its values that has outgrown the whole raises them, and each that has not
// lowers them. So no value is trusted for what it says. Whatever a flood borrows grows, and stops speaking
// for it.
#pragma once

#include <optional>

#include "admission/fairness/sources.hpp"
#include "admission/fairness/traits.hpp"
#include "admission/fairness/weight.hpp"

namespace seawall::admission {

constexpr TraitValue value_of(Standing standing) {
  return value_of(Trait::standing, static_cast<std::uint64_t>(standing));
}

struct BaselineEntry : HistoryEntry {
  static constexpr double kHistoryS = 600;
  static constexpr double kArrearsS = 0;

  void fade(float /*age_s*/, float /*recent*/, float /*past*/) {}
  [[nodiscard]] std::pair<bool, float> notability(Instant /*now*/) const {
    return {id != 0 && (id & kSingleValue) == 0, recent.asked + history};
  }
};

class Baseline : public HistoryTable<BaselineEntry> {
 public:
  /// The sum of all requests.
  static constexpr TraitValue kAll{~kSingleValue};
  /// The sum of those from sources without a history.
  static constexpr TraitValue kStrangers{kAll.value - 1};
  /// The Trait::newcomer of every other request. It is not recorded.
  static constexpr TraitValue kKnown = value_of(Trait::newcomer, 0);

  /// Requests a second, with those that were set aside.
  struct Rates {
    double now = 0;
    double usual = 0;
    double refused = 0;
  };

  using HistoryTable::HistoryTable;

  [[nodiscard]] Weight weigh(const Traits& traits, Instant now) const;
  /// Whether what it sends is more like the excess than like the usual mix, whoever sends it.
  [[nodiscard]] bool is_odd(const Traits& traits, Instant now) const;

  /// The sum that stands for a value too rare to be judged alone. Record its activity there too. All new
  /// values of a trait share one, so a flood gains nothing by making them up.
  [[nodiscard]] std::optional<TraitValue> pool_of(TraitValue value, Instant now) const;
  /// kAll or kStrangers, if its activity belongs there too.
  static std::optional<TraitValue> total_of(TraitValue value);
  void record(TraitValue value, const Activity& activity, Instant now);

  [[nodiscard]] Rates rates(TraitValue value, Instant now) const;
  /// Whether it has at least doubled, and grown well beyond the demand as a whole.
  [[nodiscard]] bool is_outgrown(TraitValue value, Instant now) const;
  /// Empty unless it is from pool_of().
  static std::string_view text_of_pool(TraitValue value);

 private:
  [[nodiscard]] std::optional<TraitValue> pool_of(Trait trait, const BaselineEntry& entry) const;
  /// Its excess, as a multiple of its usual count. It is never less than the growth that anybody is allowed.
  [[nodiscard]] double growth(const BaselineEntry& entry) const;
  /// Its own entry, or its pool's.
  [[nodiscard]] BaselineEntry read_pooled(TraitValue value, Instant now) const;
};

}  // namespace seawall::admission
