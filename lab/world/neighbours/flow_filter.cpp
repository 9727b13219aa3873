#include "lab/world/neighbours/flow_filter.hpp"

#include <algorithm>

#include "packet/headers.hpp"

namespace seawall::lab::world {
namespace {

using std::uint32_t;
using std::uint8_t;

// Types of component.
constexpr uint8_t kDestination = 1;
constexpr uint8_t kSource = 2;
constexpr uint8_t kProtocol = 3;
constexpr uint8_t kPort = 4;
constexpr uint8_t kDestinationPort = 5;
constexpr uint8_t kSourcePort = 6;
constexpr uint8_t kIcmpType = 7;
constexpr uint8_t kIcmpCode = 8;
constexpr uint8_t kTcpFlags = 9;
constexpr uint8_t kLength = 10;
constexpr uint8_t kDscp = 11;
constexpr uint8_t kFragment = 12;

constexpr uint8_t kLastTerm = 0x80;
constexpr uint8_t kAnd = 0x40;

uint32_t fragment_bits(const packet::Ipv4Header& ip) {
  const bool is_later = (ip.fragment & packet::kFragmentOffset) != 0;
  const bool has_more = (ip.fragment & packet::kMoreFragments) != 0;
  return ((ip.fragment & packet::kDontFragment) != 0 ? 1 : 0) | (is_later ? 2 : 0) |
         (!is_later && has_more ? 4 : 0) | (is_later && !has_more ? 8 : 0);
}

/// Nothing if the packet has no such field, as a later fragment has no port.
std::optional<uint32_t> field_of(uint8_t type, ByteView bytes) {
  const auto& ip = *reinterpret_cast<const packet::Ipv4Header*>(bytes.data());
  const auto transport = [&](bool has_it, size_t offset, size_t size) -> std::optional<uint32_t> {
    const size_t at = ip.header_bytes() + offset;
    if (!has_it || (ip.fragment & packet::kFragmentOffset) != 0 || at + size > bytes.size())
      return std::nullopt;
    return size == 1 ? bytes[at] : bytes[at] << 8 | bytes[at + 1];
  };
  const bool has_ports = ip.protocol == packet::kTcp || ip.protocol == packet::kUdp;
  switch (type) {
    case kProtocol:
      return ip.protocol;
    case kSourcePort:
      return transport(has_ports, 0, 2);
    case kDestinationPort:
      return transport(has_ports, 2, 2);
    case kIcmpType:
      return transport(ip.protocol == packet::kIcmp, 0, 1);
    case kIcmpCode:
      return transport(ip.protocol == packet::kIcmp, 1, 1);
    case kTcpFlags:
      return transport(ip.protocol == packet::kTcp, 12, 2);
    case kLength:
      return uint32_t{ip.total_bytes};
    case kDscp:
      return ip.traffic_class >> 2;
    default:
      return fragment_bits(ip);
  }
}

}  // namespace

FlowMatch::FlowMatch(FieldReader& list) {
  size_t length = list.number<uint8_t>();
  if (length >= 0xf0) length = (length & 0xf) << 8 | list.number<uint8_t>();
  FieldReader fields(list.take(length));
  for (uint8_t type = 0; !fields.rest().empty();) {
    const uint8_t before = std::exchange(type, fields.number<uint8_t>());
    if (type <= before || type > kFragment) throw std::out_of_range("a component is unknown or out of order");
    rank_.push_back(type);
    if (type <= kSource) {
      (type == kDestination ? destination_ : source_) = read_block(fields);
    } else {
      components_.push_back({type, read_terms(fields)});
    }
  }
  rank_.push_back(UINT8_MAX);  // A route that goes on comes before one that ends here.
}

FlowMatch::Block FlowMatch::read_block(FieldReader& fields) {
  const int length = fields.number<uint8_t>();
  if (length > 32) throw std::out_of_range("the prefix is too long");
  uint32_t address = 0;
  for (int bits = 0; bits < length; bits += 8) address |= uint32_t{fields.number<uint8_t>()} << (24 - bits);
  const uint32_t hosts = std::uint64_t{UINT32_MAX} >> length;
  // The lower comes first, and of two that overlap the longer.
  append_number<uint32_t>(rank_, address | hosts);
  rank_.push_back(32 - length);
  return {address & ~hosts, address | hosts};
}

std::vector<FlowMatch::Term> FlowMatch::read_terms(FieldReader& fields) {
  std::vector<Term> terms;
  while (terms.empty() || (terms.back().operation & kLastTerm) == 0) {
    Term& term = terms.emplace_back(Term{fields.number<uint8_t>()});
    rank_.push_back(term.operation);
    for (const uint8_t byte : fields.take(1U << (term.operation >> 4 & 3))) {
      term.value = term.value << 8 | byte;
      rank_.push_back(byte);
    }
  }
  return terms;
}

bool FlowMatch::Component::accepts(std::optional<uint32_t> field) const {
  if (!field) return false;
  bool so_far = false;  // AND binds tighter than OR.
  for (const auto& [operation, value] : terms) {
    const bool joins = (operation & kAnd) != 0 && &value != &terms.front().value;
    if (joins != so_far) {
      if (so_far) return true;
      continue;
    }
    if (type == kTcpFlags || type == kFragment) {
      const bool has_bits = (operation & 1) != 0 ? (*field & value) == value : (*field & value) != 0;
      so_far = has_bits != ((operation & 2) != 0);
    } else {
      so_far = (operation & (*field == value ? 1 : 0)) != 0 || (operation & (*field > value ? 2 : 0)) != 0 ||
               (operation & (*field < value ? 4 : 0)) != 0;
    }
  }
  return so_far;
}

bool FlowMatch::matches(ByteView ip_packet) const {
  const auto& ip = *reinterpret_cast<const packet::Ipv4Header*>(ip_packet.data());
  return source_.has(ip.source) && destination_.has(ip.destination) &&
         std::ranges::all_of(components_, [&](const Component& component) {
           if (component.type != kPort) return component.accepts(field_of(component.type, ip_packet));
           return component.accepts(field_of(kSourcePort, ip_packet)) ||
                  component.accepts(field_of(kDestinationPort, ip_packet));
         });
}

Treatment treatment_of(const FlowRoutes& routes, ByteView ip_packet) {
  for (const auto& [match, rate] : routes) {
    if (!match.matches(ip_packet)) continue;
    if (!rate) break;
    return *rate > 0 ? Treatment::police : Treatment::drop;
  }
  return Treatment::pass;
}

double policed_bytes_per_s(const FlowRoutes& routes) {
  double sum = 0;
  for (const auto& [match, rate] : routes) sum += rate.value_or(0);
  return sum;
}

}  // namespace seawall::lab::world
