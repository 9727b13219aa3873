#include "flows/gateway/key_ring.hpp"

#include "base/random.hpp"

namespace seawall::flows {

KeyRing::KeyRing(Instant now) : last_step_(now) {
  make_key(keys_.signing);
}

bool KeyRing::tick(Instant now, size_t spent) {
  const Duration overlap = spent < kMostSpent ? kOverlap : kLeastOverlap;
  if (now - last_step_ < (next_key_is_out_ ? kLead : overlap)) return false;
  if (next_key_is_out_) {
    keys_.signing ^= 1;
  } else {
    make_key(keys_.signing ^ 1);
  }
  next_key_is_out_ = !next_key_is_out_;
  last_step_ = now;
  return true;
}

void KeyRing::make_key(std::uint32_t index) {
  keys_.keys[index] = {secret_number(), secret_number() | 1};
}

}  // namespace seawall::flows
