#include "proxy/worker/body_reuse.hpp"

namespace seawall::proxy {
namespace {

/// Enough to replace one connection by the next, and too little to replace a server.
constexpr Duration kLongestGap = 10ms;
constexpr Duration kRenewAfter = 10s;
constexpr Duration kExpireAfter = 60s;
/// A trial takes requests from the cap, so a little traffic goes without it, and without reuse.
constexpr int kBodiesPerTrial = 20;

}  // namespace

void BodyReuse::on_alive(Instant opened, Instant now) {
  if (opened > last_alive_ + kLongestGap) {
    run_began_ = opened;
    if (has_passed()) bodies_ = 0;  // a run that short would gain nothing from another pass
  }
  last_alive_ = now;
}

bool BodyReuse::count_body(Instant now) {
  if (is_allowed(now) && now < *passed_at_ + kRenewAfter) return false;
  bodies_ = (bodies_ + 1) % kBodiesPerTrial;
  return bodies_ == 0;
}

bool BodyReuse::is_allowed(Instant now) const {
  return passed_at_ && *passed_at_ >= run_began_ && now < *passed_at_ + kExpireAfter;
}

}  // namespace seawall::proxy
