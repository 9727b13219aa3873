// Edge-triggered epoll. A socket is registered once for its whole life, so waiting on it costs neither a
// system call nor memory, which matters with a million idle connections.
#pragma once

#include <cstdint>
#include <deque>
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

   protected:
    ~Listener() = default;
  };

  Poller();

  /// False if the kernel has no room for another registration.
  [[nodiscard]] bool add(int fd, Listener& listener);
  /// Listeners hear of room to write unless they turn that off.
  void watch_writing(int fd, bool on);
  void remove(int fd);
  /// Its events bring new work, so they queue, and each turn takes a few after all the other events. An
  /// overloaded process then finishes what it has begun, instead of beginning everything.
  void rank_last(int fd) { entries_[fd].is_last = true; }
  /// Wakes the listener again in a later turn, behind the others.
  void repeat_events(int fd) { enqueue(fd, 0); }
  [[nodiscard]] bool has_queue() const { return !queue_.empty(); }
  /// When the oldest event that is being served, or is still queued, was seen.
  [[nodiscard]] Instant behind_since() const { return has_queue() ? queue_.front().second : woken_; }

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
    bool is_last = false;
  };

  bool control(int operation, int fd, bool writing);
  void enqueue(int fd, std::uint32_t events);
  void serve_queue();

  UniqueFd epoll_;
  std::vector<Entry> entries_;  // by descriptor
  std::deque<std::pair<int, Instant>> queue_;
  Instant woken_;
};

}  // namespace seawall::proxy
