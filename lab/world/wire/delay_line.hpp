// Holds packets for as long as their way takes. Times are rounded to a step, so that packets wait and leave
// in batches. Those with the same delay and step keep their order.
#pragma once

#include <absl/container/btree_map.h>

#include "lab/world/wire/batch.hpp"

namespace seawall::lab::world {

class DelayLine {
 public:
  static Instant nearest(Instant due, Duration step) {
    return Instant((due.time_since_epoch() + step / 2) / step * step);
  }

  /// The batch that leaves at the multiple of `step` nearest to `due`.
  Batch& at(Instant due, Duration step) {
    const auto [slot, is_new] = slots_.try_emplace(nearest(due, step));
    if (is_new && !spares_.empty()) {
      slot->second = std::move(spares_.back());
      spares_.pop_back();
    }
    return slot->second;
  }

  [[nodiscard]] Instant next_due() const { return slots_.empty() ? Instant::max() : slots_.begin()->first; }

  /// Unpacks every batch that is due, the earliest first. `visit` may add more.
  template <class Visit>
  void release(Instant now, const Visit& visit) {
    while (next_due() <= now) {
      Batch batch = take_next();
      Batch::unpack(batch.bytes(), visit);
      recycle(std::move(batch));
    }
  }

  /// The line must not be empty.
  Batch take_next() {
    Batch batch = std::move(slots_.begin()->second);
    slots_.erase(slots_.begin());
    return batch;
  }

  void recycle(Batch batch) {
    batch.clear();
    if (spares_.size() < kMostSpares) spares_.push_back(std::move(batch));
  }

 private:
  static constexpr size_t kMostSpares = 64;

  absl::btree_map<Instant, Batch> slots_;
  std::vector<Batch> spares_;  // for their memory
};

}  // namespace seawall::lab::world
