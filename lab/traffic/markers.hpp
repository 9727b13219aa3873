// Markers make a site's rule version visible from outside. Each write adds a rule for a fresh marker, and
// replaces or removes the rules of older ones. So a probe that gets through says something either way: from a
// marker that the write blocks, that the site is behind it; from one that it frees, that the site has it.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <optional>

#include "base/random.hpp"
#include "lab/history/records.hpp"

namespace seawall::lab::traffic {

/// A write that is timed on its way to every site.
struct Beacon {
  std::uint64_t number = 0;
  IpAddress freed;
  IpAddress blocked;
  std::optional<Instant> acknowledged;
};

/// Shared by the threads that write rules and the one that probes.
class Markers {
 public:
  /// Takes this witness's share of `space`, a /16. `with_ipv6`, half of the markers are twins.
  Markers(const Prefix& space, int witness, int witnesses, bool with_ipv6 = false);

  /// A source that no rule ever covers.
  [[nodiscard]] IpAddress control() const { return address(0); }
  /// The sources of two real connections, of which one is blocked at a time. Only the first machine has them.
  [[nodiscard]] const std::vector<IpAddress>& connections() const { return connections_; }
  [[nodiscard]] bool is_connection(const IpAddress& marker) const;

  /// Both put their changes into the write.
  void mark_first(history::RuleWrite& write);
  void mark(history::RuleWrite& write);
  void on_acknowledged(const history::RuleWrite& write);

  /// The markers of the newest write that every site must enforce by now, and one of an older write.
  std::vector<IpAddress> due(Instant now, Random& random);
  /// The first beacon after `number` that is still worth waiting for.
  std::optional<Beacon> beacon_after(std::uint64_t number, Instant now);
  std::optional<Beacon> latest_beacon();

 private:
  /// After its add, a marker goes through these in turn, and rests before each.
  enum Step : std::uint8_t { to_free, to_block_again, to_remove };

  struct Resting {
    IpAddress marker;
    Instant until;
  };

  [[nodiscard]] IpAddress address(std::uint32_t index) const { return marker(first_ + index, index); }
  [[nodiscard]] IpAddress marker(std::uint32_t ipv4, std::uint32_t index) const;
  history::MarkerChange add_fresh();
  void toggle_connections(history::RuleWrite& write);
  void make_beacon(history::RuleWrite& write);

  bool with_ipv6_;
  std::uint32_t first_;
  std::uint32_t count_;
  std::vector<IpAddress> connections_;

  std::mutex mutex_;
  std::uint32_t added_ = 0;
  std::array<std::deque<Resting>, 3> resting_;  // by the Step that comes next
  std::optional<Instant> next_toggle_ = Instant();
  size_t toggles_ = 0;
  std::deque<history::RuleWrite> acknowledged_;
  std::deque<Beacon> beacons_;
  Instant next_beacon_;
};

}  // namespace seawall::lab::traffic
