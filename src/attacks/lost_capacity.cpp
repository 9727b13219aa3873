#include "attacks/lost_capacity.hpp"

#include <cmath>
#include <utility>

namespace seawall::attacks {
namespace {

constexpr double kCalmShare = 0.95;  // of requests answered
constexpr double kWeightOfASample = 0.2;
constexpr double kLostBelow = 0.5;  // of what was served before
/// More demand than this many times what was served is not just retries.
constexpr double kMostTries = 10;
/// Bots that were refused for so long before the loss may have caused it.
constexpr int kSamplesOfAnAttack = 3;

}  // namespace

void LostCapacity::excuse(Sample& sample) {
  const Experience all = sample.all_services();
  const double answered = all[Served::answered];
  const double demand = all.of_clients() + all[Served::bot];
  if (answered >= kCalmShare * demand) {
    // Between the retries of refused clients, a second without requests is no recovery.
    if (demand > 0) served_before_ = std::lerp(served_before_, answered, kWeightOfASample);
    samples_with_bots_ = 0;
    return;
  }
  if (samples_with_bots_ >= kSamplesOfAnAttack) return;
  const bool could_be_retries = served_before_ < 1 || demand <= kMostTries * served_before_;
  if (answered > kLostBelow * served_before_ || !could_be_retries) {
    samples_with_bots_ += sample.shows(Kind::bots) ? 1 : 0;
    return;
  }
  for (auto& [name, got] : sample.services) {
    got.requests[static_cast<size_t>(Served::refused)] +=
        std::exchange(got.requests[static_cast<size_t>(Served::bot)], 0);
  }
  sample.bots.vectors.erase("requests");
  sample.bots.sources.clear();
  sample.requests.traits.clear();
}

}  // namespace seawall::attacks
