#include "filter/tables/rule_codec.hpp"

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
