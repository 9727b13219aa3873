#include "filter/tables/rule_codec.hpp"

#include "packet/packet.hpp"

namespace seawall::filter {
namespace {

template <class To, class From>
To convert(const From& range) {
  return {range.low, range.high};
}

uint8_t traits_needed_by(const rules::Conditions& wanted) {
  const bool needs_ports = !wanted.source_port.is_any() || !wanted.destination_port.is_any();
  return (needs_ports ? kHasPorts : 0) | (wanted.tcp_flags_mask != 0 ? kHasTcpFlags : 0) |
         (wanted.fragments == rules::Fragments::only ? kIsFragment : 0) |
         (wanted.fragments == rules::Fragments::never ? kIsWhole : 0);
}

}  // namespace

Name name_of(const Prefix& prefix) {
  Address bits = packet::address_of(prefix.address());
  if (prefix.length() == 128) return {bits, Name::host};
  (prefix.length() < 64 ? bits.high : bits.low) |= uint64_t{1} << (63 - prefix.length() % 64);
  return {bits, Name::network};
}

// Not by ip_address_of(), since a rule on mapped IPv4 addresses is still an IPv6 one.
Prefix prefix_of(const Name& name) {
  packet::Be128 bits{};
  bits = name.bits;
  return {IpAddress::from_bytes({reinterpret_cast<const uint8_t*>(&bits), sizeof(bits)}), length_of(name)};
}

Detail detail_for(const rules::Rule& rule) {
  const rules::Conditions& wanted = rule.match.conditions;
  return {.rate_pps = rule.rate_pps,
          .source_port = convert<Between<uint16_t>>(wanted.source_port),
          .destination_port = convert<Between<uint16_t>>(wanted.destination_port),
          .length = convert<Between<uint16_t>>(wanted.length),
          .protocol = convert<Between<uint8_t>>(wanted.protocol),
          .ttl = convert<Between<uint8_t>>(wanted.ttl),
          .tcp_flags = {wanted.tcp_flags, wanted.tcp_flags_mask},
          .needed_traits = traits_needed_by(wanted),
          .ruling = ruling_for(rule.action)};
}

rules::Rule rule_for(const Prefix& source, const Detail& detail) {
  using rules::Range;
  rules::Conditions wanted = {.source_port = convert<Range<uint16_t>>(detail.source_port),
                              .destination_port = convert<Range<uint16_t>>(detail.destination_port),
                              .length = convert<Range<uint16_t>>(detail.length),
                              .protocol = convert<Range<uint8_t>>(detail.protocol),
                              .ttl = convert<Range<uint8_t>>(detail.ttl),
                              .tcp_flags_mask = detail.tcp_flags.mask,
                              .tcp_flags = detail.tcp_flags.value};
  if ((detail.needed_traits & kIsFragment) != 0) wanted.fragments = rules::Fragments::only;
  if ((detail.needed_traits & kIsWhole) != 0) wanted.fragments = rules::Fragments::never;
  return {.match = {source, wanted}, .action = action_for(detail.ruling), .rate_pps = detail.rate_pps};
}

}  // namespace seawall::filter
