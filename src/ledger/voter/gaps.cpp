#include "ledger/voter/gaps.hpp"

#include <ranges>

namespace seawall::ledger {

constexpr int kMaxGaps = 32;

void Gaps::add(std::int32_t end_s, std::int32_t length_s) {
  auto& gaps = *head_.mutable_gaps();
  if (gaps.size() >= kMaxGaps) {
    gaps[1].set_unconfirmed_s(gaps[0].unconfirmed_s() + gaps[1].unconfirmed_s());
    gaps[1].set_served_s(gaps[0].served_s());
    gaps.erase(gaps.begin());
  }
  Head::Gap& gap = *gaps.Add();
  gap.set_end_s(end_s);
  gap.set_unconfirmed_s(length_s);
  gap.set_served_s(head_.served_s());
}

// What it has counted itself since it last served is a part of that absence already.
void Gaps::confirm(std::int64_t away_s, std::int32_t now_s) {
  for (Head::Gap& gap : std::views::reverse(*head_.mutable_gaps())) {
    const std::int64_t counted_s = now_s - gap.served_s() - doubt_since(gap.served_s());
    gap.set_unconfirmed_s(gap.unconfirmed_s() -
                          std::clamp<std::int64_t>(away_s - counted_s, 0, gap.unconfirmed_s()));
  }
}

void Gaps::forget(std::int64_t age_s, std::int32_t now_s) {
  auto& gaps = *head_.mutable_gaps();
  while (!gaps.empty() && now_s - gaps[0].end_s() - doubt_since(gaps[0].end_s()) > age_s)
    gaps.erase(gaps.begin());
}

}  // namespace seawall::ledger
