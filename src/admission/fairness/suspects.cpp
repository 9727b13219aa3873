#include "admission/fairness/suspects.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kPeriod = 2s;
constexpr size_t kListed = 10;
/// The busiest sources come early in a period, so they have their places before these run out.
constexpr size_t kMostCounted = 1U << 14;

}  // namespace

void Suspects::add(const Summary& summary, const Sources& sources, Instant now) {
  for (const auto& [source, usage] : summary.usage) {
    const double handshakes = usage.handshakes;
    if (const auto known = counts_.find(source); known != counts_.end()) {
      known->second += handshakes + usage.repeats;
    } else if (handshakes + usage.requests.refused > 0 && counts_.size() < kMostCounted &&
               sources.judge(source, {}, now).weight >= kBot) {
      counts_[source] = handshakes + usage.repeats;
    }
  }
}

void Suspects::tick(Instant now) {
  if (now - since_ < kPeriod) return;
  const double seconds = to_seconds(now - std::exchange(since_, now));
  top_.clear();
  for (const auto& [source, count] : std::exchange(counts_, {})) top_.push_back({source, count / seconds});
  const auto end = top_.begin() + std::min(kListed, top_.size());
  std::ranges::partial_sort(top_, end, std::greater(),
                            [](const Rate& each) { return std::pair(each.per_s, each.source); });
  top_.erase(end, top_.end());
}

}  // namespace seawall::admission
