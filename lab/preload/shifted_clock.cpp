// A wall clock that the lab can shift. Linux has namespaces for the monotonic clocks only. Monotonic time and
// timers are untouched.
#include <dlfcn.h>
#include <pthread.h>
#include <sys/time.h>

#include <cstdlib>
#include <ctime>

#include "dials.hpp"

namespace {

constexpr std::int64_t kBillion = 1'000'000'000;

std::int64_t shift_ns() {
  return seawall::lab::preload::dials().clock_shift_ns;
}

int read_true_clock(clockid_t clock, timespec* now) {
  static const auto next = reinterpret_cast<decltype(&read_true_clock)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  return next(clock, now);
}

timespec add(timespec time, std::int64_t ns) {
  const std::int64_t fraction = time.tv_nsec + ns % kBillion + kBillion;
  return {time.tv_sec + ns / kBillion + fraction / kBillion - 1, fraction % kBillion};
}

timespec read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return now;
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  const int result = read_true_clock(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
    *now = add(*now, shift_ns());
  return result;
}

int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  const timespec exact = read_clock(CLOCK_REALTIME);
  *now = {exact.tv_sec, exact.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* out) noexcept {
  const time_t now = read_clock(CLOCK_REALTIME).tv_sec;
  if (out != nullptr) *out = now;
  return now;
}

/// The kernel waits by the true clock. A condition does not say which clock it has, so the nearer one is
/// taken.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* deadline) {
  const auto distance = [&](clockid_t clock) {
    return std::labs(deadline->tv_sec - read_clock(clock).tv_sec);
  };
  if (distance(CLOCK_MONOTONIC) < distance(CLOCK_REALTIME)) {
    return ::pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, deadline);
  }
  const timespec true_deadline = add(*deadline, -shift_ns());
  return ::pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &true_deadline);
}
}
