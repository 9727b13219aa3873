#pragma once

#include <algorithm>

#include "base/address.hpp"
#include "base/random.hpp"
#include "mesh/mesh.hpp"
#include "steering/stamp.hpp"
#include "steering/steering.pb.h"
#include "steering/upstream/filter.hpp"

namespace seawall::steering {

/// Enough of an address to tell its network, and too little to tell the client.
inline std::string pack_client(const IpAddress& address) {
  return std::string(as_text(address.bytes().first(address.is_v4() ? 3 : 6)));
}

inline IpAddress unpack_client(std::string packed) {
  packed.resize(packed.size() <= 3 ? 4 : 16);
  return IpAddress::from_bytes(as_bytes(packed));
}

inline std::uint32_t endpoint_digest(const Endpoint& endpoint) {
  return static_cast<std::uint32_t>(stable_hash(endpoint.to_string()));
}

inline wire::UpstreamFilter pack_filter(const UpstreamFilter& filter) {
  wire::UpstreamFilter packed;
  packed.set_drop_junk(filter.drop_junk);
  for (const Prefix& prefix : filter.known_clients) packed.add_known_clients(prefix.to_string());
  packed.set_rest_bps(filter.rest_bps.value_or(0));
  return packed;
}

/// With a prefix that cannot be read it polices nobody, since those clients would be among the rest.
inline UpstreamFilter unpack_filter(const wire::UpstreamFilter& packed) {
  if (!(packed.rest_bps() > 0)) return {packed.drop_junk()};
  UpstreamFilter filter{packed.drop_junk(), {}, packed.rest_bps()};
  for (const std::string& text : packed.known_clients()) {
    const auto prefix = Prefix::parse(text);
    if (!prefix) return {packed.drop_junk()};
    filter.known_clients.push_back(*prefix);
  }
  return filter;
}

inline Stamps stamps_of(const wire::Orders& orders) {
  Stamps stamps;
  for (const auto& [subject, stamp] : orders.stamps()) stamps[subject] = {stamp.term(), stamp.count()};
  return stamps;
}

/// When a leader's store was founded, and its term.
using LeaderRank = std::pair<std::uint64_t, std::uint64_t>;

inline LeaderRank rank_of(const wire::Orders& orders) {
  return {orders.founded_ms(), orders.term()};
}

inline bool is_newer(const wire::Orders& a, const wire::Orders& b) {
  return std::pair(rank_of(a), a.generation()) > std::pair(rank_of(b), b.generation());
}

/// Orders that name no site are taken to be their holder's.
inline bool are_for(const wire::Orders& orders, const std::string& site) {
  return orders.site().empty() || orders.site() == site;
}

inline bool same_restraints(const wire::Orders& a, const wire::Orders& b) {
  return a.drained() == b.drained() && a.awaited_gateway() == b.awaited_gateway() &&
         a.awaited_endpoint() == b.awaited_endpoint();
}

inline bool same_orders(const wire::Orders& a, const wire::Orders& b) {
  return same_restraints(a, b) && stamps_of(a) == stamps_of(b) &&
         std::ranges::equal(a.common_gateways(), b.common_gateways()) &&
         std::ranges::equal(a.drained_machines(), b.drained_machines()) &&
         a.actions().size() == b.actions().size() &&
         std::all_of(a.actions().begin(), a.actions().end(), [&](const auto& entry) {
           const auto other = b.actions().find(entry.first);
           return other != b.actions().end() && other->second == entry.second;
         });
}

/// The machine whose daemon or standby that is, or null.
inline const config::Machine* machine_of(config::NodeId process, const config::MeshConfig& config) {
  for (const config::Site& site : config.sites) {
    for (const config::Machine& machine : site.machines) {
      if (process == machine.id || process == mesh::standby_of(machine.id)) return &machine;
    }
  }
  return nullptr;
}

/// For what is repeated every second. A datagram needs no acknowledgement to come back through a flooded
/// link.
inline void send_latest(mesh::Mesh& mesh, config::NodeId to, mesh::Topic topic, const std::string& bytes) {
  if (bytes.size() <= mesh::kMaxDatagramBytes) {
    mesh.send_datagram(to, topic, as_bytes(bytes));
  } else if (mesh.backlog_bytes(to, topic) <= bytes.size()) {
    mesh.send_message(to, topic, as_bytes(bytes));
  }
}

}  // namespace seawall::steering
