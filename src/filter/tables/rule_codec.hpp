// Between a rules::Rule and its form in the tables.
#pragma once

#include <bit>

#include "filter/core/ipv6_rule_lookup.hpp"
#include "rules/rule.hpp"

namespace seawall::filter {

/// For an IPv4 prefix.
inline uint64_t key_of(const Prefix& prefix) {
  return prefix_key(prefix.address().v4(), uint64_t{1} << (32 - prefix.length()));
}

constexpr uint64_t kEveryoneKey = uint64_t{1} << 32;

constexpr bool is_ipv6(uint64_t key) {
  return (key & kIpv6Key) != 0;
}

constexpr uint64_t key_in(uint64_t entry) {
  return entry >> kPrefixValueBits;
}

constexpr int host_bits_of(uint64_t key) {
  return std::countr_zero(key);
}

constexpr uint32_t address_of(uint64_t key) {
  return (key & (key - 1)) >> 1;
}

inline Prefix prefix_of(uint64_t key) {
  return {IpAddress::from_v4(address_of(key)), 32 - host_bits_of(key)};
}

/// For an IPv6 prefix.
Name name_of(const Prefix& prefix);
Prefix prefix_of(const Name& name);

constexpr int length_of(const Name& name) {
  if (name.kind == Name::host) return 128;
  return name.bits.low != 0 ? 127 - std::countr_zero(name.bits.low) : 63 - std::countr_zero(name.bits.high);
}

constexpr Ruling ruling_for(rules::Action action) {
  return static_cast<Ruling>(static_cast<uint8_t>(action) + 1);
}

constexpr rules::Action action_for(Ruling ruling) {
  return static_cast<rules::Action>(static_cast<uint8_t>(ruling) - 1);
}

constexpr uint64_t prefix_entry(uint64_t key, uint32_t first_detail, Ruling plain) {
  return key << kPrefixValueBits | uint64_t{first_detail} << kRulingBits | static_cast<uint8_t>(plain);
}

Detail detail_for(const rules::Rule& rule);
rules::Rule rule_for(const Prefix& source, const Detail& detail);

}  // namespace seawall::filter
