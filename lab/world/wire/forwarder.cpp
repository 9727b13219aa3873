#include "lab/world/wire/forwarder.hpp"

#include "lab/internet/geography.hpp"

namespace seawall::lab::world {
namespace {

using history::Fate;
using packet::Ipv4Header;
using packet::kEtherIpv4;

struct Arp {
  std::array<std::uint8_t, 6> kinds_and_sizes;
  packet::Be16 operation;
  packet::Mac sender_mac;
  packet::Be32 sender;
  packet::Mac target_mac;
  packet::Be32 target;
};
constexpr std::uint16_t kArpRequest = 1;
constexpr std::uint16_t kArpReply = 2;
constexpr size_t kBgpKeepaliveBytes = 19;

const Ipv4Header& header_of(ByteView packet) {
  return *reinterpret_cast<const Ipv4Header*>(packet.data());
}

bool is_ipv4(ByteView packet) {
  return packet.size() >= sizeof(Ipv4Header) && header_of(packet).version() == 4;
}

bool is_ip(ByteView packet) {
  return is_ipv4(packet) ||
         (packet.size() >= sizeof(packet::Ipv6Header) && internet::family_of(packet) == internet::kIpv6);
}

/// What routers look at. They carry a packet whatever is wrong with the rest.
struct Envelope {
  explicit Envelope(ByteView packet) {
    if (is_ipv4(packet)) {
      const Ipv4Header& header = header_of(packet);
      source = std::uint32_t{header.source};
      destination = std::uint32_t{header.destination};
      bytes = std::clamp<size_t>(header.total_bytes, sizeof header, packet.size());
      may_fragment = (header.fragment & packet::kDontFragment) == 0;
    } else {
      const auto& header = *reinterpret_cast<const packet::Ipv6Header*>(packet.data());
      source = header.source;
      destination = header.destination;
      bytes = std::min(sizeof header + header.payload_bytes, packet.size());
    }
  }

  packet::Address source;
  packet::Address destination;
  size_t bytes = 0;
  bool may_fragment = false;
};

void answer_arp(CableIndex cable, ByteView frame, Outlet& outlet) {
  Arp arp{};
  if (frame.size() < sizeof(packet::EthernetHeader) + sizeof arp) return;
  const auto& ethernet = *reinterpret_cast<const packet::EthernetHeader*>(frame.data());
  std::memcpy(&arp, frame.data() + sizeof ethernet, sizeof arp);
  if (ethernet.type != packet::kEtherArp || arp.operation != kArpRequest) return;
  if (arp.target != Layout::neighbour_address(cable).v4()) return;
  arp.operation = kArpReply;
  std::swap(arp.sender, arp.target);
  arp.target_mac = std::exchange(arp.sender_mac, frame_header(cable, 0).source);
  outlet.write({PortKind::link, cable}, {reinterpret_cast<const std::uint8_t*>(&arp), sizeof arp},
               packet::kEtherArp);
}

}  // namespace

packet::EthernetHeader frame_header(CableIndex cable, std::uint16_t ether_type) {
  const auto mac = [&](std::uint8_t end) {
    return packet::Mac{
        {2, 0, 0, end, static_cast<std::uint8_t>(cable >> 8), static_cast<std::uint8_t>(cable)}};
  };
  packet::EthernetHeader header{.destination = mac(1), .source = mac(2)};
  header.type = ether_type;
  return header;
}

bool passes_upstream(const LinkCondition& link, ByteView packet, TreatmentTally& tally, Random& random) {
  if (!link.flows || !is_ipv4(packet)) return true;
  const Treatment treatment = treatment_of(*link.flows, packet);
  const auto index = static_cast<size_t>(treatment);
  tally.packets[index].fetch_add(1, std::memory_order_relaxed);
  tally.bytes[index].fetch_add(sizeof(packet::EthernetHeader) + packet.size(), std::memory_order_relaxed);
  return treatment == Treatment::pass || (treatment == Treatment::police && random.chance(link.policer_pass));
}

Forwarder::Forwarder(const Layout& layout, const traffic::Population& population, Taps taps)
    : layout_(layout),
      taps_(std::move(taps)),
      tallies_(layout.topology.links.size()),
      bgp_sent_ms_(layout.cable_count()) {
  const auto add_all = [&](const std::vector<traffic::SourceHost>& hosts) {
    for (const auto& host : hosts) add_outsider(host, host.witness(layout.placement.witnesses));
  };
  add_all(population.clients());
  for (size_t attack = 0; attack < layout.scenario.attacks.size(); ++attack) add_all(population.bots(attack));
  const std::uint32_t markers = Prefix::parse(kMarkers)->address().v4();
  for (std::uint32_t address = markers; address < markers + 256; ++address) {
    outsiders_[address] = {.network = layout.home_network(), .port = clients_port(false)};
  }
}

void Forwarder::add_outsider(const traffic::SourceHost& host, int machine) {
  const std::uint32_t address = internet::ipv4_of(host.address);
  Random random(layout_.scenario.seed ^ (std::uint64_t{address} << 32), "flips");
  outsiders_.try_emplace(
      address, Outsider{static_cast<NetworkIndex>(host.network), clients_port(host.timestamps), machine,
                        host.small_mtu, random.chance(layout_.scenario.internet.flip_share)});
}

std::optional<Forwarder::Outsider> Forwarder::outsider_at(const packet::Address& either) const {
  const std::uint32_t address = internet::ipv4_of(either);
  if (const auto found = outsiders_.find(address); found != outsiders_.end()) return found->second;
  const auto network = layout_.topology.network_of(IpAddress::from_v4(address));
  if (!network || address != layout_.visitor_address(*network)) return std::nullopt;
  return Outsider{.network = *network, .port = {PortKind::visitor, *network}};
}

Duration Forwarder::delay_between(NetworkIndex network, SiteIndex site) const {
  return internet::one_way_delay(layout_.topology.networks[network].location(),
                                 layout_.topology.sites[site].location);
}

void Forwarder::handle_sent(Port from, ByteView bytes, const Turn& turn) {
  if (from.kind == PortKind::link) return leave_site(from.index, bytes, turn);
  if (!is_ip(bytes)) return;
  const Envelope header(bytes);
  const bool is_v4 = header.destination.is_v4();
  if (from.kind == PortKind::station) {
    if (is_v4) cross_backhaul(from.index, bytes, turn);
  } else if (from.kind == PortKind::routers) {
    if (const auto cable = layout_.cable_at(header.destination.v4()); cable && is_v4) {
      turn.outlet.write({PortKind::link, *cable}, bytes, kEtherIpv4);
    }
  } else if (const auto sender = outsider_at(header.source);
             sender && header.destination == (is_v4 ? kServiceAddress : internet::twin_of(kServiceAddress))) {
    enter_internet(*sender, bytes, turn);
  }
}

void Forwarder::leave_site(CableIndex cable, ByteView frame, const Turn& turn) {
  ByteView packet = packet::ip_of_frame(frame);
  const StationIndex station = layout_.station_of(cable);
  taps_.leaving(static_cast<int>(station), is_ip(packet) ? packet : frame);
  if (!is_ip(packet)) return answer_arp(cable, frame, turn.outlet);
  const Envelope header(packet);

  if (header.destination == Layout::neighbour_address(cable).v4()) {
    const auto tcp = packet::parse_tcp(packet);
    if (tcp && tcp->options.timestamps &&
        (tcp->payload.size() > kBgpKeepaliveBytes || (tcp->flags & packet::kFin) != 0)) {
      bgp_sent_ms_[cable] = tcp->options.timestamps->value;
    }
    turn.outlet.write(kRoutersPort, packet, kEtherIpv4);
  } else if (const auto to = outsider_at(header.destination)) {
    packet = packet.first(header.bytes);
    turn.outlet.send(to->machine, to->port, packet, delay_between(to->network, layout_.site_of(station)));
  }
}

void Forwarder::enter_internet(const Outsider& from, ByteView packet, const Turn& turn) const {
  const internet::Route route = turn.conditions.routes[internet::family_of(packet)][from.network];
  // Linux numbers a connection's packets in turn, so odd and even ones alternate. IPv6 has no such number.
  const bool flips =
      from.flips && (is_ipv4(packet) ? header_of(packet).id % 2 == 1 : turn.random.chance(0.5));
  const LinkIndex link = flips ? route.alternate : route.link;
  if (link == internet::kNoLink) return taps_.client(history::kNoSite, Fate::no_route, packet);
  const SiteIndex site = layout_.topology.links[link].site;
  turn.outlet.send(layout_.holder_of(site), {PortKind::link, layout_.first_cable(link)}, packet,
                   delay_between(from.network, site));
}

void Forwarder::cross_backhaul(StationIndex from, ByteView packet, const Turn& turn) const {
  const auto to = layout_.station_at(header_of(packet).destination);
  if (!to) return;
  const BackhaulPath& path = (*turn.conditions.backhaul)[from][*to];
  if (!turn.random.chance(path.pass)) return;
  turn.outlet.send(layout_.stations()[*to].machine, {PortKind::station, *to}, packet, path.delay);
}

void Forwarder::handle_arrival(Port at, ByteView packet, const Turn& turn) {
  if (!is_ip(packet)) return;
  if (at.kind == PortKind::link) {
    reach_link(layout_.link_of(at.index), packet, turn);
  } else if (at.kind == PortKind::station) {
    reach_station(at.index, packet, turn);
  } else {
    reach_client(at, packet, turn);
  }
}

bool Forwarder::gets_through(LinkIndex link, ByteView packet, const Turn& turn) {
  tallies_[link].clean_packets.fetch_add(1, std::memory_order_relaxed);
  tallies_[link].clean_bytes.fetch_add(sizeof(packet::EthernetHeader) + packet.size(),
                                       std::memory_order_relaxed);
  const LinkCondition& condition = turn.conditions.links[link];
  return passes_upstream(condition, packet, tallies_[link].clean_treated, turn.random) &&
         turn.random.chance(condition.pass);
}

CableIndex Forwarder::next_hop(LinkIndex link, ByteView packet) const {
  return layout_.first_cable(link) +
         pick_next_hop(tallies_[link].next_hops[internet::family_of(packet)].load(std::memory_order_relaxed),
                       packet);
}

void Forwarder::reach_link(LinkIndex link, ByteView packet, const Turn& turn) {
  const CableIndex cable = next_hop(link, packet);
  const bool passes = gets_through(link, packet, turn);
  taps_.client(static_cast<int>(layout_.station_of(cable)), passes ? Fate::delivered : Fate::lost, packet);
  if (passes) turn.outlet.write({PortKind::link, cable}, packet, ether_type_of(packet));
}

void Forwarder::reach_station(StationIndex station, ByteView packet, const Turn& turn) {
  if (layout_.scenario.sites.backhaul_shared && layout_.stations()[station].role == Role::site) {
    // It suffers the fullest link's loss, but adds no load: rules and leases are not scaled down as links
    // are.
    double pass = 1;
    for (const LinkIndex link : layout_.topology.sites[layout_.site_of(station)].links) {
      pass = std::min(pass, turn.conditions.links[link].pass);
    }
    if (!turn.random.chance(pass)) return;
  }
  turn.outlet.write({PortKind::station, station}, packet, kEtherIpv4);
}

void Forwarder::reach_client(Port port, ByteView packet, const Turn& turn) const {
  const Envelope header(packet);
  if (packet.size() > kSmallMtu && !header.may_fragment) {
    if (auto to = outsider_at(header.destination); to && to->small_mtu) {
      // The error goes to the anycast address, so perhaps to another site than the packet came from.
      const std::uint32_t router = layout_.router_address(to->network);
      const packet::Ip ip{.source = header.source.is_v4() ? router : internet::twin_of(router),
                          .destination = header.source,
                          .id = static_cast<std::uint16_t>(turn.random())};
      return enter_internet(*to, packet::build_too_big(ip, kSmallMtu, packet), turn);
    }
  }
  turn.outlet.write(port, packet, ether_type_of(packet));
}

}  // namespace seawall::lab::world
