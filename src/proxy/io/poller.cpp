#include "proxy/io/poller.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/error.hpp"

namespace seawall::proxy {

constexpr size_t kQueuedPerTurn = 32;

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
  entries_[fd] = {.use = entries_[fd].use + 1, .is_queued = entries_[fd].is_queued};
  if (!control(EPOLL_CTL_ADD, fd, true)) return false;
  entries_[fd].listener = &listener;
  return true;
}

void Poller::remove(int fd) {
  entries_[fd].listener = nullptr;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

void Poller::enqueue(int fd, std::uint32_t events) {
  entries_[fd].queued_events |= events;
  if (!std::exchange(entries_[fd].is_queued, true)) queue_.emplace_back(fd, woken_);
}

void Poller::serve_queue() {
  for (size_t left = std::min(kQueuedPerTurn, queue_.size()); left > 0; --left) {
    Entry& entry = entries_[queue_.front().first];
    queue_.pop_front();
    entry.is_queued = false;
    if (entry.listener != nullptr) entry.listener->on_ready(std::exchange(entry.queued_events, 0));
  }
}

Instant Poller::poll(Duration patience) {
  std::array<epoll_event, 256> events;
  if (has_queue()) patience = {};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), std::max<int>(timeout_ms, 0));
  woken_ = Clock::now();
  for (int i = 0; i < count; ++i) {
    const auto fd = static_cast<int>(events[i].data.u64 & 0xffff'ffff);
    const Entry entry = entries_[fd];
    if (entry.listener == nullptr || entry.use != events[i].data.u64 >> 32) continue;
    if (entry.is_last) {
      enqueue(fd, events[i].events);
    } else {
      entry.listener->on_ready(events[i].events);
    }
  }
  serve_queue();
  return woken_;
}

}  // namespace seawall::proxy
