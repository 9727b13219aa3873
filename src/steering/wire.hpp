#pragma once

#include "base/address.hpp"
#include "mesh/mesh.hpp"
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

inline bool same_actions(const wire::Orders& a, const wire::Orders& b) {
  return std::ranges::equal(a.drained_machines(), b.drained_machines()) &&
         a.actions().size() == b.actions().size() &&
         std::all_of(a.actions().begin(), a.actions().end(), [&](const auto& entry) {
           const auto other = b.actions().find(entry.first);
           return other != b.actions().end() && other->second == entry.second;
         });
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
