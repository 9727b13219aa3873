// The bits of Peer::capabilities. Each stands for a message that not every release knows.
#pragma once

#include <cstdint>

namespace seawall::mesh {

constexpr std::uint64_t kKnowsExits = 1U << 0;       ///< flows::Frame::Kind::exit
constexpr std::uint64_t kDatesHellos = 1U << 8;      ///< wire::kDateFlight
constexpr std::uint64_t kUnpacksRosters = 1U << 15;  ///< ledger::Kind::packed_roster

constexpr std::uint64_t kCapabilities = kKnowsExits | kDatesHellos | kUnpacksRosters;

}  // namespace seawall::mesh
