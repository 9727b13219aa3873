// Where real clients have arrived, and how busy each of their networks is. Only finished handshakes count, so
// none of this can be forged.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "steering/atlas.hpp"
#include "steering/evidence/history.hpp"

namespace seawall::steering {

struct Arrivals {
  Source source;
  LinkIndex link = 0;
  double count = 0;
};

/// The network used this link under at least one of these epochs. Which, we cannot tell while routes settle.
struct Sighting {
  EpochNumber first = 0;
  EpochNumber last = 0;
  LinkIndex link = 0;
};

struct ClientNetwork {
  double activity = 0;              ///< Arrivals, the recent ones counting most.
  std::vector<Sighting> sightings;  ///< The oldest first.
};

struct Clients {
  /// The quietest are forgotten past this.
  static constexpr size_t kMaxNetworks = 20'000;
  static constexpr double kActivityKeptEachSecond = 0.997;

  /// Takes the arrivals of about one second, from all sites.
  void record(std::vector<Arrivals> arrivals, const History& history, Instant now, Duration settling,
              bool overloaded);

  [[nodiscard]] double total_activity() const;

  absl::btree_map<SourceId, ClientNetwork> networks;
};

}  // namespace seawall::steering
