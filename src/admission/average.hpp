#pragma once

#include <cmath>

#include "base/time.hpp"

namespace seawall::admission {

/// An exponentially weighted mean over time.
struct Average {
  double span_s = 1;
  double value = 0;

  /// `sample` held for the `elapsed` time just gone.
  void add(double sample, Duration elapsed) {
    value = sample + (value - sample) * std::exp(-to_seconds(elapsed) / span_s);
  }
};

}  // namespace seawall::admission
