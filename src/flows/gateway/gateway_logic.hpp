// Everything at a gateway's end of the tunnels but the clock and the event loop, so that tests can run it on
// virtual time.
#pragma once

#include "flows/directory/logbook.hpp"
#include "flows/directory/subscriber.hpp"
#include "flows/gateway/connection_table.hpp"
#include "flows/witness.hpp"

namespace seawall::flows {

class GatewayLogic {
 public:
  static constexpr Duration kTickPeriod = Witness::kPeriod;

  /// `logbook` is a file for this gateway's flows, or empty for none.
  GatewayLogic(mesh::Mesh& mesh, const config::MeshConfig& config, GatewayEnd::Handlers handlers,
               const Path& logbook, Instant now);

  void handle_session(const mesh::Peer& peer, Instant now);
  void handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now);
  /// The connections have a tick of their own.
  void tick(Instant now);
  void set_room(Room room, Instant now);

  ConnectionTable& connections() { return connections_; }
  Publisher& publisher() { return publisher_; }
  [[nodiscard]] Room room() const { return room_; }

 private:
  bool just_woke(Instant now);
  [[nodiscard]] size_t flows_elsewhere() const;
  [[nodiscard]] std::string beacon();
  void send_beacons(Instant now);

  mesh::Mesh& mesh_;
  Directory others_;
  Subscriber subscriber_;
  Publisher publisher_;
  std::optional<Logbook> logbook_;
  KeyRing keys_;
  ConnectionTable connections_;
  Witness witness_;
  Room room_;
  Room published_room_;
  std::uint64_t beacon_number_ = 0;
  Instant last_beacon_;
  Instant started_;
  Instant last_awake_;
  Instant deaf_until_;
};

}  // namespace seawall::flows
