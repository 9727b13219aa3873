// How a scenario file spells each enumeration, in the order of its values.
#pragma once

#include <string_view>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace seawall::scenario {

template <class Enum>
inline const std::vector<std::string_view> kWords;

template <>
inline const std::vector<std::string_view> kWords<Region>{"na", "sa", "eu", "af", "me", "as", "oc"};
template <>
inline const std::vector<std::string_view> kWords<Vector>{
    "syn", "ack", "udp", "reflection", "rst", "fin", "synack", "icmp", "fragment", "gre", "malformed"};
template <>
inline const std::vector<std::string_view> kWords<BotBehaviour>{
    "idle", "slow", "requests", "one-shot", "sleeper", "handshakes", "hoard", "paced"};
template <>
inline const std::vector<std::string_view> kWords<BotDisguise>{"copy", "script", "borrowed", "random"};
template <>
inline const std::vector<std::string_view> kWords<NodeKind>{"site", "origin", "gateway", "controller",
                                                            "machine"};
template <>
inline const std::vector<std::string_view> kWords<Pick>{"",        "all",    "random", "busiest",
                                                        "hottest", "region", "leader"};
template <>
inline const std::vector<std::string_view> kWords<Action>{
    "kill",   "power_off", "pause", "partition", "degrade",   "drain",  "shift",
    "demand", "slow",      "clock", "remove",    "slow_disk", "restart"};
template <>
inline const std::vector<std::string_view> kWords<Disk>{"kept", "empty", "old"};

template <class Enum>
std::string_view word_for(Enum value) {
  return kWords<Enum>[static_cast<size_t>(value)];
}

}  // namespace seawall::scenario
