// Edge-triggered epoll. A socket is registered once for its whole life, so waiting on it costs neither a
// system call nor memory, which matters with a million idle connections.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {

class Poller {
 public:
  /// Events that bring new work queue, and each turn takes a few after all the other events. An overloaded
  /// process then finishes what it has begun, instead of beginning everything. Handshakes cost the most, and
  /// get a quarter of the time, or all that requests leave.
  enum class Rank : std::uint8_t { in_hand, request, handshake };

  class Listener {
   public:
    /// Gets epoll's event bits.
    virtual void on_ready(std::uint32_t events) = 0;

   protected:
    ~Listener() = default;
    [[nodiscard]] bool is_queued() const { return hook_.is_linked(); }
    [[nodiscard]] bool ranks_as_handshake() const { return rank_ == Rank::handshake; }

   private:
    friend Poller;
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> hook_;
    Instant queued_;  // for a handshake, by running_time_
    std::uint32_t queued_events_ = 0;
    std::uint16_t queued_turn_ = 0;  // for a handshake, its number in the queue
    Rank rank_ = Rank::in_hand;
  };

  explicit Poller(std::function<Instant()> clock = Clock::now);

  /// False if the kernel has no room for another registration.
  [[nodiscard]] bool add(int fd, Listener& listener);
  /// Listeners hear of room to write unless they turn that off.
  void watch_writing(int fd, bool on);
  void remove(int fd);
  void rank(Listener& listener, Rank rank);
  /// Wakes the listener again in a later turn, behind the others.
  /// It needs no descriptor.
  void enqueue(Listener& listener);
  /// Called when enqueue() has given an idle poller work, which fd() does not show.
  std::function<void()> on_work = [] {};
  /// If this is set, handshakes gather until release_handshakes(), and it is called for the first of them.
  /// One that follows another finds the library in the caches, and costs less.
  std::function<void()> on_handshake;
  void release_handshakes();
  [[nodiscard]] bool has_queue() const { return !requests_.empty() || !handshakes_.empty(); }
  /// When the oldest request that is being served, or is still queued, was seen. Work that no event of this
  /// poller has brought is only as late as the queue.
  [[nodiscard]] Instant behind_since() const;
  /// How long another handshake would wait, at the recent pace. A stall of the process hardly counts.
  [[nodiscard]] Duration handshake_lag() const;

  /// Waits up to `patience` for events and delivers them. Returns when the wait ended.
  Instant poll(Duration patience);
  /// Readable while events are waiting, so that another loop can drive this one.
  [[nodiscard]] int fd() const { return epoll_.get(); }

 private:
  struct Entry {
    Listener* listener = nullptr;
    std::uint32_t use = 0;  // tells a late event for an earlier owner of the descriptor's number
  };
  using Queue = boost::intrusive::list<
      Listener, boost::intrusive::member_hook<Listener, decltype(Listener::hook_), &Listener::hook_>,
      boost::intrusive::constant_time_size<false>>;

  bool control(int operation, int fd, bool writing);
  void enqueue(Listener& listener, std::uint32_t events);
  void join_queue(Listener& listener);
  void serve_requests();
  void serve_handshakes();
  Instant read_clock();

  UniqueFd epoll_;
  std::function<Instant()> clock_;
  std::vector<Entry> entries_;  // by descriptor
  Queue requests_;
  Queue handshakes_;
  Queue gathered_;
  Instant woken_;
  Instant last_reading_;
  Instant running_time_;           // a clock that skips stalls
  Instant handshakes_served_;      // by that clock
  Duration handshake_pace_ = 1ms;  // from one to the next, while some are waiting
  std::uint16_t next_handshake_ = 0;
  std::uint16_t turn_ = 0;
  bool is_delivering_ = false;
};

}  // namespace seawall::proxy
