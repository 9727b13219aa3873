// Coroutines for the proxy, so that an exchange reads from top to bottom. A Task starts when it is awaited,
// and destroying it unwinds whatever it was waiting for. Each connection is one chain of Tasks on a Fiber.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace seawall::proxy {

namespace detail {

template <class Value>
struct TaskResult {
  void return_value(Value result) { value.emplace(std::move(result)); }
  Value take() { return std::move(*value); }
  std::optional<Value> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take() {}
};

}  // namespace detail

template <class Value = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : detail::TaskResult<Value> {  // NOLINT(readability-identifier-naming)
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    // Failed peers are values here, so an exception is a bug. A worker that ends is replaced.
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task() = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  /// Runs the outermost task of a fiber up to its first wait.
  void start() { handle_.resume(); }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  Value await_resume() { return handle_.promise().take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

/// Where a chain of tasks sleeps. Any event wakes it, so a task waits in a loop on its own condition.
class Fiber {
 public:
  static constexpr Instant kNever = Instant::max();

  Fiber() = default;
  /// Keeps its deadline there, for an owner of many fibers that scans their deadlines side by side.
  explicit Fiber(Instant& deadline) : deadline_(deadline) {}
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  /// `co_await fiber.wait(deadline)` is false if the deadline ended the wait.
  auto wait(Instant deadline) {
    struct Sleep : std::suspend_always {
      Fiber& fiber;
      void await_suspend(std::coroutine_handle<> handle) const { fiber.sleeper_ = handle; }
      bool await_resume() const { return !fiber.expired_; }
    };
    deadline_ = deadline;
    expired_ = false;
    return Sleep{{}, *this};
  }

  void wake() {
    if (sleeper_) std::exchange(sleeper_, {}).resume();
  }

  /// Deadlines are coarse: the fiber's owner calls this a few times a second, and no timer is ever set.
  void wake_if_due(Instant now) {
    if (now < deadline_) return;
    expired_ = true;
    wake();
  }

 private:
  std::coroutine_handle<> sleeper_;
  Instant own_deadline_ = kNever;
  Instant& deadline_ = own_deadline_;
  bool expired_ = false;
};

}  // namespace seawall::proxy
