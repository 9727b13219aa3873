// A snapshot and the versions after it, in their encoded form: a few bytes a rule. When the versions outweigh
// the snapshot they are merged into a new one in the background, so memory stays level under any churn.
#pragma once

#include <deque>

#include "rollout/protocol.hpp"

namespace seawall::rollout {

/// A snapshot of the last of these layers. Null if they are damaged.
DeltaPtr fold(const std::vector<DeltaPtr>& deltas);

class Archive {
 public:
  explicit Archive(Background background) : background_(std::move(background)) {}

  /// Takes the version after newest(), or a later snapshot.
  void append(DeltaPtr delta);
  /// Starts a new snapshot if one is due, of a version no later than `limit`.
  void compact(Version limit, std::function<void(const DeltaPtr& snapshot)> on_done = nullptr);
  /// Starts one of that version, due or not, unless there is a later one.
  void fold_up_to(Version version);

  [[nodiscard]] const DeltaPtr& snapshot() const { return snapshot_; }
  [[nodiscard]] Version snapshot_version() const { return snapshot_->version; }
  [[nodiscard]] Version newest() const { return log_.empty() ? snapshot_->version : log_.back()->version; }
  /// The next step for a node that has `version`. Null if it lacks nothing.
  [[nodiscard]] DeltaPtr after(Version version) const;
  /// The snapshot, and the versions after it.
  [[nodiscard]] std::vector<DeltaPtr> layers() const;
  [[nodiscard]] size_t bytes() const;

 private:
  void start_snapshot(Version limit, size_t least_weight, std::function<void(const DeltaPtr&)> on_done);
  void install(DeltaPtr snapshot);

  Background background_;
  DeltaPtr snapshot_ = std::make_shared<Delta>(Delta{.is_snapshot = true});
  std::deque<DeltaPtr> log_;  // reaches back to the snapshot before this one, for nodes that lag a little
  size_t weight_ = 0;         // of the versions after the snapshot
  bool compacting_ = false;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout
