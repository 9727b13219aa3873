#include "lab/world/flood/forge.hpp"

#include "lab/internet/links.hpp"
namespace seawall::lab::world {
namespace {

using packet::kAck;
using packet::kFin;
using packet::kRst;
using packet::kSyn;
using scenario::Vector;

constexpr double kLeastBytes = internet::PacketSizes::kLeastBytes;
constexpr double kMostBytes = internet::PacketSizes::kMostBytes;
constexpr std::uint8_t kIcmpEcho = 8;
constexpr std::uint8_t kIcmpv6Echo = 128;
/// DNS, NTP, CLDAP, SSDP, memcached and chargen.
constexpr std::array<std::uint16_t, 6> kReflectorPorts{53, 123, 389, 1900, 11211, 19};

std::uint16_t ephemeral_port(Random& random) {
  return 32768 + random.below(28232);
}

}  // namespace

Forge::Forge(const Layout& layout, const traffic::Population& population, const scenario::Attack& attack)
    : layout_(layout), population_(population), attack_(attack), sizes_(attack), filler_(kMostBytes) {
  for (std::uint32_t vector = 0; vector < scenario::kVectorCount; ++vector) {
    vectors_.add(vector, attack.vectors[vector]);
  }
  internet::Weighted networks;
  for (NetworkIndex network = 0; network < layout.topology.networks.size(); ++network) {
    networks.add(network, layout.topology.networks[network].client_share);
  }
  Random random(layout.scenario.seed, "forge");
  forged_networks_.resize(1 << 13);
  std::ranges::generate(forged_networks_, [&] { return networks.draw(random); });
  std::ranges::generate(filler_, std::ref(random));
  for (const traffic::SourceHost& client : population.clients())
    clients_[client.address.is_v4() ? internet::kIpv4 : internet::kIpv6].push_back(
        packet::address_of(client.address));
}

size_t Forge::packet_bytes(Vector vector, Random& random) const {
  const double mean = sizes_.bytes_of(vector);
  const double spread = std::min(mean - kLeastBytes, kMostBytes - mean);
  return spread < 1 && mean < kLeastBytes + 1 ? 0 : std::lround(random.uniform(mean - spread, mean + spread));
}

ByteView Forge::filler(size_t packet_bytes, size_t header_bytes) const {
  return ByteView(filler_).first(std::max(packet_bytes, header_bytes) - header_bytes);
}

std::uint32_t Forge::address_in(NetworkIndex network, Random& random) const {
  const std::uint32_t first = layout_.router_address(network) + 1;
  std::uint32_t address = 0;
  for (int attempt = 0; attempt < 16; ++attempt) {
    address = first + random.below(layout_.visitor_address(network) - first);
    if (population_.find_client(address) == nullptr) break;
  }
  return address;
}

packet::Address Forge::source_address(const internet::AttackSource& source, Random& random,
                                      Family family) const {
  const auto& clients = clients_[family];
  if (source.forges && !clients.empty() && random.chance(attack_.spoof_clean_share))
    return clients[random.below(clients.size())];
  const std::uint32_t address = address_in(
      source.forges ? forged_networks_[random.below(forged_networks_.size())] : source.network, random);
  return family == internet::kIpv4 ? address : internet::anywhere_in_twin(address, random);
}

packet::TcpPacket Forge::segment(const packet::Ip& ip, std::uint8_t flags, Random& random) const {
  const auto word = [&] { return static_cast<std::uint32_t>(random()); };
  const bool opens = (flags & kSyn) != 0;
  const bool acknowledges = (flags & kAck) != 0;
  packet::TcpPacket tcp{.ip = ip,
                        .source_port = ephemeral_port(random),
                        .destination_port = layout_.service().port,
                        .acknowledgement = acknowledges ? word() : 0,
                        .flags = flags,
                        .window = static_cast<std::uint16_t>(opens ? 64240 : 63)};
  tcp.sequence = marked_sequence(ip.source, tcp.source_port);
  if (opens) tcp.options = {.mss = ip.is_v4() ? 1460 : 1440, .window_scale = 10, .sack_permitted = true};
  if (flags != kRst && !random.chance(layout_.scenario.clients.no_timestamps_share)) {
    tcp.options.timestamps = {word(), acknowledges ? word() : 0};
  }
  return tcp;
}

Bytes Forge::tcp(const packet::Ip& ip, std::uint8_t flags, size_t bytes, Random& random) const {
  packet::TcpPacket tcp = segment(ip, flags, random);
  const bool opens = tcp.options.mss.has_value();
  const size_t timestamp_bytes = opens ? 8 : 12;  // In a SYN they take the place of some padding.
  const size_t option_bytes = (opens ? 12 : 0) + (tcp.options.timestamps ? timestamp_bytes : 0);
  tcp.payload = filler(bytes, packet::ip_header_bytes(ip.source) + sizeof(packet::TcpHeader) + option_bytes);
  if (flags == kAck && !tcp.payload.empty()) tcp.flags |= packet::kPsh;
  return packet::build_tcp(tcp);
}

Bytes Forge::malformed(const packet::Ip& ip, size_t bytes, Random& random) const {
  constexpr std::array<std::uint8_t, 4> kImpossibleFlags{0, kSyn | kFin, kSyn | kRst, 0xff};
  const auto fault = random.below(9);
  if (fault < kImpossibleFlags.size()) return tcp(ip, kImpossibleFlags[fault], bytes, random);
  if (fault == 4) return packet::build_ip(ip, packet::kTcp, filler(8, 0));  // a cut header

  Bytes packet = tcp(ip, kSyn, bytes, random);
  auto& segment = *reinterpret_cast<packet::TcpHeader*>(packet.data() + packet::ip_header_bytes(ip.source));
  if (ip.is_v4()) {
    auto& header = *reinterpret_cast<packet::Ipv4Header*>(packet.data());
    if (fault == 5) header.version_and_words = 0x43;
    if (fault == 6) header.total_bytes = 0xffff;
  } else {
    auto& header = *reinterpret_cast<packet::Ipv6Header*>(packet.data());
    if (fault == 5) header.next_header = packet::kHopByHop;  // so the ports are read as a chain of extensions
    if (fault == 6) header.payload_bytes = 0xffff;
  }
  if (fault == 7) segment.words = 0x20;
  if (fault == 8) segment.checksum = segment.checksum ^ 0x5555;
  return packet;
}

Bytes Forge::make(const internet::AttackSource& source, Random& random, Family family) const {
  const auto vector = static_cast<Vector>(vectors_.draw(random));
  const size_t bytes = packet_bytes(vector, random);
  packet::Ip ip{
      .source = source_address(source, random, family),
      .destination = family == internet::kIpv4 ? kServiceAddress : internet::twin_of(kServiceAddress),
      .id = static_cast<std::uint16_t>(random())};
  const size_t ip_bytes = packet::ip_header_bytes(ip.source);
  const size_t udp_bytes = ip_bytes + sizeof(packet::UdpHeader);
  switch (vector) {
    case Vector::syn:
      return tcp(ip, kSyn, bytes, random);
    case Vector::ack:
      return tcp(ip, kAck, bytes, random);
    case Vector::rst:
      return tcp(ip, kRst, bytes, random);
    case Vector::fin:
      return tcp(ip, kFin | kAck, bytes, random);
    case Vector::synack:
      return tcp(ip, kSyn | kAck, bytes, random);
    case Vector::udp:
      return packet::build_udp(ip, ephemeral_port(random), layout_.service().port, filler(bytes, udp_bytes));
    case Vector::reflection:
      return packet::build_udp(ip, kReflectorPorts[random.below(kReflectorPorts.size())],
                               ephemeral_port(random), filler(bytes, udp_bytes));
    case Vector::icmp:
      return packet::build_icmp(ip, ip.is_v4() ? kIcmpEcho : kIcmpv6Echo, 0, random(),
                                filler(bytes, udp_bytes));
    case Vector::fragment:
      ip.fragment = packet::kMoreFragments | (random.chance(0.5) ? 0 : 185);
      return packet::build_ip(ip, random.chance(0.5) ? packet::kTcp : packet::kUdp,
                              filler(std::max<size_t>(bytes, kLeastBytes),
                                     ip_bytes + (ip.is_v4() ? 0 : sizeof(packet::FragmentHeader))));
    case Vector::gre:
      return packet::build_ip(ip, packet::kGre, filler(std::max<size_t>(bytes, kLeastBytes), ip_bytes));
    case Vector::malformed:
      return malformed(ip, bytes, random);
  }
  return {};
}

}  // namespace seawall::lab::world
