// Values under numbers that are given out in order, and that end in about that order. Finding one is an
// index, and once it is warm nothing is allocated.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <memory>
#include <vector>

namespace seawall::ledger {

template <class Value>
class Numbered {
 public:
  /// Gives it the number after newest(). It may be one that was recycled, just as that was left.
  Value& add() {
    if (ring_.full()) ring_.set_capacity(2 * ring_.capacity());
    if (spare_.empty()) spare_.push_back(std::make_unique<Value>());
    ring_.push_back(std::move(spare_.back()));
    spare_.pop_back();
    ++size_;
    return *ring_.back();
  }

  [[nodiscard]] Value* find(std::uint64_t number) const {
    return number - oldest_ < ring_.size() ? ring_[number - oldest_].get() : nullptr;
  }

  /// `finish` may add and remove others. Afterwards the value is recycled.
  void remove(std::uint64_t number, const auto& finish) {
    std::unique_ptr<Value> value = std::move(ring_[number - oldest_]);
    --size_;
    for (; !ring_.empty() && !ring_.front(); ++oldest_) ring_.pop_front();
    finish(*value);
    if (spare_.size() < kMinSpare + size_) spare_.push_back(std::move(value));
  }

  /// Calls `use(number, value)` in order. That may remove any, and those that it adds are left out.
  void for_each(const auto& use) const {
    for (std::uint64_t number = oldest_, last = newest(); number <= last; ++number) {
      if (Value* value = find(number)) use(number, *value);
    }
  }

  [[nodiscard]] std::uint64_t newest() const { return oldest_ + ring_.size() - 1; }
  [[nodiscard]] size_t size() const { return size_; }

 private:
  static constexpr size_t kMinSpare = 64;

  std::uint64_t oldest_ = 1;
  size_t size_ = 0;
  boost::circular_buffer<std::unique_ptr<Value>> ring_{kMinSpare};
  std::vector<std::unique_ptr<Value>> spare_;
};

}  // namespace seawall::ledger
