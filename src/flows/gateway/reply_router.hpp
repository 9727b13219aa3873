// Sends a reply out through the site that last carried its flow or, if that site is gone, has no way out for
// that family, or the way to it is congested, the nearest one to it that is better off.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "flows/allowance.hpp"
#include "flows/gateway/outbox.hpp"

namespace seawall::flows {

/// The way that a client's packet came.
struct WayIn {
  mesh::NodeId site;
  Link link = kAnyLink;

  bool operator==(const WayIn&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, WayIn way) {
    return Hash::combine(std::move(hash), way.site.value, way.link);
  }
};

class ReplyRouter {
 public:
  ReplyRouter(mesh::Mesh& mesh, const config::MeshConfig& config) : mesh_(mesh), config_(config) {}

  /// Returns the site for which `sender`, its daemon or its standby, carries the traffic.
  mesh::NodeId note_sender(mesh::NodeId sender);
  void reply(WayIn way, ByteView ip, Urgency urgency = Urgency::now) {
    send(Frame::Kind::reply, way, ip, urgency);
  }
  /// Has a site tell the client that `missing`, a segment of its own, did not arrive.
  void nudge(WayIn way, ByteView missing, Urgency urgency = Urgency::now) {
    send(Frame::Kind::nudge, way, missing, urgency);
  }
  void disown(WayIn way, ByteView ip);
  /// Has that very site hold the flow to what its progress earns.
  void throttle(WayIn way, const packet::Flow& flow, Position position);
  [[nodiscard]] bool reaches(mesh::NodeId site) const { return is_reachable(mesh_, carrier_of(site)); }
  void note_dead_end(mesh::NodeId sender, Link link, Instant now);
  void note_exit(mesh::NodeId sender, const Frame& frame, Instant now);
  void note_shortage(mesh::NodeId sender, Instant now) { shortages_[mesh::principal_of(sender)] = now; }
  [[nodiscard]] bool is_short_of_cpu(mesh::NodeId site) const { return shortages_.contains(site); }
  /// Call a few times a second.
  void reconsider(Instant now);
  /// Call after each of the shard's ticks.
  void end_tick() { outbox_.end_tick(); }

 private:
  struct Served {
    announce::Families families = 0;
    Instant reported;
  };

  void send(Frame::Kind kind, WayIn way, ByteView ip, Urgency urgency);
  void send_to_site(Frame::Kind kind, WayIn way, const packet::Flow& ends, ByteView ip,
                    Urgency urgency = Urgency::now);
  [[nodiscard]] bool is_dead_end(WayIn way, announce::Families family) const;
  [[nodiscard]] mesh::NodeId carrier_of(mesh::NodeId site) const;
  [[nodiscard]] double loss_towards(mesh::NodeId site) const;
  [[nodiscard]] mesh::NodeId stand_in_for(WayIn way, announce::Families family) const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Outbox outbox_{mesh_};
  absl::flat_hash_map<std::pair<WayIn, announce::Families>, mesh::NodeId> stand_ins_;
  absl::flat_hash_map<WayIn, Served> exits_;  // Of the sites whose transits lack one of our families.
  absl::flat_hash_set<mesh::NodeId> with_standby_;
  absl::flat_hash_set<mesh::NodeId> with_other_prefixes_;
  absl::flat_hash_map<WayIn, Instant> dead_ends_;         // When each was last reported.
  absl::flat_hash_map<mesh::NodeId, Instant> shortages_;  // Likewise.
};

}  // namespace seawall::flows
