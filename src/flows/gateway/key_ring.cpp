#include "flows/gateway/key_ring.hpp"

#include <absl/hash/hash.h>

#include "base/random.hpp"

namespace seawall::flows {
namespace {

std::uint64_t fingerprint(const Handshake& handshake) {
  return absl::HashOf(handshake.flow, handshake.cookie.value(), handshake.client_isn);
}

}  // namespace

KeyRing::KeyRing(Instant now) : last_step_(now) {
  make_key(keys_.signing);
}

bool KeyRing::tick(Instant now) {
  const Duration overlap = spent_[keys_.signing].size() < kMostSpent ? kOverlap : kLeastOverlap;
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

bool KeyRing::signed_here(const Handshake& handshake) const {
  return handshake.cookie.holds(keys_, handshake.flow, handshake.client_isn);
}

bool KeyRing::is_spent(const Handshake& handshake) const {
  return spent_[handshake.cookie.key_index()].contains(fingerprint(handshake));
}

void KeyRing::spend(const Handshake& handshake) {
  spent_[handshake.cookie.key_index()].insert(fingerprint(handshake));
}

void KeyRing::make_key(std::uint32_t index) {
  keys_.keys[index] = {secret_number(), secret_number() | 1};
  spent_[index].clear();
}

}  // namespace seawall::flows
