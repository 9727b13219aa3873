#pragma once

#include <cstdint>

namespace seawall::mesh {

/// Says which component a datagram or message is for. The numbers are part of the wire format.
enum class Topic : std::uint8_t {
  // Numbers below 8 belong to the transport itself.
  lanes = 7,          ///< Which of a node's lanes are open.
  tunnel = 8,         ///< Clients' packets and their replies.
  directory = 9,      ///< Opened and closed flows, and cookie keys.
  gateways = 10,      ///< Room for new connections, and who is dead.
  rules = 11,         ///< Stored versions and snapshots.
  lease = 12,         ///< Releases, and proofs that a site lacks none.
  abuse = 13,         ///< Sources that a gateway wants blocked, and those that it must spare.
  cap = 14,           ///< Shares of an origin's cap.
  ledger = 15,        ///< Claims and stored answers.
  load = 16,          ///< What sites measure.
  plan = 17,          ///< What sites should announce.
  status = 18,        ///< Each node's account of itself.
  api = 19,           ///< API calls passed on to a node.
  store = 20,         ///< etcd's own traffic, and how each controller's member stands.
  clients = 21,       ///< Where live clients are, for the guard on rule changes.
  tickets = 22,       ///< The keys with which a gateway seals its TLS session tickets.
  reservations = 23,  ///< The part of its origin's cap that a gateway means to use.
  attestations = 24,  ///< The replies to those.
  detours = 25,       ///< Requests that run at another origin, and their answers.
  siblings = 26,      ///< Between the machines of one site, by way of gateways.
  flows = 27,         ///< Between a shard and its supervisor: opened and closed flows, and cookie keys.
  shards = 28,        ///< Anything else between them.
  ledger_log = 29,    ///< Pages of a voter's log, which must not stand in the way of claims.
  notice = 30,  ///< To a gateway that the sender is about to shut out, since its mesh.toml no longer has it.
  addresses = 31,    ///< The gateways' addresses that applications can learn.
  hearsay = 32,      ///< The reservations that a node is hearing.
  unread = 36,       ///< The record of a gateway's unconfirmed requests, which outlasts its reboot.
  unread_left = 37,  ///< That of a gateway which the receiver replaces.
  renewals = 40,     ///< Of a gateway's lease on its share of the cap.
  testimonies = 41,  ///< The replies to those.
  histories = 44,    ///< What sources and traits have asked for at each gateway.
  path_probes = 52,  ///< Short and long datagrams, which a gateway sends back to their site.
  revocations = 58,  ///< The certificates of the mesh that a node knows to be revoked.
  client_crls = 59,  ///< The revocation lists in a gateway's `client_ca` files.
};

constexpr std::uint8_t kTopicLimit = 64;

/// Other topics are taken from main lanes only, so a process that parses clients' bytes cannot speak for its
/// node.
constexpr bool is_for_lanes(Topic topic) {
  return topic == Topic::tunnel || topic == Topic::ledger || topic == Topic::detours ||
         topic == Topic::flows || topic == Topic::shards || topic == Topic::ledger_log;
}

}  // namespace seawall::mesh
