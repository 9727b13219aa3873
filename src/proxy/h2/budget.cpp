#include "proxy/h2/budget.hpp"

#include <algorithm>
#include <utility>

namespace seawall::proxy {
namespace {

constexpr Duration kFrameOfSource = 5ms;
constexpr int kBurstOfSource = 2000;
constexpr Duration kFrameOfConnection = 500ms;
/// Enough for the window updates of a fast download over a long path.
constexpr int kMostAllowance = 4096;

}  // namespace

bool SourceBudgets::take(const IpAddress& source, int frames, Instant now) {
  Instant& full_at = full_at_[source];
  const Instant wanted = std::max(full_at, now) + frames * kFrameOfSource;
  full_at = std::min(wanted, now + kBurstOfSource * kFrameOfSource);
  return full_at == wanted;
}

void SourceBudgets::sweep(Instant now) {
  absl::erase_if(full_at_, [&](const auto& entry) { return entry.second <= now; });
}

void FrameBudget::earn(int frames) {
  allowance_ = std::min(allowance_ + frames, kMostAllowance);
}

bool FrameBudget::settle(SourceBudgets& sources, const IpAddress& source) {
  if (allowance_ >= 0) return true;
  const Instant now = Clock::now();
  earned_until_ = std::max(earned_until_, now - kBasicAllowance * kFrameOfConnection);
  const auto earned = static_cast<int>((now - earned_until_) / kFrameOfConnection);
  earned_until_ += earned * kFrameOfConnection;
  allowance_ += earned;
  return allowance_ >= 0 || sources.take(source, -std::exchange(allowance_, 0), now);
}

}  // namespace seawall::proxy
