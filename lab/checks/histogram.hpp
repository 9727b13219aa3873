// Percentiles of times that can be added up over the parts of a run. They are right to 0.5%, or to 5 µs.
#pragma once

#include <boost/describe.hpp>
#include <cstdint>
#include <vector>

#include "lab/report/report.hpp"

namespace seawall::lab::checks {

struct Histogram {
  void add(double ms);
  [[nodiscard]] std::uint64_t count() const;
  /// The least time that at least this share of the times do not exceed, or NaN if there are none.
  [[nodiscard]] double percentile(double share) const;
  [[nodiscard]] std::optional<report::Waits> waits() const;

  /// Buckets widen by 1% each, away from zero.
  std::vector<std::uint64_t> below_zero;
  std::vector<std::uint64_t> from_zero;
};
BOOST_DESCRIBE_STRUCT(Histogram, (), (below_zero, from_zero))

}  // namespace seawall::lab::checks
