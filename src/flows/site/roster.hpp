// What a site knows of each gateway: its cookie keys, its room, and whether it is alive.
#pragma once

#include <map>
#include <set>

#include "base/silence.hpp"
#include "flows/directory/directory.hpp"
#include "flows/site/edge.hpp"

namespace seawall::flows {

enum class Fate : std::uint8_t {
  alive,
  unknown,       ///< We cannot reach it, but the fault may be ours.
  dead,          ///< A quorum cannot reach it either. It may yet wake.
  ended,         ///< It retired, or its gateway has restarted.
  handing_over,  ///< It has ended, and its gateway's next run is about to claim its connections.
};
const char* name_of(Fate fate);

inline bool is_gone(Fate fate) {
  return fate == Fate::dead || fate == Fate::ended;
}

class Roster {
 public:
  static constexpr Duration kRefreshPeriod = 100ms;

  Roster(mesh::Mesh& mesh, const config::MeshConfig& config, const Directory& directory, Edge& edge)
      : mesh_(mesh), config_(config), directory_(directory), edge_(edge) {}

  void handle_session(const mesh::Peer& peer, Instant now);
  void handle(const mesh::Peer& from, const v1::GatewayMessage& message, Instant now);
  /// Brings the filter's keys and doors up to date. Call it at least every kRefreshPeriod.
  void refresh(Instant now);

  /// New connections go to other gateways only when these want none, since a site that does not know a
  /// gateway cannot take over its connections. Empty means all.
  void prefer(std::set<NodeId> gateways) { preferred_ = std::move(gateways); }

  /// The run that signed a cookie.
  [[nodiscard]] std::optional<RunId> issuer(filter::Cookie cookie, const packet::Flow& flow,
                                            std::uint32_t client_isn) const;
  [[nodiscard]] Fate fate(RunId run) const;
  /// Of the gateway's newest run, if any.
  [[nodiscard]] Fate fate_of_gateway(NodeId gateway) const;
  /// It is alive, and we have its keys and all its flows.
  [[nodiscard]] bool is_usable(NodeId gateway) const;
  /// Every gateway is dead by a quorum's word, or has shown since then that we have all its flows.
  [[nodiscard]] bool knows_all_flows_of(Instant then) const;
  /// We reach no gateway, and some may well be alive: no quorum says otherwise. Or we reach only a minority,
  /// and most controllers say that they are outnumbered too.
  [[nodiscard]] bool is_cut_off() const;
  /// How many flows of runs that are gone took the room of living ones at the last refresh.
  [[nodiscard]] size_t excess_gone_flows() const { return excess_gone_flows_; }

 private:
  struct Entry {
    RunId run;  // of the latest session
    std::uint64_t beacon_number = 0;
    std::uint64_t beacon_position = 0;
    Instant last_beacon;
    std::optional<Room> room;
    std::map<NodeId, Instant> accusers;
    std::optional<Silence> missed;  // since we last reached it, if ever
    bool declared_dead = false;
  };

  void take_beacon(const mesh::Peer& from, const v1::GatewayMessage::Beacon& beacon, Instant now);
  void count_gone_flows(Instant now);
  void give_keys(filter::GatewaySlot slot, NodeId gateway);
  [[nodiscard]] bool quorum_accuses(Entry& entry, Instant now) const;
  [[nodiscard]] std::optional<Doors> doors_for(const config::Service& service) const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  const Directory& directory_;
  Edge& edge_;
  std::map<NodeId, Entry> entries_;
  std::set<NodeId> preferred_;
  std::map<NodeId, Instant> outnumbered_;  // when each controller last said so
  std::map<RunId, Instant> last_gone_;
  size_t excess_gone_flows_ = 0;
  std::vector<NodeId> slots_;  // the gateways by their number in cookies, and zero for a free one
};

}  // namespace seawall::flows
