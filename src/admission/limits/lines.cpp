#include "admission/limits/lines.hpp"

namespace seawall::admission {
namespace {

/// So a shard that has died or frozen holds nobody up.
constexpr Duration kNoticeLasts = 5 * kLookAgain;

/// An entry of Counts::notices.
struct Notice {
  std::uint64_t until_ms : 40;
  std::uint64_t line : 16;  ///< The top of its hash.
  std::uint64_t rank : 8;
};

std::uint64_t in_milliseconds(Instant time) {
  return time.time_since_epoch() / 1ms;
}

std::uint8_t rank_of(const Request& request, Weight weight) {
  if (request.exempt) return 0;
  return weight == 0 && request.standing >= Standing::regular ? 1 : 2 + weight;
}

}  // namespace

std::optional<Limits::Row> Lines::obstacle(const Request& request, Weight weight, Instant now) const {
  const Rank rank = rank_of(request, weight);
  return limits_.find(request, now, [&](const Limits::Row& row) { return stops(row, rank, now); });
}

bool Lines::stops(const Limits::Row& row, Rank rank, Instant now) const {
  return row.is_reached || (counts_[Counts::kWaiting] > 0 && best_in(row.line, now) < rank);
}

bool Lines::may_pass(const Key& key, const Waiter& first, Instant now) const {
  const Limits::Row row = limits_.row(key.first.limit, first.request, now);
  return !row.applies || !stops(row, key.second, now);
}

bool Lines::is_worth_joining(const Limits::Row& row, const Request& request, Weight weight) const {
  double ahead = 0;
  const auto end = waiters_.upper_bound({row.line, rank_of(request, weight)});
  for (auto each = waiters_.lower_bound({row.line, 0}); each != end; ++each) ahead += each->second.size();
  return ahead < row.longest_line;
}

void Lines::push(const Line& line, Waiter waiter, Instant now) {
  const Key key(line, rank_of(waiter.request, waiter.weight));
  count(waiter, 1);
  post(key, kNoticeLasts, now);
  Queue::insert(waiters_[key], std::move(waiter));
}

std::optional<Lines::Waiter> Lines::pop(const Due& due, Instant now) {
  for (auto each = waiters_.begin(); each != waiters_.end(); ++each) {
    auto& [key, line] = *each;
    post(key, kNoticeLasts, now);
    if (due(line.front(), may_pass(key, line.front(), now)) > now) continue;
    Waiter waiter = std::move(line.front());
    line.pop_front();
    count(waiter, -1);
    if (line.empty()) {
      post(key, 0s, now);
      waiters_.erase(each);
    }
    return waiter;
  }
  return std::nullopt;
}

Instant Lines::next_due(const Due& due, Instant now) const {
  Instant next = waiters_.empty() ? Instant::max() : now + kLookAgain;
  for (const auto& [key, line] : waiters_)
    next = std::min(next, due(line.front(), may_pass(key, line.front(), now)));
  return next;
}

std::uint64_t Lines::hash_of(const Line& line) const {
  return counts_.hash_of(line.service << 8 | static_cast<size_t>(line.limit), line.holder);
}

Lines::Rank Lines::best_in(const Line& line, Instant now) const {
  const std::uint64_t hash = hash_of(line);
  const auto notice = std::bit_cast<Notice>(counts_.notices[hash % counts_.notices.size()].load());
  return notice.line == hash >> 48 && in_milliseconds(now) < notice.until_ms ? notice.rank : UINT8_MAX;
}

// Of two shards that post at once one is lost, until it looks again.
void Lines::post(const Key& key, Duration lasting, Instant now) {
  const auto& [line, rank] = key;
  if (best_in(line, now) < rank) return;
  const std::uint64_t hash = hash_of(line);
  counts_.notices[hash % counts_.notices.size()].store(
      std::bit_cast<std::uint64_t>(Notice{in_milliseconds(now + lasting), hash >> 48, rank}),
      std::memory_order_relaxed);
}

void Lines::count(const Waiter& waiter, int change) {
  size_ += change;
  counts_.add(shard_, Counts::kWaiting, change);
  counts_.add(shard_, Counts::held_back_for(waiter.request.service), change);
  if (waiter.request.kind != Request::Kind::brief)
    counts_.add(shard_, Counts::lasting_held_back_for(waiter.request.service), change);
  if (waiter.request.exempt) counts_.add(shard_, Counts::partners_for(waiter.request.service), change);
}

}  // namespace seawall::admission
