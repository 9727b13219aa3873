#include "proxy/io/poller.hpp"

#include <sys/epoll.h>

#include <array>

#include "base/error.hpp"

namespace seawall::proxy {

constexpr size_t kQueuedPerTurn = 32;
/// While no request waits. With one handshake a turn, the spare time would go to more turns, of tiny batches.
constexpr Duration kRunOfHandshakes = 4ms;
constexpr int kHandshakesInThePace = 64;
/// A longer gap between two readings of the clock is a stall.
constexpr Duration kLongestStep = 50ms;

Poller::Poller(std::function<Instant()> clock)
    : epoll_(check_errno(epoll_create1(EPOLL_CLOEXEC), "create an epoll instance")),
      clock_(std::move(clock)) {}

bool Poller::control(int operation, int fd, bool writing) {
  epoll_event event{.events = EPOLLIN | EPOLLPRI | EPOLLRDHUP | EPOLLET | (writing ? EPOLLOUT : 0U),
                    .data = {.u64 = std::uint64_t{entries_[fd].use} << 32 | fd}};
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
  if (Listener* listener = std::exchange(entries_[fd].listener, nullptr)) listener->hook_.unlink();
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd, nullptr);
}

void Poller::rank(Listener& listener, Rank rank) {
  if (std::exchange(listener.rank_, rank) == rank || !listener.is_queued()) return;
  listener.hook_.unlink();
  enqueue(listener);
}

void Poller::enqueue(Listener& listener) {
  if (!has_queue()) on_work();
  read_clock();
  enqueue(listener, 0);
}

void Poller::enqueue(Listener& listener, std::uint32_t events) {
  listener.queued_events_ |= events;
  if (listener.is_queued()) return;
  if (!listener.ranks_as_handshake() || !on_handshake || !handshakes_.empty()) return join_queue(listener);
  if (gathered_.empty()) on_handshake();
  listener.queued_turn_ = next_handshake_++;
  gathered_.push_back(listener);
}

void Poller::release_handshakes() {
  if (!has_queue()) on_work();
  read_clock();
  while (!gathered_.empty()) {
    Listener& listener = gathered_.front();
    gathered_.pop_front();
    join_queue(listener);
  }
}

void Poller::join_queue(Listener& listener) {
  listener.queued_ = listener.ranks_as_handshake() ? running_time_ : last_reading_;
  listener.queued_turn_ = listener.ranks_as_handshake() ? next_handshake_++ : turn_;
  (listener.ranks_as_handshake() ? handshakes_ : requests_).push_back(listener);
}

Instant Poller::read_clock() {
  const Instant now = clock_();
  running_time_ += std::min(now - std::exchange(last_reading_, now), kLongestStep);
  return now;
}

// One that queues itself again meanwhile waits for the next turn.
void Poller::serve_requests() {
  ++turn_;
  for (size_t left = kQueuedPerTurn; left > 0 && !requests_.empty(); --left) {
    Listener& listener = requests_.front();
    if (listener.queued_turn_ == turn_) break;
    requests_.pop_front();
    listener.on_ready(std::exchange(listener.queued_events_, 0));
  }
}

// Their share is of all the time that they have waited, since packets and claims are handled between polls.
void Poller::serve_handshakes() {
  if (handshakes_.empty()) return;
  const Instant began = read_clock();
  handshakes_served_ = std::max(handshakes_served_, handshakes_.front().queued_);
  const Duration share = std::min(running_time_ - handshakes_served_, kLongestStep) / 3;
  const Instant end = began + (requests_.empty() ? std::max(share, kRunOfHandshakes) : share);
  for (size_t left = kQueuedPerTurn; left > 0 && !handshakes_.empty(); --left) {
    Listener& listener = handshakes_.front();
    handshakes_.pop_front();
    listener.on_ready(std::exchange(listener.queued_events_, 0));
    const Instant now = read_clock();
    const Duration taken = running_time_ - std::exchange(handshakes_served_, running_time_);
    handshake_pace_ += (std::min(taken, kLongestStep) - handshake_pace_) / kHandshakesInThePace;
    if (now > end) break;
  }
}

Duration Poller::handshake_lag() const {
  const Queue& first = handshakes_.empty() ? gathered_ : handshakes_;
  if (first.empty()) return {};
  return handshake_pace_ * static_cast<std::uint16_t>(next_handshake_ - first.front().queued_turn_);
}

Instant Poller::poll(Duration patience) {
  std::array<epoll_event, 256> events;
  if (has_queue()) patience = {};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(patience).count();
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), std::max<int>(timeout_ms, 0));
  woken_ = read_clock();
  is_delivering_ = true;
  for (int i = 0; i < count; ++i) {
    const auto fd = static_cast<int>(events[i].data.u64 & 0xffff'ffff);
    const Entry entry = entries_[fd];
    if (entry.listener == nullptr || entry.use != events[i].data.u64 >> 32) continue;
    if (entry.listener->rank_ != Rank::in_hand) {
      enqueue(*entry.listener, events[i].events);
    } else {
      entry.listener->on_ready(events[i].events);
    }
  }
  serve_requests();
  serve_handshakes();
  is_delivering_ = false;
  return woken_;
}

Instant Poller::behind_since() const {
  if (!requests_.empty()) return requests_.front().queued_;
  return is_delivering_ ? woken_ : clock_();
}

}  // namespace seawall::proxy
