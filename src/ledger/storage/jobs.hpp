// Work that a commit must not wait for: writing, merging and deleting files.
#pragma once

#include <functional>
#include <future>

namespace seawall::ledger::storage {

struct Jobs {
  /// Without it, each job has a thread. With it, a job runs in its owner's thread once this says yes, so that
  /// a test is the same every time.
  std::function<bool()> is_due;

  template <class Work>
  [[nodiscard]] auto start(Work work) const {
    return std::async(is_due ? std::launch::deferred : std::launch::async, std::move(work));
  }

  template <class Result>
  [[nodiscard]] bool is_done(const std::future<Result>& job) const {
    return is_due ? is_due() : job.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }
};

}  // namespace seawall::ledger::storage
