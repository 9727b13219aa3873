#pragma once

#include <algorithm>

#include "base/address.hpp"
#include "steering/stamp.hpp"
#include "steering/steering.pb.h"

namespace seawall::steering {

constexpr std::uint32_t kWireFormat = 1;

/// Enough of an address to tell its network, and too little to tell the client.
inline std::string pack_client(const IpAddress& address) {
  return std::string(as_text(address.bytes().first(address.is_v4() ? 3 : 6)));
}

inline IpAddress unpack_client(std::string packed) {
  packed.resize(packed.size() <= 3 ? 4 : 16);
  return IpAddress::from_bytes(as_bytes(packed));
}

inline Stamps stamps_of(const wire::Orders& orders) {
  Stamps stamps;
  for (const auto& [subject, stamp] : orders.stamps()) stamps[subject] = {stamp.term(), stamp.count()};
  return stamps;
}

inline bool same_orders(const wire::Orders& a, const wire::Orders& b) {
  return a.drained() == b.drained() && a.awaited_gateway() == b.awaited_gateway() &&
         stamps_of(a) == stamps_of(b) && std::ranges::equal(a.common_gateways(), b.common_gateways()) &&
         a.levers().size() == b.levers().size() &&
         std::all_of(a.levers().begin(), a.levers().end(), [&](const auto& entry) {
           const auto other = b.levers().find(entry.first);
           return other != b.levers().end() && other->second == entry.second;
         });
}

}  // namespace seawall::steering
