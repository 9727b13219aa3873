// Requests that found no permit free: the lightest first. Within a weight they stand in the order of their
// deadlines.
#pragma once

#include <bit>
#include <deque>

#include "admission/counts.hpp"
#include "admission/request.hpp"

namespace seawall::admission {

class Queue {
 public:
  struct Waiter {
    Request request;
    Weight weight = 0;
    Instant deadline;
    Instant since;
    OnDecision on_decision;
  };

  Queue(ShardIndex shard, Counts& counts) : shard_(shard), counts_(counts) {}

  void push(Waiter waiter) {
    occupied_ |= 1U << waiter.weight;
    count(waiter.weight, 1);
    std::deque<Waiter>& line = by_weight_[waiter.weight];
    insert(line, std::move(waiter));
  }
  static void insert(std::deque<Waiter>& line, Waiter waiter) {
    line.insert(std::ranges::upper_bound(line, waiter.deadline, {}, &Waiter::deadline), std::move(waiter));
  }

  /// The one of that weight whose deadline is first.
  [[nodiscard]] const Waiter& front(Weight weight) const { return by_weight_[weight].front(); }
  [[nodiscard]] const Waiter& back(Weight weight) const { return by_weight_[weight].back(); }
  Waiter pop(Weight weight, bool newest = false) {
    Waiter waiter = std::move(newest ? by_weight_[weight].back() : by_weight_[weight].front());
    newest ? by_weight_[weight].pop_back() : by_weight_[weight].pop_front();
    if (by_weight_[weight].empty()) occupied_ &= ~(1U << weight);
    count(weight, -1);
    return waiter;
  }

  /// The lightest weight from `from` up that has a waiter, or kWeights.
  [[nodiscard]] Weight lightest(Weight from = 0) const {
    return std::min<int>(kWeights, from + std::countr_zero(std::uint64_t{occupied_} >> from));
  }

  [[nodiscard]] size_t size() const { return size_; }

 private:
  void count(Weight weight, int change) {
    size_ += change;
    counts_.add(shard_, Counts::kWaiting, change);
    counts_.add(shard_, Counts::waiting_with(weight), change);
  }

  ShardIndex shard_;
  Counts& counts_;
  std::array<std::deque<Waiter>, kWeights> by_weight_;
  std::uint32_t occupied_ = 0;
  size_t size_ = 0;
};

}  // namespace seawall::admission
