// All of one gateway's admission logic, free of sockets and clocks. Call tick() every kTickPeriod, and
// serve_one() from next_wake(). Time only advances.
#pragma once

#include <map>
#include <vector>

#include "admission/door.hpp"
#include "admission/share.hpp"
#include "admission/strain.hpp"
#include "admission/waiting_room.hpp"

namespace seawall::admission {

constexpr Duration kTickPeriod = 100ms;

class Governor {
 public:
  struct Counters {
    std::uint64_t granted = 0;
    std::uint64_t refused = 0;
    std::uint64_t waited = 0;
    std::uint64_t moved = 0;
    std::uint64_t shed = 0;
  };

  Governor(NodeId self, const config::MeshConfig& config, Instant now);
  void reconfigure(const config::MeshConfig& config, Instant now);
  /// What the Allotment allows.
  void set_ceiling(std::uint32_t permits) { share_.set_ceiling(permits); }
  void set_lending(bool lending) { share_.set_lending(lending); }

  /// Calls back once, now or from serve_one(). A granted permit ends with finish() or return_unused().
  void request(const IpAddress& source, Standing standing, OnPermit on_permit, Instant now);
  void finish(Instant now) { pool_.finish(now); }
  void count_refusal() { ++decisions_; }
  void return_unused() { pool_.return_unused(); }
  void set_connections(std::uint32_t count) { connections_ = count; }
  void set_withdrawn(bool withdrawn) { withdrawn_ = withdrawn; }

  /// As for Strain.
  Relief relieve(Duration lag);
  /// True for the door's moving share of calls.
  bool should_move_client();

  /// Grants or refuses one waiting request. False if none is ready for either.
  bool serve_one(Instant now);
  [[nodiscard]] std::optional<Instant> next_wake() const;

  /// Returns a report for each other gateway, to be sent as a datagram.
  std::vector<std::pair<NodeId, Report>> tick(Instant now);
  void handle_report(NodeId from, const Report& report, Instant now);

  [[nodiscard]] const Door& door() const { return door_; }
  [[nodiscard]] const Share& share() const { return share_; }
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] double demand() const { return steady_demand_.value; }
  [[nodiscard]] size_t waiting() const { return waiting_.count() + waiting_.suspect_count(); }

 private:
  struct Peer {
    size_t origin = 0;
    Report report;
    std::optional<Instant> heard;

    [[nodiscard]] bool is_live(Instant now) const { return heard && now - *heard < 1s && report.home() > 0; }
  };

  /// Spaces events evenly, and makes up for as much lost time as `slack`.
  struct Pace {
    Duration slack = 50ms;  ///< Enough for a timer that fires late.
    Instant next;

    void step(double per_second, Instant now) {
      next = std::max(next, now - slack) + from_seconds(1 / per_second);
    }
  };

  void advance(Instant now);
  void decide(const OnPermit& on_permit, bool granted);
  /// When a free permit may go to the queue.
  [[nodiscard]] Instant next_turn() const;
  OnPermit pop_next(Instant now);

  std::uint32_t& arrivals_of(Standing standing) { return arrivals_.at(static_cast<size_t>(standing)); }
  Tick measure(Duration elapsed);
  [[nodiscard]] Report own_report(Instant now) const;
  [[nodiscard]] Surroundings survey(const Report& own, Instant now) const;
  [[nodiscard]] double need(double demand) const { return demand + suspect_demand_.value + waiting(); }
  [[nodiscard]] double permits_to_keep(const Load& origin) const;
  void add_loans(std::vector<std::pair<NodeId, Report>>& reports, const Load& origin, Instant now);

  NodeId self_;
  size_t origin_ = 0;
  std::map<NodeId, Peer> peers_;

  PermitPool pool_;
  Share share_;
  WaitingRoom waiting_;
  Door door_;
  Strain strain_;
  Pace queue_pace_;
  Pace bunch_pace_{.slack = 250ms};
  Pace suspect_pace_;

  Instant last_tick_;
  std::array<std::uint32_t, 3> arrivals_{};
  std::uint32_t decisions_ = 0;
  std::uint32_t connections_ = 0;
  bool withdrawn_ = false;
  Average demand_{0.5};
  Average established_demand_{2};
  Average decided_{1};
  Average in_flight_{1};
  Average steady_demand_{2};
  Average suspect_demand_{2};
  Average settled_connections_{60};
  double on_loan_ = 0;
  double moves_owed_ = 0;
  Counters counters_;
};

}  // namespace seawall::admission
