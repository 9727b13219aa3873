#include "proxy/io/poller.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/error.hpp"

namespace seawall::proxy {

constexpr size_t kQueuedPerTurn = 32;
constexpr std::uint64_t kDescriptorBits = 0xffff'ffff;
/// A longer gap between two readings of the clock is a stall.
constexpr Duration kLongestStep = 50ms;

Poller::Poller(std::function<Instant()> clock)
    : epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")),
      clock_(std::move(clock)) {}

Poller::Entry* Poller::find(Key key) {
  Entry& entry = entries_[key & kDescriptorBits];
  return entry.listener != nullptr && entry.use == key >> 32 ? &entry : nullptr;
}

bool Poller::control(int operation, int fd, bool writing) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET | (writing ? EPOLLOUT : 0U),
                    .data = {.u64 = key_of(fd)}};
  return epoll_ctl(epoll_.get(), operation, fd, &event) == 0;
}

void Poller::watch_writing(int fd, bool on) {
  control(EPOLL_CTL_MOD, fd, on);
}

bool Poller::add(int fd, Listener& listener) {
  if (entries_.size() <= static_cast<size_t>(fd)) entries_.resize(fd + 1);
  entries_[fd] = {.use = entries_[fd].use + 1};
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
  if (std::exchange(entries_[fd].is_queued, true)) return;
  if (entries_[fd].rank == Rank::handshake) {
    handshakes_.emplace_back(key_of(fd), running_time_);
  } else {
    requests_.emplace_back(key_of(fd), woken_);
  }
}

void Poller::defer(Listener& listener) {
  forget(listener);
  deferred_.push_back(&listener);
}

Instant Poller::read_clock() {
  const Instant now = clock_();
  running_time_ += std::min(now - std::exchange(last_reading_, now), kLongestStep);
  return now;
}

void Poller::deliver(Key key, bool is_overdue) {
  Entry* entry = find(key);
  if (entry == nullptr) return;
  entry->is_queued = false;
  const std::uint32_t events = std::exchange(entry->queued_events, 0);
  is_overdue ? entry->listener->on_overdue() : entry->listener->on_ready(events);
}

void Poller::serve_queues() {
  for (size_t left = std::min(kQueuedPerTurn, requests_.size()); left > 0; --left) {
    const Key key = requests_.front().first;
    requests_.pop_front();
    deliver(key, false);
  }
  for (size_t left = std::min(kQueuedPerTurn, deferred_.size()); left > 0 && !deferred_.empty(); --left) {
    Listener& listener = *deferred_.front();
    deferred_.pop_front();
    listener.on_ready(0);
  }
  if (handshakes_.empty()) return;
  const Instant began = read_clock();
  const Instant end = began + std::min(began - woken_, kLongestStep) / 3;
  for (size_t left = std::min(kQueuedPerTurn, handshakes_.size()); left > 0; --left) {
    const bool is_overdue = handshake_lag() > kLongestHandshakeLag;
    const Key key = handshakes_.front().first;
    handshakes_.pop_front();
    deliver(key, is_overdue);
    if (read_clock() > end && !is_overdue) break;
  }
}

Instant Poller::poll(Duration patience) {
  std::array<epoll_event, 256> events;
  if (has_queue()) patience = {};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), std::max<int>(timeout_ms, 0));
  woken_ = read_clock();
  for (int i = 0; i < count; ++i) {
    const Entry* entry = find(events[i].data.u64);
    if (entry == nullptr) continue;
    if (entry->rank == Rank::in_hand) {
      entry->listener->on_ready(events[i].events);
    } else {
      enqueue(static_cast<int>(events[i].data.u64 & kDescriptorBits), events[i].events);
    }
  }
  serve_queues();
  return woken_;
}

}  // namespace seawall::proxy
