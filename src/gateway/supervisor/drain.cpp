#include "gateway/supervisor/drain.hpp"

#include <algorithm>

namespace seawall::gateway {
namespace {

constexpr int kMostQuietSpells = 20;
/// What they can add to the last stage, in which a lone gateway serves nobody else.
constexpr Duration kLastForTransfers = 30s;

}  // namespace

bool Drain::stage_is_done(Instant now, size_t connections) const {
  switch (stage_) {
    case Stage::waiting:
      return connections == 0 ||
             ((now - last_request_ >= quiet_ || now - entered_ >= kMostQuietSpells * quiet_) &&
              now >= outcome_open_until_ &&
              now >= std::min(transferring_until_, entered_ + kLongestForTransfers));
    case Stage::shutting:
      return now - entered_ >= kStragglers;
    case Stage::closing:
      return connections == 0 ||
             (now - entered_ >= patience_ && now >= outcome_open_until_ &&
              now >= std::min(transferring_until_, entered_ + patience_ + kLastForTransfers));
    case Stage::over:
      break;
  }
  return false;
}

void Drain::on_transfer(Instant now) {
  transferring_until_ = now + kStragglers;
}

void Drain::tick(Instant now, size_t connections) {
  for (; stage_is_done(now, connections); entered_ = now) {
    stage_ = static_cast<Stage>(static_cast<int>(stage_) + 1);
  }
}

}  // namespace seawall::gateway
