// The cookie keys of one run of a gateway.
//
// The run makes its own keys and turns them on its own monotonic clock, so neither the controllers nor the
// wall clock matter, and no cookie outlives its run.
#pragma once

#include "base/time.hpp"
#include "filter/cookie.hpp"

namespace seawall::flows {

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

  /// `spent` counts the cookies under the signing key. True if keys() has changed.
  bool tick(Instant now, size_t spent);

  [[nodiscard]] const filter::CookieKeys& keys() const { return keys_; }

 private:
  void make_key(std::uint32_t index);

  filter::CookieKeys keys_;
  bool next_key_is_out_ = false;
  Instant last_step_;
};

}  // namespace seawall::flows
