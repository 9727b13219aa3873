// Shares a shard's time among sources. Admission counts requests, but one request can cost a million times as
// much as another: by a long head, by tiny chunks, or by an archive that the application repeats.
//
// What a request costs beyond the usual is charged to its source. A source that is charged over a tenth of
// the shard's time takes turns with its like, in short slices between everybody else's work.
#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/address.hpp"
#include "proxy/io/task.hpp"

namespace seawall::proxy {

class Pacer;

/// The account of one request, or of one handshake.
class Pace
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  Pace(Pacer& pacer, Fiber& fiber, const IpAddress& source) : pacer_(pacer), fiber_(fiber), source_(source) {}

  /// Call before a piece of work. If it is true, wait and ask again: the fiber is woken for its turn.
  bool must_wait();
  /// A part of a body has come, and the usual work on it is free.
  void earn(size_t bytes);
  void charge(Duration worked);
  /// The gateway answers it, so the cap does not bound how many such come, and its usual work is not free.
  void charge_own_answer();
  /// Whether a slice is running, which ends by itself.
  [[nodiscard]] bool is_in_slice() const;
  /// While it waits: whether another request of its source does too.
  [[nodiscard]] bool has_company() const;

 private:
  friend Pacer;

  Pacer& pacer_;
  Fiber& fiber_;
  IpAddress source_;
  bool has_turn_ = false;
  Duration credit_ = 100us;
};

/// One shard's, since it is that shard's time that is spent.
class Pacer {
 public:
  explicit Pacer(std::function<Instant()> clock = Clock::now) : clock_(std::move(clock)) {}

  /// Runs one slice, if it is due. While `others_wait`, slices take a quarter of the time.
  void serve(bool others_wait);
  /// When serve() is due, if nobody else waits. Zero for at once.
  [[nodiscard]] Instant next() const { return order_.empty() ? Fiber::kNever : due_; }
  void sweep(Instant now);

  std::function<void()> on_waiting = [] {};

 private:
  friend Pace;
  template <class Item>
  using List = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>>;
  struct Source
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Instant paid_at;  // when its share will have covered its charges
    List<Pace> waiting;
  };

  std::function<Instant()> clock_;
  absl::node_hash_map<IpAddress, Source> sources_;
  List<Source> order_;
  Instant slice_end_;
  Instant due_;
  Instant rested_;
};

}  // namespace seawall::proxy
