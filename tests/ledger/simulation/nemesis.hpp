// Draws faults for a Cluster. Anything may fail at any time, except that disks are lost by no quorum of
// any term at once, which is the limit of the ledger's promise.
#pragma once

#include "tests/ledger/simulation/cluster.hpp"

namespace seawall::simulation {

class Nemesis {
 public:
  Nemesis(Cluster& cluster, Random& random);

  /// Draws no more faults, and undoes those in force.
  void stop();
  [[nodiscard]] const std::string& diary() const { return diary_; }

 private:
  void strike();
  void crash(size_t node, bool may_lose_disk);
  void crash_shard(size_t gateway);
  void lose_disk(size_t node);
  [[nodiscard]] bool may_lose_disk(size_t node);
  void pause(size_t node);
  void partition(size_t node);
  void slow_down(size_t node);
  void spoil_disk(size_t node);
  void retire(size_t node);
  void remove(size_t node);
  void crash_origin(size_t node);

  void note(std::string_view what, size_t node);
  /// Runs it after a span from milliseconds to many seconds, or at stop().
  void undo_later(std::function<void()> undo);
  size_t any_node() { return random_.below(cluster_.size()); }
  Duration usual_delay() { return from_seconds(random_.uniform(0.001, 0.08)); }

  Cluster& cluster_;
  Random& random_;
  double mean_gap_s_;
  Instant start_;
  bool stopped_ = false;
  std::vector<std::function<void()>> undos_;
  std::vector<std::vector<ledger::FakeStore::Image>> backups_;
  std::set<size_t> lacking_;  ///< Nodes that have lost a disk and not caught up since.
  std::set<std::string> retired_;
  std::set<size_t> removed_;
  std::string diary_;
};

}  // namespace seawall::simulation
