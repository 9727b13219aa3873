// A shard's frames on their way to sites. In a large mesh few of one turn's frames are for the same thread of
// the same site, so each would take a datagram, which costs both ends far more than its bytes. A frame that
// can wait a little shares the next one that goes its way
// (journal/decisions/flows/sharing-datagrams.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/tunnel.hpp"

namespace seawall::flows {

enum class Urgency : std::uint8_t {
  now,
  soon,  ///< By the end of the next tick, or of this one if nothing has gone that way lately.
};

class Outbox {
 public:
  explicit Outbox(mesh::Mesh& mesh) : mesh_(mesh) {}

  /// Frames for one address leave in order.
  void send(mesh::Address to, const Frame& frame, Urgency urgency);
  void end_tick();

 private:
  struct Lane {
    Bytes waiting;  // frames, each behind its length
    int quiet_ticks = 0;
  };

  void flush(mesh::Address to, Lane& lane);

  mesh::Mesh& mesh_;
  absl::flat_hash_map<mesh::Address, Lane> lanes_;  // those that have been used lately
};

}  // namespace seawall::flows
