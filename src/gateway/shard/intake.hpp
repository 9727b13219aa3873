// Has a shard begin new requests in batches. Each stage of a request first has to bring its code and tables
// into the caches, which costs as much as serving several. Requests that begin together also have their
// claims answered together, and reach the application together, so one wait here gives every stage a batch
// (journal/decisions/proxy/beginning-requests-together.md).
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/loop.hpp"
#include "proxy/io/poller.hpp"

namespace seawall::gateway {

/// From one batch to the next.
struct IntakePeriod {
  Duration least{};  ///< Even if the batch is large.
  Duration most{};   ///< Zero where a wait would be noticed.

  /// `round_trip` is what a keyed request waits for anyway, and `flush` the period of the ledger's batches.
  static constexpr IntakePeriod of(Duration round_trip, Duration flush) {
    if (round_trip < 25ms) return {};
    return {flush, std::max(std::min<Duration>(round_trip / 10, 10ms), flush)};
  }
  bool operator==(const IntakePeriod&) const = default;
};

class Intake final : proxy::Poller::Listener {
 public:
  /// More would save little, and each request waits at every stage for the rest of its batch.
  static constexpr size_t kLargeBatch = 20;

  /// A connection with a new request. It may be destroyed while it waits.
  class Waiter {
   public:
    /// It should now join the poller's queue.
    virtual void on_intake() = 0;

   protected:
    ~Waiter() = default;

   private:
    friend Intake;
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> place_;
  };

  /// `on_begun` is called when the poller has served all of a batch.
  Intake(Loop& loop, proxy::Poller& poller, std::function<IntakePeriod()> period,
         std::function<void()> on_begun);

  /// It waits for one period at most, and not at all while requests come less often than that.
  void add(Waiter& waiter);
  proxy::Poller& poller() { return poller_; }

 private:
  using Waiters =
      boost::intrusive::list<Waiter,
                             boost::intrusive::member_hook<Waiter, decltype(Waiter::place_), &Waiter::place_>,
                             boost::intrusive::constant_time_size<false>>;

  void release_by(Instant due);
  void release(Instant now);
  void on_ready(std::uint32_t events) override;

  Loop& loop_;
  proxy::Poller& poller_;
  std::function<IntakePeriod()> period_;
  std::function<void()> on_begun_;
  Waiters waiters_;
  size_t added_ = 0;  // since the last batch
  Instant last_batch_;
  Cadence cadence_{{}};
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace seawall::gateway
