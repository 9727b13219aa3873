#include "lab/checks/histogram.hpp"

#include <cmath>
#include <numeric>

namespace seawall::lab::checks {
namespace {

constexpr double kBucketWidth = 0.01;

double middle_of(size_t bucket) {
  return std::expm1(bucket * kBucketWidth);
}

}  // namespace

void Histogram::add(double ms) {
  std::vector<std::uint64_t>& counts = ms < 0 ? below_zero : from_zero;
  const size_t bucket = std::lround(std::log1p(std::abs(ms)) / kBucketWidth);
  if (bucket >= counts.size()) counts.resize(bucket + 1);
  ++counts[bucket];
}

std::uint64_t Histogram::count() const {
  return std::reduce(below_zero.begin(), below_zero.end()) + std::reduce(from_zero.begin(), from_zero.end());
}

double Histogram::percentile(double share) const {
  double left = std::max(std::ceil(share * count()), 1.0);
  for (size_t bucket = below_zero.size(); bucket-- > 0;) {
    left -= below_zero[bucket];
    if (left <= 0) return -middle_of(bucket);
  }
  for (size_t bucket = 0; bucket < from_zero.size(); ++bucket) {
    left -= from_zero[bucket];
    if (left <= 0) return middle_of(bucket);
  }
  return NAN;
}

std::optional<report::Waits> Histogram::waits() const {
  if (count() == 0) return std::nullopt;
  return report::Waits{percentile(0.5), percentile(0.99), percentile(0.999)};
}

}  // namespace seawall::lab::checks
