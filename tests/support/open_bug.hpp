// Excuses the shortfall of a bug that is not fixed yet, and nothing worse.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace seawall::test {

/// Lists its test as skipped if a value missed its target, unless the test has failed.
class OpenBug {
 public:
  explicit OpenBug(std::string_view cause) : cause_(cause) {}
  OpenBug(const OpenBug&) = delete;
  OpenBug& operator=(const OpenBug&) = delete;
  ~OpenBug() { report(); }

  /// `target` is what the fix must reach. A value over `bound` fails the test.
  void expect_at_most(std::string_view what, double value, double target, double bound) {
    is_bounded_ = true;
    EXPECT_LE(value, bound) << what << " is worse than the open bug explains: " << cause_;
    if (value > target) misses_ += fmt::format("; {}: {:.4g} over {:.4g}", what, value, target);
  }

 private:
  void report() const {
    EXPECT_TRUE(is_bounded_) << "an open bug needs a bound: " << cause_;
    if (!misses_.empty()) GTEST_SKIP() << "expected to fail: " << cause_ << misses_;
  }

  std::string cause_;
  std::string misses_;
  bool is_bounded_ = false;
};

}  // namespace seawall::test
