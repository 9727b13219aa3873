#include "ledger/voter/answer_check.hpp"

#include <bit>

namespace seawall::ledger {
namespace {

/// Votes wait meanwhile, but not for the first turn, which is part of opening the disk.
constexpr std::int64_t kBytesPerTurn = 256 << 10;
constexpr std::int64_t kBytesAtFirst = 16 << 20;
constexpr std::int64_t kRecordCost = 1024;
constexpr size_t kRecordsAtOnce = 32;
constexpr Duration kBetweenTurns = 100ms;
constexpr Duration kBetweenPasses = 1min;

}  // namespace

RangeSet AnswerCheck::go_on(Instant now) {
  RangeSet damaged;
  // A short disk deletes answers itself.
  if (now < due_ || store_.short_disk_bytes() > 0) return damaged;
  std::int64_t budget = due_ ? kBytesPerTurn : kBytesAtFirst;
  std::vector<storage::Record>
      ahead;  // last first, and copied, since reading an answer ends the store's view
  for (next_ = std::max(next_, store_.begin()); next_ < store_.end() && budget > 0; ++next_) {
    budget -= kRecordCost;
    if (ahead.empty()) {
      const auto records = store_.read(next_, kRecordsAtOnce);
      ahead.assign(records.rbegin(), records.rend());
    }
    const auto logged = std::bit_cast<Attempt>(ahead.back());
    ahead.pop_back();
    if (!book_.should_have_answer(logged)) continue;
    if (const auto answer = book_.blob(logged)) {
      budget -= std::ssize(*answer);
    } else if (book_.misses_answer(logged.key)) {
      damaged.set(range_of(logged.key));
    }
  }
  due_ = now + (next_ < store_.end() ? kBetweenTurns : kBetweenPasses);
  if (next_ >= store_.end()) next_ = 0;
  return damaged;
}

}  // namespace seawall::ledger
