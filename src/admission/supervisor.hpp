// Admission off the requests' path, once for each gateway. Each tick it merges its shards' summaries, tells
// the other gateways what it is asked for, and gives each shard its allowance. It has no socket or clock.
#pragma once

#include <map>

#include "admission/door.hpp"
#include "admission/quotas.hpp"
#include "admission/share.hpp"
#include "admission/sockets.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {

class Supervisor {
 public:
  struct Orders {
    /// By shard. One that has not taken up its last allowance gets none.
    std::vector<std::optional<Allowance>> allowances;
    std::vector<std::pair<NodeId, Report>> reports;  ///< To be sent as datagrams.
    std::vector<SourceId> bans;
    /// Connections to close. They count until they have.
    std::vector<Sockets::ConnectionId> evictions;
  };

  Supervisor(NodeId self, const config::MeshConfig& config, size_t shards, std::uint64_t seed, Instant now);
  void reconfigure(const config::MeshConfig& config, Instant now);
  /// A service's number, which no reload changes. Any name has one.
  size_t number_of(const std::string& service);
  /// What the Allotment allows.
  void set_ceiling(std::uint32_t permits) { share_.set_ceiling(permits); }
  void set_conditions(Conditions conditions) { conditions_ = std::move(conditions); }

  void handle_summary(size_t shard, const Summary& summary, Instant now);
  void handle_report(NodeId from, const Report& report, Instant now);
  Orders tick(Instant now);

  Sources& sources() { return sources_; }
  Sockets& sockets() { return sockets_; }
  [[nodiscard]] flows::Room room() const;
  /// Whether the sockets and flow entries that are left are for others than this source.
  [[nodiscard]] bool must_leave_room(SourceId source) const;
  [[nodiscard]] bool is_short_of_connections() const { return last_tick_ < filling_until_; }
  [[nodiscard]] const Door& door() const { return door_; }
  [[nodiscard]] const Share& share() const { return share_; }
  /// Requests a second, without those of flooders.
  [[nodiscard]] double demand() const { return demand_.below(); }
  /// Whether sources that ignore refusals are asking, and being refused.
  [[nodiscard]] bool under_attack() const { return refuse_flooders_ && demand_.by_weight[kFlooder] >= 1; }

 private:
  struct Peer {
    size_t origin = 0;
    Report report;
    std::optional<Instant> heard;

    [[nodiscard]] bool is_live(Instant now) const { return heard && now - *heard < 1s && report.home() > 0; }
  };

  struct Service {
    std::uint64_t hash = 0;
    size_t number = 0;
    double max_in_flight = HUGE_VAL;  ///< This and the next are the gateway's part of its origin's.
    double max_rps = 0;
    std::uint32_t in_flight = 0;
    double backlog_s = 0;  ///< The queue that light demand would have built, if none of it were refused.
  };

  struct ShardState {
    std::uint64_t sent = 0;  ///< The number of its last allowance.
    bool listening = true;
    double asked = 0;  ///< Since the last tick.
    Average demand{2};
    Summary last;  ///< Without its usage.
  };

  Tick measure(Duration elapsed);
  Report own_report(Instant now);
  [[nodiscard]] bool is_healthy(size_t service) const;
  [[nodiscard]] double places_for(size_t service) const;
  [[nodiscard]] Allowance::Service terms_for(size_t service, const Report& own,
                                             const std::map<size_t, Load>& origins, Instant now);
  /// Returns the permits that it would lend besides, if its shards let go of them.
  std::uint32_t add_loans(std::vector<std::pair<NodeId, Report>>& reports, const Surroundings& loads,
                          Duration elapsed, Instant now);
  /// `flows` is the connections of the whole mesh.
  std::vector<Sockets::ConnectionId> choose_evictions(double flows, Instant now);
  std::vector<std::optional<Allowance>> divide(const Allowance& whole, std::uint32_t set_aside, Instant now);

  NodeId self_;
  size_t origin_ = 0;
  std::map<NodeId, Peer> peers_;
  std::vector<Service> services_;
  std::map<std::string, size_t> numbers_;
  double max_connections_ = 0;
  double max_flows_ = 0;
  bool counts_only_ = false;
  Conditions conditions_;

  Random random_;
  Sources sources_;
  Sockets sockets_;
  Share share_;
  Door door_;
  std::vector<ShardState> shards_;
  Quotas permits_;
  Quotas own_permits_;

  Instant last_tick_;
  Summary since_tick_;  ///< The counts of all shards.
  std::vector<SourceId> bans_;
  std::vector<SourceId> flooders_;
  Demand demand_;
  Average latest_demand_{0.15};
  Average later_requests_{1.5};
  Average detours_;
  Average guests_;
  Average need_{2};
  Average closings_{0.5};
  Average settled_connections_{60};
  double on_loan_ = 0;
  bool is_short_of_flows_ = false;
  Instant filling_until_;
  Instant busy_until_;   ///< Without its flooders.
  Average overload_{3};  ///< The share of the time in which light demand exceeded the caps.
  bool refuse_flooders_ = false;
};

}  // namespace seawall::admission
