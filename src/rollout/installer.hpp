// Moves received versions into a site's filter in slices, so that a million rules never hold up its packets.
#pragma once

#include <deque>

#include "rollout/protocol.hpp"
#include "rollout/site_hooks.hpp"

namespace seawall::rollout {

class Installer {
 public:
  explicit Installer(const SiteHooks& hooks) : hooks_(hooks) {}

  void add(DeltaPtr delta);
  /// Does one slice. Returns the version that it switched the filter to, if it did.
  DeltaPtr work(Instant now);
  /// When work() should be called next. Nothing if all is installed.
  [[nodiscard]] std::optional<Instant> next_work() const;
  /// True once after each failure, when it is time to ask for a snapshot. Nothing else is installed until
  /// then.
  [[nodiscard]] bool take_wish_for_snapshot(Instant now);

 private:
  /// Returns the last version that it staged, unless it stopped inside one.
  DeltaPtr stage_slice();
  void stage_page(const Delta& delta);

  const SiteHooks& hooks_;
  std::deque<DeltaPtr> queue_;
  size_t next_page_ = 0;  // of the first in the queue
  Instant rest_until_;
  bool needs_snapshot_ = false;
  Instant retry_at_ = Instant::max();
  Duration retry_pause_{};
  std::vector<rules::Change> changes_;
};

}  // namespace seawall::rollout
