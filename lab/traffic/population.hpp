// The hosts that clean clients and bots connect from. The seed fixes them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/describe.hpp>
#include <span>
#include <vector>

#include "lab/internet/twins.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// Which of the machines that run clients has the sockets of this address, and so gets its packets.
inline int witness_of(const packet::Address& address, int witnesses) {
  return static_cast<int>(internet::ipv4_of(address) % witnesses);
}

struct SourceHost {
  IpAddress address;
  int network = 0;
  bool timestamps = true;
  bool small_mtu = false;  ///< The world gives this address a 1,280-byte path.
  Duration direct_round_trip{};
  bool merchant = false;

  [[nodiscard]] int witness(int witnesses) const {
    return witness_of(packet::address_of(address), witnesses);
  }
};
BOOST_DESCRIBE_STRUCT(SourceHost, (), (address, network, timestamps, small_mtu, direct_round_trip, merchant))

class Population {
 public:
  Population(const scenario::Scenario& scenario, double scale, std::span<const SourceNetwork> networks,
             int witnesses = 1);

  /// How many parts the schedule has. The witnesses take them in turn, and each has all the hosts of its own.
  [[nodiscard]] size_t parts() const { return parts_; }
  [[nodiscard]] std::vector<SourceHost> hosts_of(size_t part) const;

  /// One for each connection at peak demand, and as many again to replace them. A NAT address appears many
  /// times. The merchants come last.
  [[nodiscard]] const std::vector<SourceHost>& clients() const { return clients_; }
  [[nodiscard]] std::span<const SourceHost> merchants() const { return std::span(clients_).last(merchants_); }
  [[nodiscard]] const std::vector<SourceHost>& bots(size_t attack) const { return bots_.at(attack); }
  /// The clean client at an address or its twin, or null.
  [[nodiscard]] const SourceHost* find_client(const packet::Address& address) const;

 private:
  size_t parts_;
  std::vector<SourceHost> clients_;
  size_t merchants_ = 0;
  std::vector<std::vector<SourceHost>> bots_;
  absl::flat_hash_map<std::uint32_t, std::uint32_t> by_address_;
};

}  // namespace seawall::lab::traffic
