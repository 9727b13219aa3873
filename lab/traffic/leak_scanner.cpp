#include "lab/traffic/leak_scanner.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <boost/endian/conversion.hpp>
#include <charconv>

#include "lab/internet/twins.hpp"

namespace seawall::lab::traffic {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using history::Position;

constexpr size_t kTcpHeaderBytes = 20;

/// The fixed part of an IP header, which ends with its two addresses.
struct IpHeader {
  size_t bytes = 0;
  size_t address_bytes = 0;

  [[nodiscard]] size_t source() const { return bytes - 2 * address_bytes; }
  [[nodiscard]] size_t destination() const { return bytes - address_bytes; }
  /// Whether the four bytes at `offset` lie within the address at `field`.
  [[nodiscard]] bool holds(size_t field, size_t offset) const {
    return offset >= field && offset + 4 <= field + address_bytes;
  }
  [[nodiscard]] IpAddress read(ByteView packet, size_t field) const {
    return IpAddress::from_bytes(packet.subspan(field, address_bytes));
  }
};
constexpr IpHeader kIpv4Header{20, 4};
constexpr IpHeader kIpv6Header{40, 16};

/// Where the parts of a packet begin. The scanner reads them for itself, and trusts no parser of the
/// product's. No site has reason to send an extension header, so one counts as payload, where any match
/// tells.
struct Layout {
  size_t transport = 0;
  size_t payload = 0;
  size_t end = 0;  ///< What follows is the frame's padding.
  std::uint8_t protocol = 0;
  std::optional<IpHeader> ip;
  bool from_service = false;
};

Layout layout_of(ByteView packet, const Endpoint& service) {
  Layout layout{.end = packet.size()};
  if (packet.size() >= kIpv4Header.bytes && packet[0] >> 4U == 4) {
    layout = {.transport = (packet[0] & 15U) * size_t{4},
              .end = load_big_u16(&packet[2]),
              .protocol = packet[9],
              .ip = kIpv4Header};
  } else if (packet.size() >= kIpv6Header.bytes && packet[0] >> 4U == 6) {
    layout = {.transport = kIpv6Header.bytes,
              .end = kIpv6Header.bytes + load_big_u16(&packet[4]),
              .protocol = packet[6],
              .ip = kIpv6Header};
  } else {
    return layout;
  }
  layout.end = std::min(layout.end, packet.size());
  layout.payload = layout.transport;
  if (layout.protocol == IPPROTO_TCP && layout.transport + kTcpHeaderBytes <= layout.end) {
    layout.payload += (packet[layout.transport + 12] >> 4U) * size_t{4};
    const Endpoint sender{layout.ip->read(packet, layout.ip->source()),
                          load_big_u16(&packet[layout.transport])};
    layout.from_service = sender == internet::in_family_of(sender.address, service);
  }
  layout.payload = std::min(layout.payload, layout.end);
  return layout;
}

/// The start of the TCP option that holds this byte.
size_t option_holding(ByteView packet, const Layout& layout, size_t offset) {
  size_t option = layout.transport + kTcpHeaderBytes;
  while (option < offset && packet[option] != TCPOPT_EOL) {
    const size_t next = option + (packet[option] == TCPOPT_NOP ? 1 : std::max<size_t>(packet[option + 1], 2));
    if (next > offset) break;
    option = next;
  }
  return option;
}

/// A sender chooses its sequence number and its timestamp once, in its SYN. Later ones follow from those,
/// and the other numbers are checksums or echoes of what the peer sent.
Position position_in_tcp_header(ByteView packet, const Layout& layout, size_t offset) {
  const bool syn = (packet[layout.transport + offsetof(tcphdr, th_flags)] & TH_SYN) != 0;
  const Position chosen = !syn                  ? Position::dictated
                          : layout.from_service ? Position::cookie
                                                : Position::telling;
  if (offset == layout.transport + offsetof(tcphdr, th_seq)) return chosen;
  if (offset < layout.transport + kTcpHeaderBytes) return Position::dictated;
  for (const size_t end : {offset, std::min(offset + 3, layout.payload - 1)}) {
    const size_t option = option_holding(packet, layout, end);
    if (packet[option] == TCPOPT_TIMESTAMP) return offset == option + 2 ? chosen : Position::dictated;
    if (packet[option] == TCPOPT_SACK) return Position::dictated;
  }
  return Position::telling;
}

/// Chance is settled by position. No field holds four bytes that straddle two, and the service's peer
/// supplied the destination itself.
Position position_of(ByteView packet, const Layout& layout, size_t offset) {
  const std::optional<IpHeader>& ip = layout.ip;
  if (!ip || ip->holds(ip->source(), offset)) return Position::telling;
  if (ip->holds(ip->destination(), offset))
    return layout.from_service ? Position::dictated : Position::telling;
  if (offset < ip->bytes) return Position::dictated;
  if (offset + 4 <= layout.transport || offset >= layout.payload) return Position::telling;
  return layout.payload < layout.transport + kTcpHeaderBytes ? Position::telling
                                                             : position_in_tcp_header(packet, layout, offset);
}

std::string name_place(const Layout& layout, size_t offset) {
  const std::optional<IpHeader>& ip = layout.ip;
  if (!ip) return fmt::format("a frame that is not IP, at byte {}", offset);
  if (ip->holds(ip->source(), offset)) return "the source address";
  if (ip->holds(ip->destination(), offset)) return "the destination address";
  if (offset < layout.transport) return fmt::format("the IP header, at byte {}", offset);
  if (offset < layout.payload) return fmt::format("the TCP header, at byte {}", offset);
  if (offset >= layout.end) return fmt::format("the frame's padding, at byte {}", offset);
  if (layout.protocol == IPPROTO_ICMP || layout.protocol == IPPROTO_ICMPV6)
    return fmt::format("an ICMP message, at byte {}", offset);
  return fmt::format("the payload of IP protocol {}, at byte {}", layout.protocol, offset);
}

}  // namespace

LeakScanner::LeakScanner(std::span<const IpAddress> hidden, Endpoint service, bool encrypted)
    : service_(service), encrypted_(encrypted) {
  for (const IpAddress& address : hidden) {
    for (const std::uint32_t form : {address.v4(), boost::endian::endian_reverse(address.v4())}) {
      hidden_.emplace(form, address);
    }
    const auto octet = static_cast<char>(address.v4() >> 24);
    if (first_octets_.find(octet) == std::string::npos) first_octets_ += octet;
  }
}

std::optional<history::Leak> LeakScanner::scan_packet(ByteView packet) const {
  const Layout layout = layout_of(packet, service_);
  const auto leak = [&](const Match& match, std::string_view form, Position position = Position::telling) {
    history::Leak found{.address = match.address,
                        .where = fmt::format("{}, {}", name_place(layout, match.offset), form),
                        .evidence = fmt::format("{:02x}", fmt::join(packet, "")),
                        .position = position};
    if (position == Position::cookie) {
      found.peer = {layout.ip->read(packet, layout.ip->destination()),
                    load_big_u16(&packet[layout.transport + offsetof(tcphdr, th_dport)])};
    }
    return found;
  };
  if (const auto match = find_written(as_text(packet))) return leak(*match, "as text");

  const bool ciphertext = encrypted_ && layout.from_service;
  std::optional<history::Leak> in_header;
  const ByteView readable = ciphertext ? packet.first(layout.payload) : packet;
  for (auto match = find_binary(readable, 0); match; match = find_binary(readable, match->offset + 1)) {
    const Position position = position_of(packet, layout, match->offset);
    if (position == Position::telling) return leak(*match, "in binary");
    if (!in_header || position == Position::cookie) in_header = leak(*match, "in binary", position);
  }
  if (const auto match = find_binary(packet, layout.end)) return leak(*match, "in binary");
  return in_header;
}

std::optional<history::Leak> LeakScanner::scan_text(std::string_view text, std::string_view where) const {
  constexpr size_t kContextBytes = 60;
  std::optional<Match> match = find_written(text);
  if (!match) match = find_binary(as_bytes(text), 0);
  if (!match) return std::nullopt;
  const size_t from = match->offset - std::min(match->offset, kContextBytes);
  return history::Leak{.address = match->address,
                       .where = std::string(where),
                       .evidence = std::string(text.substr(from, 2 * kContextBytes))};
}

std::optional<LeakScanner::Match> LeakScanner::find_binary(ByteView bytes, size_t from) const {
  const std::string_view text = as_text(bytes);
  std::optional<Match> first;
  for (const char octet : first_octets_) {
    for (size_t at = text.find(octet, from); at != std::string_view::npos; at = text.find(octet, at + 1)) {
      for (const size_t offset : {at - 3, at}) {  // the octet comes last in the other byte order
        if (offset > at || offset < from || offset + 4 > bytes.size() || (first && first->offset < offset))
          continue;
        if (const auto found = hidden_.find(load_big_u32(&bytes[offset])); found != hidden_.end())
          first = Match{offset, found->second};
      }
    }
  }
  return first;
}

std::optional<LeakScanner::Match> LeakScanner::find_written(std::string_view text) const {
  const std::optional<Match> dotted = find_dotted(text);
  return dotted ? dotted : find_in_ipv6(text);
}

/// An origin's IPv6 addresses are in its twin, as 2002:a07:2::1 is, or mapped, as ::ffff:a07:2 is.
std::optional<LeakScanner::Match> LeakScanner::find_in_ipv6(std::string_view text) const {
  constexpr size_t kGroupDigits = 4;
  const char* const end = text.data() + text.size();
  for (size_t colon = text.find(':', kGroupDigits); colon != std::string_view::npos;
       colon = text.find(':', colon + 1)) {
    const std::string_view before = text.substr(colon - kGroupDigits, kGroupDigits);
    if (before != "2002" && before != "ffff" && before != "FFFF") continue;
    std::uint16_t high = 0;
    std::uint16_t low = 0;
    const char* const middle = std::from_chars(text.data() + colon + 1, end, high, 16).ptr;
    if (middle == end || *middle != ':') continue;
    std::from_chars(middle + 1, end, low, 16);
    const std::uint32_t ipv4 = std::uint32_t{high} << 16U | low;
    const auto found = hidden_.find(ipv4);
    if (found != hidden_.end() && found->second.v4() == ipv4)
      return Match{colon - kGroupDigits, found->second};
  }
  return std::nullopt;
}

std::optional<LeakScanner::Match> LeakScanner::find_dotted(std::string_view text) const {
  const auto is_digit = [&](size_t offset) {
    return offset < text.size() && absl::ascii_isdigit(text[offset]);
  };
  for (size_t dot = text.find('.', 1); dot != std::string_view::npos; dot = text.find('.', dot + 1)) {
    if (!is_digit(dot - 1) || !is_digit(dot + 1)) continue;
    size_t end = dot;
    for (int part = 0; part < 3 && end < text.size() && text[end] == '.'; ++part) {
      for (++end; is_digit(end);) ++end;
    }
    // The byte before an address may happen to be a digit, so try each length of its first part.
    for (size_t start = dot - 1; dot - start <= 3 && is_digit(start); --start) {
      const auto address = IpAddress::parse(text.substr(start, end - start));
      if (!address) continue;
      const auto found = hidden_.find(address->v4());
      if (found != hidden_.end() && found->second == *address) return Match{start, *address};
    }
  }
  return std::nullopt;
}

}  // namespace seawall::lab::traffic
