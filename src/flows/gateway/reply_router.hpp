// Sends a reply out through the site that last carried its flow or, if that site is gone, the nearest to it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/tunnel.hpp"

namespace seawall::flows {

/// The way that a client's packet came.
struct WayIn {
  mesh::NodeId site;
  Link link = kAnyLink;
};

class ReplyRouter {
 public:
  ReplyRouter(mesh::Mesh& mesh, const config::MeshConfig& config) : mesh_(mesh), config_(config) {}

  void reply(WayIn way, ByteView ip);
  void disown(WayIn way, ByteView ip) { send_frame(mesh_, way.site, {Frame::Kind::disowned, way.link, ip}); }

 private:
  [[nodiscard]] mesh::NodeId nearest_to(mesh::NodeId site) const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  absl::flat_hash_map<mesh::NodeId, mesh::NodeId> stand_ins_;
};

}  // namespace seawall::flows
