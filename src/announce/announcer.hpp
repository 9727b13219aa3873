// A site's BGP announcements. BIRD speaks the protocol, under a small keeper process that withdraws
// everything as soon as the daemon stops vouching for it, whether the daemon is cut off, frozen or dead.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "announce/announcement.hpp"
#include "base/files.hpp"
#include "base/loop.hpp"
#include "config/mesh_config.hpp"

namespace seawall::announce {

class Announcer {
 public:
  /// Starts the keeper as `program keep-bgp`, or takes over the one that an earlier run left in `runtime`.
  /// `config` must outlive this. Nothing is announced before hold_until().
  Announcer(Loop& loop, const config::MeshConfig& config, config::NodeId site, Path runtime, Path program);
  ~Announcer();

  /// What to announce while the hold lasts. Neighbours hear of a change within tens of milliseconds.
  void set(Announcements wanted);
  [[nodiscard]] const Announcements& wanted() const;

  /// Announcements stand until `deadline`, and are then withdrawn unless it has been moved.
  void hold_until(Instant deadline);
  /// True while there is no hold and every neighbour has been sent the withdrawal.
  [[nodiscard]] bool withdrawn() const;

  /// In the order of the site's neighbours.
  [[nodiscard]] const std::vector<Session>& sessions() const;
  /// Called when sessions() or withdrawn() has changed.
  void on_change(std::function<void()> handler);

  /// Applies a reloaded config. Sessions whose settings are the same stay up.
  void reconfigure();
  /// Leaves the present announcements standing for `grace` after this process has gone, for its successor.
  void hand_over(Duration grace);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::announce
