// What a controller keeps of the store.
//
//   STATE/store-promise  the latest epoch that it has heard of
//   STATE/etcd           etcd's data, with the file "epoch"
//   STATE/etcd.former    the data that it had before, until the member that is joining has a vote
//   STATE/etcd.replaced  the last data that was damaged or of another founding, for an operator to force
//
// So a controller that is stopped while it joins still has every write that it ever voted for.
#pragma once

#include <set>

#include "base/files.hpp"
#include "store/epoch.hpp"

namespace seawall::store {

/// Each call may throw if the disk fails.
class Disk {
 public:
  /// What was written under another `authority` counts as the oldest of disks.
  Disk(const Path& state, std::uint64_t authority);

  [[nodiscard]] const Path& data() const { return data_; }
  [[nodiscard]] Epoch promised() const;
  /// Of the data that counts.
  [[nodiscard]] Extent extent() const;
  /// Whether that was written under another authority.
  [[nodiscard]] bool is_foreign() const;

  // etcd must not be running for these.
  void promise(Epoch epoch) const;
  /// Makes all that the log holds the start of `epoch`.
  void prepare_to_resume(Epoch epoch) const;
  void prepare_to_join(Epoch epoch) const;
  /// Sets the data aside.
  void clear() const;
  /// If a join was cut short, keeps the data that counts.
  void recover() const;

  /// Call once the joining member knows that it has a vote.
  void finish_join() const;

  /// The other controllers, as of when this one last served.
  [[nodiscard]] const std::set<config::NodeId>& peers() const { return peers_; }
  void note_peers(std::set<config::NodeId> peers);

 private:
  [[nodiscard]] bool former_counts() const;
  void set_aside(const Path& folder) const;
  void discard(const Path& folder) const;

  std::uint64_t authority_;
  Path promise_;
  Path data_;
  Path former_;
  Path replaced_;
  Path discarded_;
  Path peers_file_;
  std::set<config::NodeId> peers_;
};

}  // namespace seawall::store
