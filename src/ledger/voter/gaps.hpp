// While a voter is down, the others forget keys, and clients may use them again. So its old outcomes must go
// when theirs do, yet a jump of its wall clock must not expire any early.
//
// Time that only the wall clock saw pass is therefore a gap on the voter's time line. It ages nothing until
// the leading controller confirms that the ledger ran for so long without this voter.
#pragma once

#include "ledger/ledger.pb.h"

namespace seawall::ledger {

class Gaps {
 public:
  /// They are kept in the head, which must outlive this.
  explicit Gaps(Head& head) : head_(head) {}

  void add(std::int32_t end_s, std::int32_t length_s);
  /// So long has passed since the voter lost its seat.
  void confirm(std::int64_t away_s, std::int32_t now_s);
  /// Drops those that no longer matter to anything up to that age.
  void forget(std::int64_t age_s, std::int32_t now_s);

  /// How much of the time since then may not have passed.
  [[nodiscard]] std::int64_t doubt_since(std::int64_t time_s) const {
    std::int64_t doubt_s = 0;
    for (const Head::Gap& gap : head_.gaps())
      doubt_s += std::clamp<std::int64_t>(gap.end_s() - time_s, 0, gap.unconfirmed_s());
    return doubt_s;
  }

 private:
  Head& head_;
};

}  // namespace seawall::ledger
