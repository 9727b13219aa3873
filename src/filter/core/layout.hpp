// The memory that the filter shares with its daemon: one State, and one array of cache lines for every table
// whose size is a setting. Like all of core/, it is freestanding and compiles both to XDP and natively.
#pragma once

#include "filter/cookie.hpp"
#include "filter/verdict.hpp"

namespace seawall::filter {

using packet::Address;

/// The filter is compiled once for each family, whose address is a uint32_t or an Address.
template <class AnyAddress>
constexpr bool kIsIpv6 = sizeof(AnyAddress) == sizeof(Address);

using config::kMaxHostPorts;
using config::kMaxNeighbours;
using config::kMaxPrefixes;
using config::kMaxServices;
using config::kMaxTrusted;
constexpr uint32_t kMaxEndpoints = 2 * kMaxServices;
constexpr uint32_t kMaxForwardedBytes = 1500;
constexpr uint32_t kShortSampleBytes = 152;
constexpr uint32_t kMaxSampledBytes = 1536;
constexpr uint32_t kMaxQueues = 64;  ///< For clean packets. Each is a ring of the next size.
constexpr uint32_t kCleanRingBytes = 8 << 20;
constexpr uint32_t kSampleRingBytes = 1 << 20;

/// Reads and writes of a word that another processor may be using.
template <class Word>
Word load(const Word& word) {
  return *static_cast<const volatile Word*>(&word);
}
template <class Word, class Value>
void store(Word& word, Value value) {
  *static_cast<volatile Word*>(&word) = value;
}

/// Hides where a value came from, so that the compiler keeps a bounds check in a form the verifier can
/// follow.
template <class Value>
Value opaque(Value value) {
#ifdef __bpf__
  asm volatile("" : "+r"(value));
#endif
  return value;
}

/// BPF has ten registers. Without this, the compiler copies every field of a large struct at every branch.
template <class Object>
void keep_in_memory([[maybe_unused]] Object& object) {
#ifdef __bpf__
  asm volatile("" : : "r"(&object) : "memory");
#endif
}

constexpr uint32_t kNotesPerLine = 16;

union alignas(64) Line {
  uint64_t words[8];
  uint32_t notes[kNotesPerLine];
  uint32_t flow_sketches[16];
  uint32_t fine_cells[16];
  uint16_t coarse_cells[32];
};

/// A run of lines.
struct Region {
  uint32_t first;
  uint32_t count;
};

/// Where the tables lie. It is fixed when they are made.
struct Geometry {
  uint64_t secret;  ///< Odd. It keys every hash that picks a line or a meter.
  Region flows;
  Region flow_sketches;
  Region atlas;
  Region deferred_syns;
  Region rule_meters;
  Region rule_sides[2];  ///< Two whole copies of the rules. The regions below count from the start of one.
  Region coarse_summary;
  Region fine_summary;  ///< A power of two in size.
  Region prefixes;
  Region details;
  Region ipv6_lengths;  ///< This and the next two are empty in a filter that serves no IPv6.
  Region sieve;
  Region names;
  uint32_t sketch_shift;  ///< Two to this power is how many lines of flows share a sketch.
};

/// A limit on packets: one each `interval_ns`, with up to `burst_ns` of them in advance.
struct Rate {
  uint64_t interval_ns;
  uint64_t burst_ns;
};

/// Addresses of both families as 64 bits: the upper half of an IPv6 address, or kMappedIpv4 plus an IPv4 one.
constexpr uint64_t kMappedIpv4 = Address::kMappedIpv4;

template <class Number>
struct Masked {
  Number value;
  Number mask;

  [[nodiscard]] bool matches(Number number) const { return (number & mask) == value; }
};

template <>
struct Masked<Address> {
  Masked<uint64_t> high;
  Masked<uint64_t> low;

  [[nodiscard]] bool matches(const Address& address) const {
    return high.matches(address.high) && low.matches(address.low);
  }
};

// Entries repeat their own index, which spares the verifier from checking the rest of the program once for
// each.
template <class AnyAddress>
struct ServiceEntry {
  AnyAddress address;
  uint16_t port;
  uint16_t index;  ///< Plus kMaxEndpoints once the service has been removed, and only its open flows pass.
};

/// A MAC address as a number is its bytes in memory, on a little-endian machine.
constexpr uint64_t kMacMask = (uint64_t{1} << 48) - 1;

struct LinkEntry {
  Masked<uint64_t> sender;  ///< The source MAC address, which matters only on a shared interface.
  uint64_t receiver;        ///< The interface's own MAC address.
  uint32_t interface;
  uint32_t index;
};

template <class Entry, uint32_t kCapacity>
struct List {
  uint32_t size;
  Entry entries[kCapacity];

  template <class Predicate>
  const Entry* find(Predicate matches) const {
#ifndef __bpf__
    __builtin_assume(size <= kCapacity);
#endif
#pragma nounroll
    for (uint64_t i = 0; i < kCapacity && i < size; ++i) {
      if (matches(entries[i])) return &entries[i];
    }
    return nullptr;
  }
};

/// What is protected in one family.
template <class AnyAddress>
struct Protected {
  List<Masked<AnyAddress>, kMaxPrefixes> prefixes;
  List<ServiceEntry<AnyAddress>, kMaxServices> services;
  List<Masked<AnyAddress>, kMaxTrusted> trusted;  ///< The sources that may send the host anything.
};

/// What the configuration says.
struct Policy {
  uint32_t max_packet_bytes;
  uint32_t count_only;  ///< Rules and limits are counted and not enforced.
  uint64_t siblings;    ///< The site's other machines, which share the rate of each limit rule with this one.
  uint64_t syn_sampling;  ///< A power of two. See may_answer().
  Rate syn_rate;
  Rate handshake_rate;
  Rate flow_rate;
  Rate source_rate;
  Rate host_rate;
  Rate all_strangers_rate;
  Rate stray_rate;
  Protected<uint32_t> ipv4;
  List<uint16_t, kMaxHostPorts> host_ports;
  Protected<Address> ipv6;
  Rate shown_answer_rate;
  uint8_t shows_answers[kMaxEndpoints];  ///< The daemon gets copies of their SYN-ACKs, to repeat them.

  [[nodiscard]] const Protected<uint32_t>& family_of(uint32_t /*address*/) const { return ipv4; }
  [[nodiscard]] const Protected<Address>& family_of(const Address& /*address*/) const { return ipv6; }
};

struct Links {
  uint32_t other;  ///< The index for frames that match no entry.
  List<LinkEntry, kMaxNeighbours> known;
};

/// A service's SYNs are spread over kDoorCells cells. Each holds a GatewaySlot plus one, or one of these.
constexpr uint8_t kDoorSilent = 0;
constexpr uint8_t kDoorShut = 0xff;
constexpr uint32_t kDoorCells = 256;

/// See regulars.hpp.
struct Regulars {
  static constexpr uint32_t kWordBits = 15;

  uint8_t doors[kMaxEndpoints][kDoorCells];  ///< For their SYNs that find the usual cell shut.
  List<uint8_t, 33> lengths;                 ///< Of their prefixes.
  List<uint8_t, 65> ipv6_lengths;
  uint64_t words[1U << kWordBits];
};

/// Which frames are copied to the daemon for people to look at.
struct Sampling {
  uint64_t share;             ///< Of 2^64: the frames that go to the estimate of top sources.
  int64_t capture_left;       ///< While this is above zero, the frames that match below go to a capture.
  uint32_t capture_verdicts;  ///< A bit for each.
  uint32_t capture_bytes;
  Masked<Address> capture_source;
};

constexpr uint32_t kMeterTables = 3;
constexpr uint32_t kMeterSetBits = 16;
constexpr uint32_t kWatchBits = 12;
constexpr uint32_t kRecentHandshakeBits = 14;
constexpr uint32_t kCountCellBits = 14;
constexpr uint32_t kWindowBits = 12;

struct Meter {
  uint64_t key;
  uint64_t free_at_ns;
};

struct alignas(64) MeterSet {
  Meter meters[4];
};

struct CountCell {
  uint64_t rule;  ///< See count_key(). Zero is free.
  uint64_t packets;
};

/// What the filter itself writes.
struct alignas(64) Scratch {
  uint32_t watched[1U << kWatchBits];
  uint64_t recent_handshakes[1U << kRecentHandshakeBits];
  MeterSet meters[kMeterTables][1U << kMeterSetBits];
  CountCell counts[1U << kCountCellBits];
  uint64_t strays;             ///< A meter.
  uint64_t shown_answers;      ///< A meter.
  uint64_t uncounted_packets;  ///< They matched a count rule for which no cell was free.
};

/// State::rules: which side of the rules is in force, and what a lookup must know about it.
struct RulesWord {
  static constexpr uint64_t kAnyRule = 1;
  static constexpr uint64_t kRuleOnEveryone = 2;  ///< A rule on 0.0.0.0/0.
  static constexpr uint64_t kAnyCoarseRule = 4;
  static constexpr uint64_t kAnyCountRule = 8;
  static constexpr uint64_t kAtlasIsCurrent = 16;
  static constexpr uint64_t kAnyIpv6Rule = 32;
  static constexpr uint32_t kShrinkShift = 8;
  static constexpr uint32_t kFineShrinkShift = 12;
  static constexpr uint32_t kCommitsShift = 16;

  uint64_t bits;

  [[nodiscard]] bool has(uint64_t flag) const { return (bits & flag) != 0; }
  /// With few rules, only the first 1 / 2^shrink of a table is used, so that it stays in the caches.
  [[nodiscard]] uint32_t shrink() const { return bits >> kShrinkShift & 15; }
  [[nodiscard]] uint32_t fine_shrink() const { return bits >> kFineShrinkShift & 15; }
  [[nodiscard]] uint64_t commits() const { return bits >> kCommitsShift; }
  [[nodiscard]] uint32_t side() const { return commits() & 1; }
};

/// The keys that a gateway's ended runs had at one index, up to the first that is not set.
constexpr uint32_t kMaxFormerKeys = 8;
using FormerKeys = CookieKey[kMaxFormerKeys];

/// How clean packets are spread over the queues. See packet/flow_hash.hpp.
struct Queues {
  uint64_t seed = 0;
  uint64_t count = 1;
};

/// All zeroes is a filter that serves nothing. Times are on CLOCK_MONOTONIC.
struct State {
  uint64_t alive_until_ns;
  uint64_t serve_until_ns;
  uint64_t answer_until_ns;  ///< For SYNs, which must meet both.
  uint64_t rules;
  uint64_t source_halvings;  ///< Of Policy::source_rate. See filter/strain.hpp.
  Queues queues;
  Geometry geometry;
  Sampling sampling;
  Links links;
  Policy policy;
  CookieKeys gateways[kGatewaySlots];
  FormerKeys former_keys[kGatewaySlots][2];
  uint8_t doors[kMaxEndpoints][kDoorCells];
  uint16_t refused_syns[kMaxQueues];  ///< Of 2^15, by queue: the share that its thread has no time for.
  Regulars regulars;
  uint64_t windows_until_ns;            ///< After this no window holds, and packets are spared the look.
  uint64_t windows[1U << kWindowBits];  ///< See windows.hpp.
  Scratch scratch;
};

/// One link's counters on one processor.
struct Counters {
  struct {
    uint64_t packets;
    uint64_t bytes;
  } by_verdict[kVerdictCount];
  uint64_t waived[kVerdictCount];
  uint64_t clock_tick;  ///< The kernel's tick in which `clock_ns` was read.
  uint64_t clock_ns;
  uint64_t serial;
  uint64_t workspace[16];  ///< For what does not fit the stack.
};

/// What precedes a forwarded or a sampled frame in a ring buffer.
struct Record {
  uint64_t time_ns;
  packet::Flow flow;  ///< Of a sample, only the client has a meaning. It is 0.0.0.0 unless the frame is IP.
  uint16_t bytes;
  uint16_t frame_bytes;
  uint8_t link;
  Verdict verdict;
  bool is_capture;
  uint8_t ip_offset;  ///< Of a forwarded frame.
};

/// A keyed hash for placing entries. It is cheap, and outsiders never see its results.
inline uint64_t scatter(uint64_t secret, uint64_t key) {
  const uint64_t mixed = key * secret;
  return (mixed ^ mixed >> 32) * 0x9e3779b97f4a7c15;
}

}  // namespace seawall::filter
