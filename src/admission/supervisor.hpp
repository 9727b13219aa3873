// Admission off the requests' path, once for each gateway. Each tick it merges its shards' summaries, tells
// the other gateways what it is asked for, and gives the shards their allowance. It has no socket or clock.
#pragma once

#include <map>

#include "admission/cap/share.hpp"
#include "admission/counts.hpp"
#include "admission/door.hpp"
#include "admission/fairness/gossip.hpp"
#include "admission/fairness/sockets.hpp"
#include "admission/fairness/trait_watch.hpp"
#include "admission/limits/division.hpp"
#include "admission/summary.hpp"
#include "base/silence.hpp"

namespace seawall::admission {

class Supervisor {
 public:
  struct Eviction {
    ShardIndex shard = 0;
    std::uint64_t connection = 0;
  };

  struct Ban {
    SourceId source;
    std::optional<std::uint32_t>
        limit;  ///< If set, the sites should only limit its new connections to so many a second.

    [[nodiscard]] Duration lifetime() const { return limit ? SourceEntry::kLimitLasts : Sources::kBan; }
  };

  struct Orders {
    Allowance allowance;                             ///< For every shard.
    std::vector<std::pair<NodeId, Report>> reports;  ///< To be sent as datagrams.
    std::optional<News> news;                        ///< For each gateway that gets a report.
    std::vector<NodeId> heirs;                       ///< They should be sent whole_histories().
    std::vector<Ban> bans;
    /// Connections to close. They count until they have.
    std::vector<Eviction> evictions;
  };

  /// The size of the memory for this gateway's Histories.
  static size_t bytes_for_histories(NodeId self, const config::MeshConfig& config);

  Supervisor(NodeId self, const config::MeshConfig& config, Counts& counts, const Histories& histories,
             std::uint64_t seed, Instant now);
  void reconfigure(const config::MeshConfig& config, Instant now);
  /// What the Allotment and the Lease allow.
  void set_ceiling(std::uint32_t permits) { share_.set_ceiling(permits); }
  void inherit(Inherited inherited) { share_.inherit(inherited); }
  void succeed(std::uint32_t permits) { share_.succeed(permits); }
  void forget_borrowed(Instant now) { share_.forget_borrowed(now); }
  void set_conditions(Conditions conditions) { conditions_ = std::move(conditions); }

  void handle_summary(ShardIndex shard, const Summary& summary, Instant now);
  /// That connection is not evicted before then.
  void spare(ShardIndex shard, std::uint64_t connection, Instant until);
  /// Call it before a successor starts, and after taking permits for the requests that it has left unread.
  void on_shard_exit(ShardIndex shard);
  void handle_report(NodeId from, const Report& report, Instant now);
  Orders tick(Instant now);

  Histories& histories() { return histories_; }
  Sources& sources() { return histories_.sources; }
  TraitWatch& traits() { return traits_; }
  [[nodiscard]] const TraitWatch& traits() const { return traits_; }
  /// Whether room of any kind is short, so that outgrown traits give way.
  [[nodiscard]] bool is_short() const { return last_tick_ < short_until_; }
  Sockets& sockets() { return sockets_; }
  [[nodiscard]] flows::Room room() const;
  [[nodiscard]] bool is_short_of_connections() const { return last_tick_ < filling_until_; }
  /// Whether some other gateway, at any origin, takes new clients.
  [[nodiscard]] bool has_stand_in(Instant now) const;
  /// Whether a service's new connections should go to another origin, since they could take no detour.
  [[nodiscard]] bool passes_on(size_t service) const;
  /// A passthrough connection has taken this gateway's last place. `number` is as in Request::service.
  /// True if the sites should be told at once, which is at most once in a tick.
  bool note_filling(size_t number, Instant now);
  /// Whether that was so lately that passes_on() may not show it yet, here or at a sibling.
  [[nodiscard]] bool is_filling(size_t service, Instant now) const;
  [[nodiscard]] const Door& door() const { return door_; }
  [[nodiscard]] const Share& share() const { return share_; }
  /// Requests a second, without those of flooders.
  [[nodiscard]] double demand() const { return demand_.below(); }
  /// Whether sources that ignore refusals are asking, and being refused.
  [[nodiscard]] bool under_attack() const { return is_mesh_busy_ && demand_.by_weight[kFlooder] >= 1; }

 private:
  struct Peer {
    size_t origin = 0;
    Report report;
    std::optional<Silence> silence;  ///< None until it is first heard.
    Instant next_bequest;

    [[nodiscard]] bool is_heard(Instant now) const { return silence && silence->length(now) < 1s; }
    [[nodiscard]] bool is_live(Instant now) const { return is_heard(now) && report.home() > 0; }
    /// A detour to a dead host ends in doubt.
    [[nodiscard]] bool is_fresh(Instant now) const {
      return silence && silence->length(now) <= 4 * kTickPeriod;
    }
    [[nodiscard]] Detour as_host(NodeId id) const {
      const Load load(report);
      return {id, load.demand, load.capacity() - load.waiting, report.draining()};
    }
  };

  /// One of a service's.
  struct OwnLimit {
    std::uint32_t key = 0;         ///< In Report::claims.
    std::uint32_t former_key = 0;  ///< At siblings that have yet to reload its service's new name.
    int whole = 0;
    int home = 0;
    Division division;
    int for_partners = 0;
    Duration outlasts_silence = 1s;  ///< For so long a silent sibling may go on holding its places.
    Portion portion;
  };

  struct Service {
    std::uint64_t hash = 0;
    size_t number = 0;
    bool is_passthrough = false;
    OwnLimit in_flight;
    OwnLimit lasting;  ///< Of those places.
    OwnLimit rate;
    Average partners_rate;
    double backlog_s = 0;  ///< The queue that light demand would have built, if none of it were refused.
    std::uint64_t former_hash = 0;  ///< At peers that have yet to reload its new name.
    Instant filling_until;
    Instant filling_told;

    [[nodiscard]] bool is_offered_in(const Report& report) const {
      return std::ranges::any_of(report.services(),
                                 [this](auto one) { return one == hash || one == former_hash; });
    }
  };

  void take_services(const config::MeshConfig& config);

  [[nodiscard]] bool limits_sources() const;
  void record_traits(const Summary& summary, Instant now);
  void count_time(const Load& mesh, bool sheds, Duration elapsed);
  void share_histories(Orders& orders, Instant now);
  Tick measure(Duration elapsed);
  void divide(OwnLimit& limit, Counts::Part& part, const std::function<int()>& held, int waiting,
              Instant now);
  void divide_limits(Duration elapsed, Instant now);
  void add_claims(Report& report) const;
  /// Whether its own limits leave room for other origins' clients.
  [[nodiscard]] bool has_places(size_t service) const;
  Report own_report(Instant now);
  [[nodiscard]] bool is_healthy(size_t service) const;
  [[nodiscard]] double places_for(size_t service) const;
  Allowance::Service terms_for(size_t service, const Report& own, const std::map<size_t, Load>& origins,
                               Duration elapsed, Instant now);
  void offer_detours(Allowance::Service& terms, const std::map<size_t, std::vector<NodeId>>& hosts,
                     const std::map<size_t, Load>& origins, Instant now) const;
  void add_loans(std::vector<std::pair<NodeId, Report>>& reports, const Surroundings& loads, Duration elapsed,
                 Instant now);
  /// Tells the shards how many permits they have, but for `set_aside`.
  void set_limit(std::uint32_t set_aside, Instant now);
  /// `flows` is the connections of the whole mesh.
  std::vector<Eviction> choose_evictions(double flows, Instant now);

  NodeId self_;
  size_t origin_ = 0;
  std::map<NodeId, Peer> peers_;
  config::MeshConfig config_;  // to tell renames by
  std::vector<Service> services_;
  double max_connections_ = 0;
  double max_flows_ = 0;
  bool counts_only_ = false;
  Conditions conditions_;

  Random random_;
  Counts& counts_;
  Histories histories_;
  Gossip gossip_;
  TraitWatch traits_{histories_.baseline};
  RotationWatch rotations_{histories_.rotations, histories_.sources};
  Sockets sockets_;
  Share share_;
  Door door_;
  std::map<ShardIndex, double> openings_;  ///< Of the shards that have ever been busy.
  double opening_ = 1;

  Instant last_tick_;
  Summary since_tick_;  ///< The counts of all shards.
  std::vector<Ban> bans_;
  std::vector<SourceId> flooders_;
  Demand demand_;
  Average latest_demand_{0.15};
  Average later_requests_{1.5};
  Average detours_;
  Average guests_;
  Average need_{2};
  Average closings_{0.5};
  Average settled_connections_{60};
  std::uint32_t set_aside_ = 0;
  Instant excess_began_;  ///< Of light demand, like the next.
  Instant last_excess_;
  Instant busy_until_;  ///< Without its flooders.
  Instant filling_until_;
  Instant short_until_;
  Instant regulars_held_until_;
  Instant behind_until_;  ///< A shard has lately been short of CPU for its requests.
  int unread_before_ = 0;
  bool is_mesh_busy_ = false;
};

}  // namespace seawall::admission
