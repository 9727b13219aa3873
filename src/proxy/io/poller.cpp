#include "proxy/io/poller.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/error.hpp"

namespace seawall::proxy {

Poller::Poller() : epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")) {}

bool Poller::control(int operation, int fd, bool writing) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET | (writing ? EPOLLOUT : 0U),
                    .data = {.u64 = std::uint64_t{entries_[fd].use} << 32 | fd}};
  return epoll_ctl(epoll_.get(), operation, fd, &event) == 0;
}

void Poller::watch_writing(int fd, bool on) {
  control(EPOLL_CTL_MOD, fd, on);
}

bool Poller::add(int fd, Listener& listener) {
  if (entries_.size() <= static_cast<size_t>(fd)) entries_.resize(fd + 1);
  ++entries_[fd].use;
  if (!control(EPOLL_CTL_ADD, fd, true)) return false;
  entries_[fd].listener = &listener;
  return true;
}

void Poller::remove(int fd) {
  entries_[fd].listener = nullptr;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

Instant Poller::poll(Duration patience) {
  std::array<epoll_event, 256> events;
  const std::vector<int> repeats = std::exchange(repeats_, {});
  if (!repeats.empty()) patience = {};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), std::max<int>(timeout_ms, 0));
  const Instant woken = Clock::now();
  for (int i = 0; i < count; ++i) {
    const Entry entry = entries_[static_cast<std::uint32_t>(events[i].data.u64)];
    if (entry.listener != nullptr && entry.use == events[i].data.u64 >> 32)
      entry.listener->on_ready(events[i].events);
  }
  for (const int fd : repeats) {
    if (Listener* listener = entries_[fd].listener) listener->on_ready(0);
  }
  return woken;
}

}  // namespace seawall::proxy
