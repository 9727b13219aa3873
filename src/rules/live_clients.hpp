// The guard against self-inflicted outages: a sample of the clients that are connected now, on which a change
// is tried before it is accepted.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "rules/reference_matcher.hpp"
#include "rules/table.hpp"

namespace seawall::rules {

struct LiveClient {
  IpAddress address;
  double connections = 0;  ///< How many it stands for.
};

/// The length of every full segment, which follows from the MSS that sites announce.
constexpr std::uint16_t kFullPacketBytes = 1380;
constexpr size_t kUsualTtls = 50;
constexpr size_t kUsualPorts = 16;
constexpr size_t kUsualShapes = 25;
/// Which of the packets that clients usually send do not get through, by TTL, source port and shape. The
/// sample has only addresses.
using Stopped = std::array<std::array<std::bitset<kUsualShapes>, kUsualPorts>, kUsualTtls>;

/// Of a client's connections. They spread over the ports, but share one TTL, which is taken to be the worst.
double share_cut_off(const Stopped& before, const Stopped& after);

class LiveClients {
 public:
  LiveClients() = default;
  /// An address may repeat. `ports` are those of the services.
  LiveClients(std::vector<LiveClient> sample, std::vector<std::uint16_t> ports);

  /// Those whose address is in the source of one of the changes.
  [[nodiscard]] std::vector<LiveClient> touched_by(std::span<const Record> changes) const;
  /// For each client, what the table drops, or limits to under a packet a second for each connection.
  [[nodiscard]] std::vector<std::shared_ptr<const Stopped>> try_out(std::span<const LiveClient> clients,
                                                                    const Table& table) const;
  [[nodiscard]] double share(std::span<const LiveClient> clients) const;

 private:
  [[nodiscard]] std::span<const LiveClient> within(const Prefix& prefix) const;
  [[nodiscard]] bool stops(const std::vector<Rule>& candidates, PacketFacts packet) const;
  [[nodiscard]] Stopped try_usual_packets(const std::vector<Rule>& candidates, const IpAddress& source) const;

  std::vector<LiveClient> clients_;  // by address, each once
  std::vector<std::uint16_t> ports_;
};

}  // namespace seawall::rules
