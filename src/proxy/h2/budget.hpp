// What a client may make the gateway do beyond its requests: pings, settings, resets, fragments of heads, and
// streams that it keeps waiting. All are counted in frames.
//
// A connection earns its own allowance by time and by use. What it spends beyond that is charged to its
// source, so a flooder gains little by more connections, and cannot harm a client at the same address.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/address.hpp"
#include "base/time.hpp"

namespace seawall::proxy {

/// One shard's, since it is that shard's time that is spent.
class SourceBudgets {
 public:
  [[nodiscard]] bool take(const IpAddress& source, int frames, Instant now);
  void sweep(Instant now);

 private:
  absl::flat_hash_map<IpAddress, Instant> full_at_;
};

class FrameBudget {
 public:
  void spend(int frames) { allowance_ -= frames; }
  void earn(int frames);
  void forgive() { allowance_ = 0; }
  /// Charges any debt to the source. False if that cannot pay.
  [[nodiscard]] bool settle(SourceBudgets& sources, const IpAddress& source);

 private:
  static constexpr int kBasicAllowance = 32;

  int allowance_ = kBasicAllowance;
  Instant earned_until_ = Clock::now();
};

}  // namespace seawall::proxy
