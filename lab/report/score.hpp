// The figures that follow from how many requests were due and on time in each second, for runs and models
// alike.
#pragma once

#include <span>

#include "lab/report/report.hpp"

namespace seawall::lab::report {

/// The requests that were due in one second.
struct Second {
  double due = 0;
  double on_time = 0;
};
BOOST_DESCRIBE_STRUCT(Second, (), (due, on_time))

/// From the first flood packet or fault to the last, in seconds from time zero.
struct Trouble {
  double from_s = 0;
  double until_s = 0;
};
BOOST_DESCRIBE_STRUCT(Trouble, (), (from_s, until_s))

/// The whole seconds that are scored, of a run of this length.
Trouble scored_window(double length_s, std::optional<Trouble> trouble);

/// Sets the scored window, `on_time`, `on_time_worst_5s`, `on_time_last_60s`, `recovery_s` and
/// `timeline.on_time`. `seconds` covers the run from time zero to its end.
void set_score(Report& report, std::span<const Second> seconds, std::optional<Trouble> trouble);

}  // namespace seawall::lab::report
