// The guard against self-inflicted outages: a sample of the clients that are connected now, on which a change
// is tried before it is accepted.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "rules/table.hpp"

namespace seawall::rules {

struct LiveClient {
  IpAddress address;
  double connections = 0;  ///< How many it stands for.
};

class LiveClients {
 public:
  LiveClients() = default;
  /// An address may repeat. `ports` are those of the services.
  LiveClients(std::vector<LiveClient> sample, std::vector<std::uint16_t> ports);

  /// Those whose address is in the source of one of the changes.
  [[nodiscard]] std::vector<LiveClient> touched_by(std::span<const Record> changes) const;
  /// Those of `clients`, in order, whose SYN or data the table drops, or limits to under a packet a second
  /// for each connection.
  [[nodiscard]] std::vector<LiveClient> cut_off(std::span<const LiveClient> clients,
                                                const Table& table) const;
  [[nodiscard]] double share(std::span<const LiveClient> clients) const;

 private:
  [[nodiscard]] std::span<const LiveClient> within(const Prefix& prefix) const;
  [[nodiscard]] bool is_cut_off(const IpAddress& address, const Table& table) const;

  std::vector<LiveClient> clients_;  // by address, each once
  std::vector<std::uint16_t> ports_;
};

}  // namespace seawall::rules
