// Only an answer proves that a request was read, but each 10 ms of waiting for answers costs 1% of the cap.
// This finds the least allowance with which the cap can afford an application's recent answers.
#pragma once

#include "admission/reading.hpp"

namespace seawall::admission {

class UsualTime {
 public:
  /// Call it each tick.
  void learn(const AnswerTimes::Answers& seen);
  [[nodiscard]] const Reading::Answers& result() const { return result_; }

 private:
  using Histogram = decltype(AnswerTimes::Answers::counts);

  [[nodiscard]] Histogram usual_answers() const;

  Reading::Answers result_;
  Duration learned_{};
  Duration guess_{};
  int ticks_to_guess_ = 0;
  std::array<Histogram, 50> recent_{};  ///< Of the last ticks that had answers.
  size_t ticks_ = 0;
};

}  // namespace seawall::admission
