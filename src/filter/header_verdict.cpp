#include "filter/header_verdict.hpp"

#include "filter/core/inspect.hpp"
#include "filter/tables/policy.hpp"
#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

/// All that the first stage reads of a site's memory.
struct PolicyMemory {
  Policy policy;

  [[nodiscard]] const PolicyMemory& state() const { return *this; }
  [[nodiscard]] static uint32_t all_bytes(const Frame& frame) { return frame.first_bytes(); }
};

Bytes build_packet(const rules::PacketFacts& facts, const IpAddress& destination) {
  packet::Ip ip{.source = packet::address_of(facts.source),
                .destination = packet::address_of(destination),
                .ttl = facts.ttl};
  if (facts.is_fragment) ip.fragment = packet::kMoreFragments;
  if (facts.protocol != rules::kTcp)
    return packet::build_ip(ip, facts.protocol, Bytes(sizeof(packet::UdpHeader)));
  return packet::build_tcp({.ip = ip,
                            .source_port = facts.source_port,
                            .destination_port = facts.destination_port,
                            .flags = facts.tcp_flags});
}

}  // namespace

Verdict header_verdict(const config::MeshConfig& mesh, const rules::PacketFacts& facts) {
  const std::vector<Endpoint> all = mesh.endpoints();
  std::vector<Endpoint> services = all;
  std::erase_if(services, [&](const Endpoint& one) { return one.address.is_v4() != facts.source.is_v4(); });
  if (services.empty()) return Verdict::not_for_us;
  const auto open = std::ranges::find(services, facts.destination_port, &Endpoint::port);
  const IpAddress destination = (open != services.end() ? *open : services.front()).address;

  const PolicyMemory memory{make_policy(mesh, config::Machine(), all, kMaxForwardedBytes)};
  Bytes frame = packet::build_frame({}, build_packet(facts, destination));
  const Frame view = {frame.data(), frame.data() + frame.size()};
  Inspection<uint32_t> seen;
  inspect(memory, view, seen);
  if (!seen.is_other_family) return seen.verdict;
  Inspection<Address> ipv6;
  inspect(memory, view, seen.ip_offset, ipv6);
  return ipv6.verdict;
}

}  // namespace seawall::filter
