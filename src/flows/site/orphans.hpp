// Finds real clients among the segments that belong to no known flow, so that they can be reset.
//
// Their flows were lost with a power cut or a full table, never reached their gateway, or are at one that
// this site does not know. The filter shows a few such segments a second. Most are forged, and get no answer.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/site/roster.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class Orphans {
 public:
  explicit Orphans(const Roster& roster) : roster_(roster) {}

  /// Notes a segment that has data and no flow. True if no gateway within reach will ever take it.
  [[nodiscard]] bool recognise(const packet::TcpPacket& segment, Instant now);
  void tick(Instant now);

 private:
  struct Tries {
    Instant first;
    int count = 0;
  };
  /// By flow and sequence number.
  using Sightings = absl::flat_hash_map<std::pair<packet::Flow, std::uint32_t>, Tries>;

  [[nodiscard]] std::optional<RunId> issuer_of_first_flight(const packet::TcpPacket& segment) const;
  [[nodiscard]] bool is_repeated_in_vain(const packet::TcpPacket& segment, Instant now);

  const Roster& roster_;
  Sightings newer_;
  Sightings older_;
  Instant turned_;
};

}  // namespace seawall::flows
