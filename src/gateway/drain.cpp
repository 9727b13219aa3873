#include "gateway/drain.hpp"

#include <algorithm>

namespace seawall::gateway {
namespace {

constexpr int kMostQuietSpells = 20;
constexpr Duration kStragglers = 2s;
/// From the drain's beginning.
constexpr Duration kLongestForTransfers = 11min;

}  // namespace

bool Drain::stage_is_done(Instant now, size_t connections) const {
  switch (stage_) {
    case Stage::waiting:
      return connections == 0 || now - last_request_ >= quiet_ || now - entered_ >= kMostQuietSpells * quiet_;
    case Stage::shutting:
      return now - entered_ >= kStragglers;
    case Stage::closing:
      return connections == 0 || (now - entered_ >= patience_ && now >= transferring_until_);
    case Stage::over:
      break;
  }
  return false;
}

void Drain::on_transfer(Instant now) {
  transferring_until_ = std::min(now + kStragglers, began_ + kLongestForTransfers);
}

void Drain::tick(Instant now, size_t connections) {
  for (; stage_is_done(now, connections); entered_ = now) {
    stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
  }
}

}  // namespace seawall::gateway
