#include "proxy/request/arrival.hpp"

#include <algorithm>

namespace seawall::proxy {
namespace {

constexpr Duration kTrickleGrace = 10s;
constexpr std::uint64_t kTricklePauses = 4;
constexpr std::uint64_t kTrickleBytesPerPause = 64;
constexpr double kMinBytesPerSecond = 500;

}  // namespace

bool Arrival::on_read(Instant now, size_t bytes) {
  if (now - last_read_ >= 100ms) ++pauses_;
  last_read_ = now;
  bytes_ += bytes;
  return now - began_ < kTrickleGrace || pauses_ < kTricklePauses ||
         bytes_ >= pauses_ * kTrickleBytesPerPause;
}

Instant Arrival::deadline() const {
  const Duration earned = from_seconds(static_cast<double>(bytes_) / kMinBytesPerSecond);
  return std::min(last_read_, began_ + earned) + kClientPatience;
}

}  // namespace seawall::proxy
