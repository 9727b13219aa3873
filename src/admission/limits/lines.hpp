// A shard's requests that wait for one of the Limits. At every limit partners go first, then regulars, and
// then the others by weight. Shards post the best rank that waits in each line, so this holds across them.
#pragma once

#include "admission/limits/limits.hpp"
#include "admission/queue.hpp"

namespace seawall::admission {

/// Other shards free places without telling, so one that has waiters looks this often.
constexpr Duration kLookAgain = 10ms;

class Lines {
 public:
  using Waiter = Queue::Waiter;
  /// When the first of a line should leave it, given whether its limit would let it pass.
  using Due = std::function<Instant(const Waiter& first, bool may_pass)>;

  Lines(ShardIndex shard, Counts& counts, const Limits& limits)
      : shard_(shard), counts_(counts), limits_(limits) {}

  /// The first limit that has no place for the request, or at which a better one waits.
  [[nodiscard]] std::optional<Limits::Row> obstacle(const Request& request, Weight weight, Instant now) const;
  [[nodiscard]] bool is_worth_joining(const Limits::Row& row, const Request& request, Weight weight) const;

  void push(const Line& line, Waiter waiter, Instant now);
  /// One that is due. Call it every kLookAgain while any wait.
  std::optional<Waiter> pop(const Due& due, Instant now);
  [[nodiscard]] Instant next_due(const Due& due, Instant now) const;

  [[nodiscard]] size_t size() const { return size_; }

 private:
  using Rank = std::uint8_t;
  using Key = std::pair<Line, Rank>;

  [[nodiscard]] bool stops(const Limits::Row& row, Rank rank, Instant now) const;
  [[nodiscard]] bool may_pass(const Key& key, const Waiter& first, Instant now) const;
  [[nodiscard]] std::uint64_t hash_of(const Line& line) const;
  /// The best that any shard has posted.
  [[nodiscard]] Rank best_in(const Line& line, Instant now) const;
  void post(const Key& key, Duration lasting, Instant now);
  void count(const Waiter& waiter, int change);

  ShardIndex shard_;
  Counts& counts_;
  const Limits& limits_;
  std::map<Key, std::deque<Waiter>> waiters_;
  size_t size_ = 0;
};

}  // namespace seawall::admission
