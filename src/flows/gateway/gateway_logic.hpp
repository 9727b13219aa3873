// Everything at a supervisor's end of the tunnels but the clock and the event loop, so that tests can run it
// on virtual time.
#pragma once

#include "flows/directory/logbook.hpp"
#include "flows/directory/subscriber.hpp"
#include "flows/gateway/key_ring.hpp"
#include "flows/gateway/shard_roster.hpp"
#include "flows/room.hpp"
#include "flows/witness.hpp"

namespace seawall::flows {

class GatewayLogic {
 public:
  static constexpr Duration kTickPeriod = Witness::kPeriod;

  /// `logbook` is a file for this gateway's flows, or empty for none.
  GatewayLogic(mesh::Mesh& mesh, const config::MeshConfig& config, const Path& logbook, Instant now);

  void handle_session(const mesh::Peer& peer, Instant now);
  void handle_directory(const mesh::Peer& from, ByteView payload, Instant now);
  void tick(Instant now);
  void set_room(Room room, Instant now);
  void send_regulars(std::span<const Prefix> regulars);

  ShardRoster& shards() { return shards_; }
  Publisher& publisher() { return publisher_; }
  [[nodiscard]] Room room() const { return room_; }
  void inherit(RunId predecessor, std::string_view flows);

 private:
  [[nodiscard]] std::vector<NodeId> possible_keepers() const;
  [[nodiscard]] size_t living_flows() const;
  [[nodiscard]] std::string beacon();
  void send_beacons(Instant now);

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Directory others_;
  Subscriber subscriber_;
  Publisher publisher_;
  std::optional<Logbook> logbook_;
  KeyRing keys_;
  ShardRoster shards_;
  Witness witness_;
  Room room_;
  Room published_room_;
  std::string regulars_;  // the last message, for sites that connect later
  std::uint64_t beacon_number_ = 0;
  Instant last_beacon_;
  Instant started_;
};

}  // namespace seawall::flows
