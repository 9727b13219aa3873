// Requests that found no permit free: the lightest first. Within a weight they stand in the order of their
// deadlines.
#pragma once

#include <bit>
#include <deque>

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

  void push(Waiter waiter) {
    occupied_ |= 1U << waiter.weight;
    ++size_;
    std::deque<Waiter>& line = by_weight_[waiter.weight];
    line.insert(std::ranges::upper_bound(line, waiter.deadline, {}, &Waiter::deadline), std::move(waiter));
  }

  /// The one of that weight whose deadline is first.
  [[nodiscard]] const Waiter& front(Weight weight) const { return by_weight_[weight].front(); }
  Waiter pop(Weight weight, bool newest = false) {
    Waiter waiter = std::move(newest ? by_weight_[weight].back() : by_weight_[weight].front());
    newest ? by_weight_[weight].pop_back() : by_weight_[weight].pop_front();
    if (by_weight_[weight].empty()) occupied_ &= ~(1U << weight);
    --size_;
    return waiter;
  }

  /// The lightest weight from `from` up that has a waiter, or kWeights.
  [[nodiscard]] Weight lightest(Weight from = 0) const {
    return std::min<int>(kWeights, from + std::countr_zero(std::uint64_t{occupied_} >> from));
  }
  /// Needs a waiter.
  [[nodiscard]] Weight heaviest() const { return std::bit_width(occupied_) - 1; }

  [[nodiscard]] size_t size() const { return size_; }
  /// Those that a new request of this weight would wait behind.
  [[nodiscard]] size_t ahead_of(Weight weight) const {
    size_t count = 0;
    for (Weight each = lightest(); each <= weight; each = lightest(each + 1))
      count += by_weight_[each].size();
    return count;
  }

 private:
  std::array<std::deque<Waiter>, kWeights> by_weight_;
  std::uint32_t occupied_ = 0;
  size_t size_ = 0;
};

}  // namespace seawall::admission
