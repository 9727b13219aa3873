// Edge-triggered epoll. A socket is registered once for its whole life, so waiting on it costs neither a
// system call nor memory, which matters with a million idle connections.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {

class Poller {
 public:
  class Listener {
   public:
    /// Gets epoll's event bits.
    virtual void on_ready(std::uint32_t events) = 0;
    /// Called in its place for a handshake that has waited too long to be worth beginning.
    virtual void on_overdue() {}

   protected:
    ~Listener() = default;
  };

  /// Events that bring new work queue, and each turn takes a few after all the other events. An overloaded
  /// process then finishes what it has begun, instead of beginning everything. Handshakes cost the most, and
  /// get a quarter of the time, or all that requests leave.
  enum class Rank : std::uint8_t { in_hand, request, handshake };

  /// Leaves time to answer its first request within 2 s.
  static constexpr Duration kLongestHandshakeLag = 1200ms;

  explicit Poller(std::function<Instant()> clock = Clock::now);

  /// False if the kernel has no room for another registration.
  [[nodiscard]] bool add(int fd, Listener& listener);
  /// Listeners hear of room to write unless they turn that off.
  void watch_writing(int fd, bool on);
  void remove(int fd);
  void rank(int fd, Rank rank) { entries_[fd].rank = rank; }
  /// Wakes the listener again in a later turn, behind the others.
  void repeat_events(int fd) { enqueue(fd, 0); }
  /// The same for a listener without a descriptor. It must be forgotten before it is destroyed.
  void defer(Listener& listener);
  void forget(Listener& listener) { std::erase(deferred_, &listener); }
  [[nodiscard]] bool has_queue() const {
    return !deferred_.empty() || !requests_.empty() || !handshakes_.empty();
  }
  /// When the oldest request that is being served, or is still queued, was seen.
  [[nodiscard]] Instant behind_since() const { return requests_.empty() ? woken_ : requests_.front().second; }
  /// How long the oldest handshake has waited for other work. A stall of the process hardly counts.
  [[nodiscard]] Duration handshake_lag() const {
    return handshakes_.empty() ? Duration() : running_time_ - handshakes_.front().second;
  }

  /// Waits up to `patience` for events and delivers them. Returns when the wait ended.
  Instant poll(Duration patience);
  /// Readable while events are waiting, so that another loop can drive this one.
  [[nodiscard]] int fd() const { return epoll_.get(); }

 private:
  struct Entry {
    Listener* listener = nullptr;
    std::uint32_t use = 0;  // tells a late event for an earlier owner of the descriptor's number
    std::uint32_t queued_events = 0;
    bool is_queued = false;
    Rank rank = Rank::in_hand;
  };

  /// A descriptor and its use.
  using Key = std::uint64_t;

  [[nodiscard]] Key key_of(int fd) const { return Key{entries_[fd].use} << 32 | fd; }
  /// Null if it has been removed.
  Entry* find(Key key);
  bool control(int operation, int fd, bool writing);
  void enqueue(int fd, std::uint32_t events);
  void deliver(Key key, bool is_overdue);
  void serve_queues();
  Instant read_clock();

  UniqueFd epoll_;
  std::vector<Entry> entries_;  // by descriptor
  std::deque<std::pair<Key, Instant>> requests_;
  std::deque<std::pair<Key, Duration>> handshakes_;  // each with the running time at its arrival
  std::deque<Listener*> deferred_;
  std::function<Instant()> clock_;
  Instant woken_;
  Instant last_reading_;
  Duration running_time_{};
};

}  // namespace seawall::proxy
