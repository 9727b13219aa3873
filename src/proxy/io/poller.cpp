#include "proxy/io/poller.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/error.hpp"

namespace seawall::proxy {

Poller::Poller() : epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")) {}

bool Poller::add(int fd, Listener& listener) {
  if (entries_.size() <= static_cast<size_t>(fd)) entries_.resize(fd + 1);
  const std::uint64_t use = ++entries_[fd].use;
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = use << 32 | fd}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) return false;
  entries_[fd].listener = &listener;
  return true;
}

void Poller::remove(int fd) {
  entries_[fd].listener = nullptr;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

void Poller::poll(Duration patience) {
  std::array<epoll_event, 256> events;
  const std::vector<int> repeats = std::exchange(repeats_, {});
  if (!repeats.empty()) patience = {};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), std::max<int>(timeout_ms, 0));
  for (int i = 0; i < count; ++i) {
    const Entry entry = entries_[static_cast<std::uint32_t>(events[i].data.u64)];
    if (entry.listener != nullptr && entry.use == events[i].data.u64 >> 32)
      entry.listener->on_ready(events[i].events);
  }
  for (const int fd : repeats) {
    if (Listener* listener = entries_[fd].listener) listener->on_ready(0);
  }
}

}  // namespace seawall::proxy
