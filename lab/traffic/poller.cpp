#include "lab/traffic/poller.hpp"

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/error.hpp"

namespace seawall::lab::traffic {

Poller::Poller() : epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")) {}

void Poller::add(int socket, Watcher& watcher) {
  watchers_.resize(std::max<size_t>(watchers_.size(), socket + 1));
  watchers_[socket].watcher = &watcher;
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                    {.u64 = std::uint64_t{watchers_[socket].generation} << 32 | socket}};
  check_errno(epoll_ctl(fd(), EPOLL_CTL_ADD, socket, &event), "watch a socket");
}

void Poller::poll(Duration wait) {
  std::array<epoll_event, 4096> events;
  const auto wait_ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(wait, Duration()));
  const int ready = epoll_wait(fd(), events.data(), events.size(), static_cast<int>(wait_ms.count()));
  for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
    const Entry entry = watchers_[static_cast<std::uint32_t>(event.data.u64)];
    if (entry.watcher != nullptr && entry.generation == event.data.u64 >> 32)
      entry.watcher->on_ready((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0);
  }
}

}  // namespace seawall::lab::traffic
