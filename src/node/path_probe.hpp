// Finds the paths between a site and its gateways that lose long packets. The nodes still hear each other on
// such a path, but no long request or response gets through.
#pragma once

#include <map>

#include "base/loop.hpp"
#include "mesh/mesh.hpp"

namespace seawall::node {

class PathProbe {
 public:
  /// A site sends probes, and a gateway sends them back.
  PathProbe(Loop& loop, mesh::Mesh& mesh, config::Role role);

  [[nodiscard]] bool loses_long_packets(config::NodeId gateway) const;

 private:
  struct Record {
    int short_echoes = 0;  // since the last long one
    Instant next_probe;
  };

  void probe(Instant now);

  mesh::Mesh& mesh_;
  std::map<config::NodeId, Record> paths_;
  std::optional<Ticker> ticker_;
};

}  // namespace seawall::node
