// When a site may announce, and when it may pass packets.
//
// It announces only under a lease, which proves that its rules are fresh, and not while it is cut off from
// gateways that other sites may reach. When the lease lapses it passes nothing until its neighbours have the
// withdrawal, and then only open connections, which are promised to survive.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace seawall::site {

class LeaseGate {
 public:
  /// However long the lease, a frozen daemon's announcements lapse after this.
  static constexpr Duration kLongestHold = 1700ms;

  /// A lease that waited through a pause arrives nearly spent. Announcing on it would flap the route.
  static constexpr Duration kLeastToBegin = 600ms;

  /// Longer than witnesses take to say that gateways are dead, in which case no site would do better.
  static constexpr Duration kLongestCutOff = 3500ms;

  void set_lease(Instant until, Instant now) {
    if (has_lease(now) || until >= now + kLeastToBegin) lease_ = until;
  }
  /// The site has its copy of the flow directory.
  void set_caught_up() { caught_up_ = true; }

  void set_cut_off(bool is_cut_off, Instant now) {
    cut_off_at_ = is_cut_off ? std::optional(cut_off_at_.value_or(now)) : std::nullopt;
  }

  [[nodiscard]] bool is_stranded(Instant now) const {
    return cut_off_at_ && now - *cut_off_at_ >= kLongestCutOff;
  }
  [[nodiscard]] bool is_ready() const { return lease_ && caught_up_; }
  [[nodiscard]] bool has_lease(Instant now) const { return lease_ && *lease_ > now; }

  [[nodiscard]] Instant lease() const { return lease_.value_or(Instant()); }

  [[nodiscard]] Instant announce_until(Instant now) const {
    return is_ready() && !is_stranded(now) ? std::min(*lease_, now + kLongestHold) : Instant();
  }

  /// `withdrawn`: the neighbours have the withdrawal that follows announce_until().
  [[nodiscard]] Instant serve_until(Instant now, bool withdrawn) const {
    if (!is_ready()) return {};
    return withdrawn && announce_until(now) <= now ? Instant::max() : *lease_;
  }

 private:
  std::optional<Instant> lease_;
  std::optional<Instant> cut_off_at_;
  bool caught_up_ = false;
};

}  // namespace seawall::site
