// A site's BGP announcements. BIRD speaks the protocol, under a small keeper process that withdraws
// everything as soon as the daemon stops vouching for it, whether the daemon is cut off, frozen or dead.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "announce/announcement.hpp"
#include "announce/farewells.hpp"
#include "announce/upstream_filter.hpp"
#include "base/files.hpp"
#include "base/loop.hpp"
#include "base/unique_fd.hpp"
#include "config/mesh_config.hpp"

namespace seawall::announce {

class Announcer {
 public:
  /// What one run leaves to the next in a handover.
  struct Legacy {
    UniqueFd keeper;
    Announcements wanted;
    FiltersByNeighbour filters;
    Farewells farewells;
  };

  struct Options {
    config::NodeId site;
    Path runtime;
    Path program;  ///< The keeper is started as `program keep-bgp`.
  };

  /// `config` must outlive this. Until hold_until(), a predecessor's hold runs on, or nothing is announced. A
  /// session whose password cannot be read stays down.
  Announcer(Loop& loop, const config::MeshConfig& config, Options options, Legacy legacy = {});
  ~Announcer();

  /// What to announce while the hold lasts. Neighbours hear of a change within tens of milliseconds.
  void set(Announcements wanted);
  [[nodiscard]] const Announcements& wanted() const;
  /// Withdraws from these neighbours at once, whatever is set, and no longer from any others.
  void bar(std::set<std::string> neighbours);
  /// What to ask of the neighbours that take Flowspec. The rules lapse with the hold.
  void set_filters(FiltersByNeighbour filters);
  [[nodiscard]] const FiltersByNeighbour& filters() const;
  /// Withdraws from every neighbour for good, whatever is set.
  void leave();

  /// Announcements stand until `deadline`, and are then withdrawn unless it has been moved.
  void hold_until(Instant deadline);
  /// True while there is no hold and every neighbour has been sent the withdrawal.
  [[nodiscard]] bool withdrawn() const;

  /// In the order of the site's neighbours.
  [[nodiscard]] const std::vector<Session>& sessions() const;
  /// For each session, whether its neighbour would hear an announcement during a hold.
  [[nodiscard]] std::vector<bool> usable() const;
  /// False from a handover until the keeper has described the sessions.
  [[nodiscard]] bool knows_sessions() const;
  /// What the operator must mend, each completing "ams lacks ...".
  [[nodiscard]] std::vector<std::string> needs() const;
  /// Called when sessions() or withdrawn() has changed.
  void on_change(std::function<void()> handler);

  /// Applies a reloaded config. Sessions whose settings are the same stay up. The `unserved` families are
  /// not announced, and every session lacks them.
  void reconfigure(Families unserved = 0);
  /// Gives up the keeper. If a hold is running, it is stretched by `grace`, in which the successor must start
  /// a hold of its own.
  Legacy hand_over(Duration grace);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::announce
