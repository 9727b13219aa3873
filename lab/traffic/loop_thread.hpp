// An event loop on a thread of its own.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <future>
#include <thread>

#include "base/loop.hpp"
#include "lab/history/recorder.hpp"

namespace seawall::lab::traffic {

class LoopThread {
 public:
  /// An exception that escapes a handler is recorded as the lab's own failure.
  explicit LoopThread(history::Recorder& recorder) : thread_([this, &recorder] { run(recorder); }) {}
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread() { stop(); }

  Loop& loop() { return loop_; }

  /// Runs `work` on the loop, waits for it, and returns or throws what it does.
  template <class Work>
  auto call(Work work) {
    const auto task = std::make_shared<std::packaged_task<decltype(work())()>>(std::move(work));
    auto result = task->get_future();
    seawall::post(loop_, [task] { (*task)(); });
    return result.get();
  }

  void stop() {
    loop_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void run(history::Recorder& recorder) {
    const auto busy = asio::make_work_guard(loop_);
    while (!loop_.stopped()) {
      try {
        loop_.run();
      } catch (const std::exception& error) {
        recorder.add(history::LabFailure{Clock::now(), error.what()});
      }
    }
  }

  Loop loop_;
  std::thread thread_;
};

}  // namespace seawall::lab::traffic
