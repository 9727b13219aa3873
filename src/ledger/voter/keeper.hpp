// No disk can tell that it has been put back to a snapshot, and no new set of nodes that there was a ledger
// before it. So voters tell the controllers and the sites how far their logs have got, and those hand it
// back at the start of each session: before the roster that would let a voter vote, and before any client.
// receipts.hpp is the voters' end.
#pragma once

#include <map>

#include "base/thread_pool.hpp"
#include "ledger/ledger.pb.h"
#include "node/node.hpp"

namespace seawall::ledger {

class Keeper {
 public:
  explicit Keeper(node::Node& node);
  ~Keeper();

  /// Takes the body of a Kind::reach. A voter's first, one of a new term, or one that wants a receipt, is
  /// stored at once, and any other within a second.
  void receive(config::NodeId voter, std::string_view body);
  [[nodiscard]] Reaches all() const;
  /// The same, wrapped.
  [[nodiscard]] std::string message() const;

 private:
  void save();

  node::Node& node_;
  Path file_;
  std::uint64_t authority_;
  std::uint64_t kept_since_ms_ = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  std::map<std::uint32_t, Reach> reaches_;  ///< By voter.
  std::map<config::NodeId, std::uint64_t>
      owed_;           ///< The serials that want a receipt and are not being saved.
  std::string error_;  ///< Of the last save.
  bool has_news_ = false;
  bool is_saving_ = false;
  std::optional<ThreadPool> saver_;
  Ticker ticker_;
};

/// A site's whole part in the ledger.
class SiteKeeper {
 public:
  explicit SiteKeeper(node::Node& site);

 private:
  Keeper keeper_;
};

/// Adds what was kept of the voter's other disks, since an old copy of any of them may yet come back.
void keep_other_logs(Reach& reach, Reach kept);

/// Whether a key that was stored by then may still be within its retention.
bool is_recent(const Reach& reach, Duration retention);

}  // namespace seawall::ledger
