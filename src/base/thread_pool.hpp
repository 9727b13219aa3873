// Threads for work that blocks, whose results come back on the loop.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/loop.hpp"

namespace boost::asio {
class thread_pool;
}

namespace seawall {

/// What some work returned, or why it did not.
template <class Value>
struct Outcome {
  std::optional<Value> value;
  std::string error;
};

class ThreadPool {
 public:
  ThreadPool(Loop& loop, size_t thread_count);
  /// Waits for work that has begun. No `done` is called afterwards.
  ~ThreadPool();

  /// Runs `work` on a thread, and then `done(Outcome)` on the loop.
  template <class Work, class Done>
  void run(Work work, Done done) {
    start([&loop = loop_, work = std::move(work), done = lifetime_.guard(std::move(done))]() mutable {
      Outcome<decltype(work())> outcome;
      try {
        outcome.value = work();
      } catch (const std::exception& error) {
        outcome.error = error.what();
      }
      post(loop,
           [done = std::move(done), outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
    });
  }

 private:
  void start(std::function<void()> task);

  Loop& loop_;
  Lifetime lifetime_;
  std::unique_ptr<asio::thread_pool> pool_;
};

}  // namespace seawall
