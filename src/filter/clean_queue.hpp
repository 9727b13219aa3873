// One of the queues in which the filter leaves clean packets. A flow keeps to one queue, and one thread reads
// it.
#pragma once

#include <mutex>

#include "filter/dataplane.hpp"
#include "filter/kernel/ring.hpp"
#include "filter/kernel/uplinks.hpp"
#include "filter/strain.hpp"
#include "filter/tables/tables.hpp"

namespace seawall::filter {

/// How long a daemon may be silent, and so also the longest that a verdict is good for.
constexpr Duration kPatience = 500ms;
/// The filter's clock lags by up to two ticks of the kernel, each of 10 ms at most.
constexpr Duration kClockLag = 20ms;

class CleanQueue {
 public:
  CleanQueue(int ring, const Tables& tables, const Uplinks& uplinks);

  /// Hands over about a millisecond's work. True if more may be left.
  bool read(const Dataplane::PacketHandler& handler);

  // Any thread may call these.

  /// See Strain::tick().
  std::uint32_t tick(Instant now);
  [[nodiscard]] Strain strain() const;
  [[nodiscard]] std::uint64_t stale_packets() const { return stale_packets_; }

 private:
  [[nodiscard]] bool is_too_late(ByteView ip, Duration waited) const;
  void deliver(const Record& record, ByteView frame);

  const Tables& tables_;
  const Uplinks& uplinks_;
  Ring ring_;
  const Dataplane::PacketHandler* handler_ = nullptr;
  size_t packets_read_ = 0;
  size_t packets_delivered_ = 0;
  Duration shortest_wait_{};
  Strain::Totals totals_;
  bool is_short_of_cpu_ = false;
  std::atomic<std::uint64_t> stale_packets_ = 0;
  mutable std::mutex strain_mutex_;
  Strain strain_;
};

}  // namespace seawall::filter
