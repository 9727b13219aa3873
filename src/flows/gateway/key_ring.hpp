// The cookie keys of one run of a gateway, and the cookies that have been spent under them.
//
// The run makes its own keys and turns them on its own monotonic clock, so neither the controllers nor the
// wall clock matter, and no cookie outlives its run. A cookie opens one connection: it is remembered for as
// long as its key is, so a replayed first segment cannot run a request again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "base/time.hpp"
#include "filter/cookie.hpp"

namespace seawall::flows {

/// The numbers that one handshake agreed on.
struct Handshake {
  packet::Flow flow;
  filter::Cookie cookie;
  std::uint32_t client_isn = 0;
};

class KeyRing {
 public:
  /// A key is checked for this long after it last signed: longer than Linux retransmits a segment, 925 s.
  static constexpr Duration kOverlap = 16min;
  /// Once a key has this many spent cookies to remember, it gives way after kLeastOverlap, which is longer
  /// than payment clients wait, 80 s.
  static constexpr size_t kMostSpent = 3'000'000;
  static constexpr Duration kLeastOverlap = 100s;
  /// A key is published this long before it signs, so that every site can check what any site signs.
  static constexpr Duration kLead = 5s;

  explicit KeyRing(Instant now);

  /// True if keys() has changed.
  bool tick(Instant now);

  [[nodiscard]] const filter::CookieKeys& keys() const { return keys_; }
  [[nodiscard]] bool signed_here(const Handshake& handshake) const;
  [[nodiscard]] bool is_spent(const Handshake& handshake) const;
  void spend(const Handshake& handshake);

 private:
  void make_key(std::uint32_t index);

  filter::CookieKeys keys_;
  std::array<absl::flat_hash_set<std::uint64_t>, 2> spent_;
  bool next_key_is_out_ = false;
  Instant last_step_;
};

}  // namespace seawall::flows
