#include "admission/limits/division.hpp"

#include <numeric>

#include "admission/cap/share.hpp"

namespace seawall::admission {
namespace {

/// A sibling that has not sent a report back in this time is silent or deaf, and keeps to its even part.
constexpr Duration kMemory = 3s;

/// Raises the lowest of `parts` first, each up to its ceiling, until they add up to `whole`.
void fill(std::vector<int>& parts, const std::vector<int>& ceilings, int whole) {
  const auto sum_at = [&](int level) {
    std::int64_t sum = 0;
    for (size_t i = 0; i < parts.size(); ++i) sum += std::max(parts[i], std::min(level, ceilings[i]));
    return sum;
  };
  int level = 0;
  for (int step = 1 << 30; step > 0; step /= 2) level += sum_at(level + step) <= whole ? step : 0;
  std::int64_t left = whole - sum_at(level);
  for (size_t i = 0; i < parts.size(); ++i) {
    parts[i] = std::max(parts[i], std::min(level, ceilings[i]));
    if (parts[i] == level && level < ceilings[i] && left-- > 0) ++parts[i];
  }
}

/// Max-min fair, first among partners, with even parts of what nobody needs.
std::vector<int> fair_parts(const std::vector<int>& for_partners, const std::vector<int>& needs, int whole) {
  std::vector<int> parts(needs.size());
  fill(parts, for_partners, whole);
  fill(parts, needs, whole);
  const size_t left = whole - std::reduce(parts.begin(), parts.end());
  for (size_t i = 0; i < parts.size(); ++i) parts[i] += static_cast<int>((left + i) / parts.size());
  return parts;
}

}  // namespace

int Division::claimed_since(Instant time) const {
  if (past_.empty() || time < past_.front().time || time > past_.back().time) return 0;
  int least = INT_MAX;
  for (const Past& past : past_) least = past.time >= time ? std::min(least, past.claimed) : least;
  return least;
}

Portion Division::update(const Terms& terms, Counts::Part& part, const std::function<int()>& held,
                         int waiting, Instant now) {
  if (terms.whole == 0) {
    part.home = 0;
    return {};
  }
  while (!past_.empty() && now - past_.front().time > kMemory) past_.pop_front();
  const int needed = std::max(held() + waiting, 0);
  int need = needed;
  for (const Past& past : past_) need = now - past.time < kLoanTerm ? std::max(need, past.needed) : need;

  const auto bounded = [&](std::uint32_t count) {
    return static_cast<int>(std::min<std::uint32_t>(count, terms.whole));
  };
  std::vector<int> needs;
  std::vector<int> for_partners;
  std::vector<int> claims;  // They begin with what each holds, which nobody else can have.
  int unclaimed = terms.whole;
  int heard = terms.whole;
  int held_by_absent = 0;
  bool knows_all = true;
  for (const Sibling& sibling : terms.siblings) {
    const bool answers = sibling.claim != nullptr && now - sibling.has_heard <= kMemory;
    knows_all &= answers || sibling.has_bequeathed;
    const Report::Claim& claim =
        sibling.claim != nullptr ? *sibling.claim : Report::Claim::default_instance();
    if (sibling.has_bequeathed) {
      held_by_absent += bounded(claim.held());
    } else {
      needs.push_back(bounded(claim.needed()));
      for_partners.push_back(bounded(claim.for_partners()));
      claims.push_back(bounded(claim.held()));
    }
    unclaimed = std::max(unclaimed - bounded(answers ? claim.claimed() : claim.held()), 0);
    if (answers) heard = std::min(heard, claimed_since(sibling.has_heard));
  }
  const int held_elsewhere = std::reduce(claims.begin(), claims.end(), held_by_absent);
  needs.insert(needs.begin() + static_cast<std::ptrdiff_t>(terms.place), need);
  for_partners.insert(for_partners.begin() + static_cast<std::ptrdiff_t>(terms.place), terms.for_partners);
  claims.insert(claims.begin() + static_cast<std::ptrdiff_t>(terms.place), held());

  int claimed = terms.home;
  const int attainable = std::min(knows_all ? terms.whole : terms.home, terms.whole - held_elsewhere);
  if (knows_all) {
    const int divided = std::max(terms.whole - held_by_absent, 0);
    const std::vector<int> fair = fair_parts(for_partners, needs, divided);
    fill(claims, fair, divided);
    claimed = std::min(claims[terms.place], fair[terms.place]);
  }
  const int usable = std::min({claimed, heard, unclaimed});
  part.usable = usable;
  part.home = terms.home;

  // Shards may have taken more before they saw a lower part.
  const int held_here = std::max(held(), 0);
  claimed = std::max(claimed, held_here);
  past_.push_back({now, needed, claimed});
  claim_.set_held(held_here);
  claim_.set_needed(need);
  claim_.set_for_partners(terms.for_partners);
  claim_.set_claimed(claimed);
  return {.whole = terms.whole,
          .usable = usable,
          .spare = std::max(attainable - std::max(usable, held_here), 0),
          .held_elsewhere = held_elsewhere,
          .is_full = held_here >= attainable};
}

}  // namespace seawall::admission
