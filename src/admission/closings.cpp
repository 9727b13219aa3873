#include "admission/closings.hpp"

#include <numeric>
#include <utility>

#include "admission/summary.hpp"

namespace seawall::admission {
namespace {

constexpr int kTicksOfGrowth = 4;
/// Beyond the lag, until a closing shows: its answer's time, and the smoothing of the growth.
constexpr Duration kShowsAfter = 400ms;
/// Of what the shard can serve. The rest of its time works off the backlog.
constexpr double kLoadLeft = 0.9;

}  // namespace

bool Closings::take() {
  if (unfelt_.back() >= most_) return false;
  ++unfelt_.back();
  return true;
}

void Closings::tick(Duration lag, size_t connections) {
  const double growth = to_seconds(lag - std::exchange(last_lag_, lag)) / to_seconds(kTickPeriod);
  growth_ += (growth - growth_) / kTicksOfGrowth;
  while (std::ssize(unfelt_) > 1 + (lag + kShowsAfter) / kTickPeriod) unfelt_.pop_front();
  const double unfelt = std::accumulate(unfelt_.begin(), unfelt_.end(), 0.0);
  const double excess = 1 - kLoadLeft * (1 - growth_);
  most_ = connections == 0 ? HUGE_VAL : excess * (static_cast<double>(connections) + unfelt) - unfelt;
  unfelt_.push_back(0);
}

}  // namespace seawall::admission
