#include "filter/tables/tables.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/error.hpp"
#include "filter/core/regulars.hpp"
#include "filter/core/windows.hpp"
#include "filter/tables/policy.hpp"
#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

using DoorCells = std::array<uint8_t, kDoorCells>;

/// Each door takes a run of cells, so a small change of weights sends few repeated SYNs elsewhere.
DoorCells spread(std::span<const Door> doors, double refused_share) {
  const auto weight_of = [](const Door& door) {
    return door.gateway < kGatewaySlots && door.weight > 0 && std::isfinite(door.weight) ? door.weight : 0;
  };
  double total = 0;
  for (const Door& door : doors) total += weight_of(door);

  DoorCells cells;
  cells.fill(kDoorShut);
  if (total == 0) return cells;
  const double open_cells = kDoorCells * (refused_share > 0 ? std::max(1 - refused_share, 0.0) : 1);
  double so_far = 0;
  long next = 0;
  for (const Door& door : doors) {
    so_far += weight_of(door);
    for (; next < std::lround(so_far / total * open_cells); ++next) cells[next] = door.gateway + 1;
  }
  return cells;
}

}  // namespace

TableSizes table_sizes(const config::MeshConfig& mesh, const config::Machine& machine) {
  const config::Site* site = mesh.find_site(machine.site);
  // Sites stop taking connections at the limit, and must still record those that others took meanwhile.
  // When every gateway restarts, as many again wait for their resets while their successors arrive.
  return {
      .flows = mesh.filter.flows + mesh.filter.flows / 16,
      .rules = mesh.rules.capacity,
      .doubled = true,
      .packets_per_s = site == nullptr ? 0 : 1e6 * site->mpps_with(1),
      .ipv6 = std::ranges::any_of(mesh.prefixes, [](const Prefix& one) { return !one.address().is_v4(); })};
}

Tables::Tables(Memory memory, const TableSizes& sizes)
    : memory_(memory), rules_(memory, sizes.rules), flows_(memory, sizes.most_flows()) {}

std::vector<Endpoint> Tables::numbering_for(const config::MeshConfig& mesh) const {
  std::vector<Endpoint> services = services_;
  for (const Endpoint& endpoint : mesh.endpoints()) {
    if (service_index(endpoint)) continue;
    const auto is_of_family = [&](const Endpoint& other) {
      return other.address.is_v4() == endpoint.address.is_v4();
    };
    const auto spare = std::ranges::find_if(services, [&](const Endpoint& other) {
      return is_of_family(other) && mesh.find_service(other) == nullptr &&
             flows_by_service_[*service_index(other)] == 0;
    });
    const bool is_full = std::ranges::count_if(services, is_of_family) >= kMaxServices;
    (is_full && spare != services.end() ? *spare : services.emplace_back()) = endpoint;
  }
  return services;
}

void Tables::check(const config::MeshConfig& mesh, const config::Machine& site) const {
  make_policy(mesh, site, numbering_for(mesh), kMaxForwardedBytes);
}

void Tables::configure(const config::MeshConfig& mesh, const config::Machine& site, size_t max_packet_bytes) {
  std::vector<Endpoint> services = numbering_for(mesh);
  site_policy_ = make_policy(mesh, site, services, max_packet_bytes);
  lacks_ipv6_ = site_policy_.ipv6.prefixes.size != 0 && !serves_ipv6(state().geometry);
  if (lacks_ipv6_) site_policy_.ipv6 = {};
  for (const Endpoint& former : services_) {
    if (std::ranges::count(services, former) == 0) fall_silent(former);
  }
  services_ = std::move(services);
  const config::Site* whole = mesh.find_site(site.site);
  share_limits(whole == nullptr ? 1 : std::max<size_t>(whole->machines.size(), 1));
}

void Tables::share_limits(size_t machines) {
  state().policy = share_of(site_policy_, machines);
}

std::optional<uint32_t> Tables::service_index(const Endpoint& service) const {
  const auto found = std::ranges::find(services_, service);
  return found == services_.end() ? std::nullopt : std::optional<uint32_t>(found - services_.begin());
}

uint64_t Tables::entry_of(const packet::Flow& flow, uint32_t service) const {
  return flow.service.is_v4() ? flow_entry(state().geometry, narrow(flow), service)
                              : flow_entry(state().geometry, flow, service);
}

bool Tables::add_flow(const packet::Flow& flow) {
  const auto service = service_index({ip_address_of(flow.service), flow.service_port});
  const uint32_t before = flows_.size();
  if (!service || !flows_.add(entry_of(flow, *service))) return false;
  flows_by_service_[*service] += flows_.size() - before;
  return true;
}

void Tables::prefetch_flow(const packet::Flow& flow) const {
  if (const auto service = service_index({ip_address_of(flow.service), flow.service_port}))
    flows_.prefetch(entry_of(flow, *service));
}

void Tables::set_window(const packet::Flow& flow, uint32_t sequence, uint32_t acknowledgement, Instant now) {
  Window(state(), flow).set(sequence, acknowledgement, to_nanoseconds(now));
  store(state().windows_until_ns, to_nanoseconds(now + 2s));
}

void Tables::remove_flow(const packet::Flow& flow) {
  const auto service = service_index({ip_address_of(flow.service), flow.service_port});
  if (!service) return;
  const uint32_t before = flows_.size();
  flows_.remove(entry_of(flow, *service));
  flows_by_service_[*service] -= before - flows_.size();
}

void Tables::set_keys(GatewaySlot gateway, const CookieKeys& keys) {
  if (gateway >= kGatewaySlots) throw Error("a cookie can name at most {} gateways", kGatewaySlots);
  // A new key is whole before it signs.
  CookieKeys& shared = state().gateways[gateway];
  for (const int index : {0, 1}) {
    store(shared.keys[index].low, keys.keys[index].low);
    store(shared.keys[index].high, keys.keys[index].high);
  }
  store(shared.signing, keys.signing & 1);
}

void Tables::set_former_keys(GatewaySlot gateway, std::span<const CookieKeys> runs) {
  for (const int index : {0, 1}) {
    std::vector<CookieKey> keys;
    for (const CookieKeys& run : runs) {
      if (run.keys[index].is_set()) keys.push_back(run.keys[index]);
    }
    keys.resize(kMaxFormerKeys);
    FormerKeys& shared = state().former_keys[gateway % kGatewaySlots][index];
    for (size_t i = 0; i < kMaxFormerKeys; ++i) {
      store(shared[i].low, keys[i].low);
      store(shared[i].high, keys[i].high);
    }
  }
}

void Tables::set_doors(const Endpoint& service, std::span<const Door> doors, double refused_share,
                       std::span<const Door> for_regulars) {
  if (const auto index = service_index(service)) {
    std::ranges::copy(spread(for_regulars, 0), state().regulars.doors[*index]);
    std::ranges::copy(spread(doors, refused_share), state().doors[*index]);
  }
}

// No word is cleared in place, so a regular who stays one is never missed meanwhile.
void Tables::set_regulars(std::span<const Prefix> regulars) {
  Regulars& shared = state().regulars;
  std::vector<uint64_t> words(std::size(shared.words));
  std::set<uint8_t, std::greater<>> lengths;
  std::set<uint8_t, std::greater<>> ipv6_lengths;
  for (const Prefix& prefix : regulars) {
    const Address address = packet::address_of(prefix.address());
    const int length = std::min(prefix.length(), 64);
    const RegularMark mark = prefix.address().is_v4() ? mark_of_regular(state(), address.v4(), length)
                                                      : mark_of_regular(state(), address, length);
    words[mark.word] |= mark.bits;
    (prefix.address().is_v4() ? lengths : ipv6_lengths).insert(length);
  }
  std::ranges::copy(words, shared.words);
  std::ranges::copy(lengths, shared.lengths.entries);
  shared.lengths.size = lengths.size();
  std::ranges::copy(ipv6_lengths, shared.ipv6_lengths.entries);
  shared.ipv6_lengths.size = ipv6_lengths.size();
}

void Tables::fall_silent(const Endpoint& service) {
  if (const auto index = service_index(service)) std::ranges::fill(state().doors[*index], kDoorSilent);
}

}  // namespace seawall::filter
