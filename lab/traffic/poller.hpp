// Edge-triggered epoll. A socket is registered once, so a request costs no system call but its reads and
// writes.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::lab::traffic {

class Poller {
 public:
  class Watcher {
   public:
    /// `ended`: the peer has closed or the socket has failed, so a short read does not mean that all is read.
    virtual void on_ready(bool ended) = 0;

   protected:
    ~Watcher() = default;
  };

  Poller();

  /// The watcher hears of each change in what the socket can read or write.
  void add(int socket, Watcher& watcher);
  /// Call it before closing the socket. A watcher may do so for any socket.
  void remove(int socket) { watchers_[socket] = {.generation = watchers_[socket].generation + 1}; }
  /// Calls the watchers of all that is ready, after waiting at most this long for the first.
  void poll(Duration wait = {});
  /// Readable when poll() has work, for those who run on a Loop.
  [[nodiscard]] int fd() const { return epoll_.get(); }

 private:
  struct Entry {
    Watcher* watcher = nullptr;
    std::uint32_t generation = 0;  ///< Tells the events of an earlier socket with this number.
  };

  UniqueFd epoll_;
  std::vector<Entry> watchers_;  // by descriptor
};

}  // namespace seawall::lab::traffic
