#include "filter/tables/policy.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

static_assert(config::kMaxGateways <= kGatewaySlots);

/// The host takes this many packets a second from each /24 or /48 that is not trusted, and from all of them.
constexpr uint32_t kHostPacketsPerSecond = 20'000;
constexpr uint32_t kAllStrangersPerSecond = 200'000;
/// The daemon is shown one segment of an unknown flow a second for so many of `filter.flows`.
constexpr uint32_t kFlowsForAStray = 1000;
constexpr uint32_t kLeastStrays = 100;
constexpr uint32_t kShownAnswersPerSecond = 2000;

template <class Entry, uint32_t kCapacity>
void append(List<Entry, kCapacity>& list, Entry entry, std::string_view what) {
  if (list.size == kCapacity) throw InputError("a site's filter holds at most {} {}", kCapacity, what);
  list.entries[list.size++] = entry;
}

/// A second's worth of packets may come at once.
Rate per_second(uint32_t packets) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  return {.interval_ns = kSecondNs / packets, .burst_ns = kSecondNs};
}

Masked<uint32_t> masked_ipv4(const Prefix& prefix) {
  const Masked<uint64_t> network = masked(prefix).low;
  return {static_cast<uint32_t>(network.value), static_cast<uint32_t>(network.mask)};
}

std::vector<Prefix> trusted_sources(const config::MeshConfig& mesh, const config::Machine& site) {
  std::vector<Prefix> sources;
  const auto add = [&](const IpAddress& address) { sources.emplace_back(address, address.bit_count()); };
  for (const auto& neighbour : site.neighbours) {
    for (const auto& session : neighbour.sessions()) add(session.address);
  }
  for (const auto& origin : mesh.origins) {
    for (const auto& gateway : origin.gateways) add(gateway.address);
  }
  for (const auto& controller : mesh.controllers) add(controller.address);
  sources.insert(sources.end(), mesh.filter.trusted.begin(), mesh.filter.trusted.end());
  return sources;
}

}  // namespace

Masked<Address> masked(const Prefix& prefix) {
  const Address network = packet::address_of(prefix.address());
  const int length = prefix.length() + 128 - prefix.address().bit_count();
  const auto mask = [](int bits) { return bits <= 0 ? 0 : ~uint64_t{0} << (64 - std::min(bits, 64)); };
  return {{network.high, mask(length)}, {network.low, mask(length - 64)}};
}

Policy make_policy(const config::MeshConfig& mesh, const config::Machine& site,
                   std::span<const Endpoint> numbering, size_t max_packet_bytes) {
  const config::FilterSettings& settings = mesh.filter;
  Policy policy = {
      .max_packet_bytes = std::min<uint32_t>(max_packet_bytes, kMaxForwardedBytes),
      .count_only = settings.count_only,
      .syn_rate = per_second(settings.syns_per_network_per_s),
      .handshake_rate = per_second(settings.handshakes_per_source_per_s),
      .flow_rate = per_second(settings.packets_per_flow_per_s),
      .source_rate = per_second(settings.packets_per_source_per_s),
      .host_rate = per_second(kHostPacketsPerSecond),
      .all_strangers_rate = per_second(kAllStrangersPerSecond),
      .stray_rate = per_second(std::max<uint32_t>(settings.flows / kFlowsForAStray, kLeastStrays)),
      .shown_answer_rate = per_second(kShownAnswersPerSecond)};
  for (const Prefix& prefix : mesh.prefixes) {
    if (prefix.address().is_v4()) {
      append(policy.ipv4.prefixes, masked_ipv4(prefix), "prefixes");
    } else {
      append(policy.ipv6.prefixes, masked(prefix), "IPv6 prefixes");
    }
  }
  // Those that are configured come first, since the list is searched in order.
  for (const bool is_removed : {false, true}) {
    for (size_t index = 0; index < numbering.size(); ++index) {
      const auto& [address, port] = numbering[index];
      const config::Service* service = mesh.find_service(numbering[index]);
      if ((service == nullptr) != is_removed) continue;
      const auto number = static_cast<uint16_t>(index + (is_removed ? kMaxEndpoints : 0));
      constexpr std::string_view kWhat = "services, counting removed ones that still have connections";
      address.is_v4() ? append(policy.ipv4.services, {address.v4(), port, number}, kWhat)
                      : append(policy.ipv6.services, {packet::address_of(address), port, number}, kWhat);
      if (!is_removed && service->protocol == config::Protocol::tcp)
        policy.shows_answers[index % kMaxEndpoints] = 1;
    }
  }
  for (const uint16_t port : settings.host_ports) append(policy.host_ports, port, "host ports");
  for (const Prefix& source : trusted_sources(mesh, site)) {
    constexpr std::string_view kWhat = "trusted sources, with neighbours, gateways and controllers";
    source.address().is_v4() ? append(policy.ipv4.trusted, masked_ipv4(source), kWhat)
                             : append(policy.ipv6.trusted, masked(source), kWhat);
  }
  return policy;
}

// A flow stays with one machine, and the host's limit guards that host, so those two are not divided.
Policy share_of(Policy policy, size_t machines) {
  policy.siblings = machines - 1;
  for (Rate* rate : {&policy.syn_rate, &policy.handshake_rate, &policy.source_rate})
    rate->interval_ns *= machines;
  // A burst is at least 64 samples.
  const uint64_t burst = policy.syn_rate.burst_ns / std::max<uint64_t>(policy.syn_rate.interval_ns, 1);
  policy.syn_sampling = std::bit_floor(std::clamp<uint64_t>(burst / 64, 1, 16));
  return policy;
}

}  // namespace seawall::filter
