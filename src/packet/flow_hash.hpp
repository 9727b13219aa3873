// Which shard of a gateway, and which thread of a site, a flow belongs to. It is freestanding, since the
// filter uses it too.
#pragma once

#include "packet/headers.hpp"

namespace seawall::packet {

constexpr uint64_t stir(uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  return (bits ^ bits >> 27) * 0x94d049bb133111eb;
}

/// The same with client and service swapped. The seed keeps outsiders from aiming at one shard.
constexpr uint32_t hash_flow(const Ipv4Flow& flow, uint64_t seed) {
  return stir((uint64_t{flow.client ^ flow.service} << 16 | (flow.client_port ^ flow.service_port)) ^ seed) >>
         32;
}

constexpr uint32_t hash_flow(const Flow& flow, uint64_t seed) {
  if (!flow.service.is_v4()) {
    seed = stir(stir(flow.client.high ^ flow.service.high ^ seed) ^ flow.client.low ^ flow.service.low);
  }
  return hash_flow(narrow(flow), seed);
}

/// Each of `count` gets one range of hashes. So a shard's flows all pass one or two threads of a site, and
/// their packets can share datagrams.
constexpr uint32_t range_of(uint32_t hash, uint32_t count) {
  return uint64_t{hash} * count >> 32;
}

}  // namespace seawall::packet
