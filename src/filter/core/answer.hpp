// The third stage: turning a SYN, in place, into its SYN-ACK or its reset.
//
// An answer has only options that the SYN had, so it is never the longer of the two. That rules out
// amplification, and needs no room behind the frame.
#pragma once

#include "filter/core/inspect.hpp"
#include "packet/checksum.hpp"

namespace seawall::filter {

constexpr uint32_t kTwoNops = packet::kOptionNop << 8 | packet::kOptionNop;
constexpr uint32_t kSackOption = packet::kOptionSackPermitted << 8 | 2;
constexpr uint32_t kTimestampsHead = packet::kOptionTimestamps << 8 | 10;

/// The options of a SYN, in one word so that it can be returned in a register.
class Offer {
 public:
  constexpr explicit Offer(uint64_t bits = 0) : bits_(bits) {}

  constexpr void set_mss(uint16_t mss) { bits_ = (bits_ & ~uint64_t{0xffff}) | mss; }
  constexpr void set_window_scale(uint8_t scale) {
    bits_ = (bits_ & ~uint64_t{0xff0000}) | uint64_t{scale ^ 0xffU} << 16;
  }
  constexpr void set_sack() { bits_ |= kSack; }
  constexpr void set_timestamp(uint32_t value) {
    bits_ = uint64_t{value} << 32 | static_cast<uint32_t>(bits_) | kTimestamp;
  }

  [[nodiscard]] constexpr uint64_t bits() const { return bits_; }
  [[nodiscard]] constexpr bool has_mss() const { return (bits_ & 0xffff) != 0; }
  [[nodiscard]] constexpr bool has_timestamp() const { return (bits_ & kTimestamp) != 0; }
  [[nodiscard]] constexpr uint32_t timestamp() const { return bits_ >> 32; }
  [[nodiscard]] constexpr CookieOptions options() const {
    return {.mss = static_cast<uint16_t>(bits_),
            .window_scale = static_cast<uint8_t>(~bits_ >> 16),
            .sack = (bits_ & kSack) != 0};
  }

 private:
  static constexpr uint64_t kSack = 1U << 24;
  static constexpr uint64_t kTimestamp = 1U << 25;

  uint64_t bits_;
};

/// As in Linux, a malformed option ends the list and keeps what came before it.
inline Offer read_offer(const Frame& frame, uint64_t offset, uint64_t end) {
  using namespace packet;
  constexpr int kMaxOptions = 16;
  Offer offer;
#pragma nounroll
  for (int i = 0; i < kMaxOptions && offset + 2 <= end; ++i) {
    const auto* head = frame.at<const uint8_t[2]>(header_offset(offset));
    if (head == nullptr || (*head)[0] == kOptionEnd) break;
    const uint8_t kind = (*head)[0];
    const uint64_t size = kind == kOptionNop ? 1 : (*head)[1];
    const uint64_t value = header_offset(offset) + 2;
    offset += size;
    if (kind == kOptionNop) continue;
    if (size < 2 || offset > end) break;
    if (kind == kOptionMss && size == 4) {
      if (const auto* mss = frame.at<const Be16>(value)) offer.set_mss(*mss);
    } else if (kind == kOptionWindowScale && size == 3) {
      if (const auto* scale = frame.at<const uint8_t>(value)) offer.set_window_scale(*scale);
    } else if (kind == kOptionTimestamps && size == 10) {
      if (const auto* time = frame.at<const Be32>(value)) offer.set_timestamp(*time);
    } else if (kind == kOptionSackPermitted && size == 2) {
      offer.set_sack();
    }
  }
  return offer;
}

/// Reads the options of Linux and of Windows without a loop. For any other layout it returns false.
inline bool read_usual_offer(const Frame& frame, uint64_t offset, uint32_t option_bytes, Offer& offer) {
  using namespace packet;
  constexpr uint32_t kMssHead = kOptionMss << 8 | 4;
  constexpr uint32_t kScaleHead = kOptionNop << 16 | kOptionWindowScale << 8 | 3;
  const auto* words = frame.at<const Be32[3]>(offset);
  if (words == nullptr || (*words)[0] >> 16 != kMssHead) return false;
  uint32_t scale = (*words)[1];
  if (option_bytes == 20 && (*words)[1] == (kSackOption << 16 | kTimestampsHead)) {
    const auto* last = frame.at<const Be32>(offset + 16);
    if (last == nullptr) return false;
    offer.set_timestamp((*words)[2]);
    scale = *last;
  } else if (option_bytes != 12 || (*words)[2] != (kTwoNops << 16 | kSackOption)) {
    return false;
  }
  offer.set_mss((*words)[0]);
  offer.set_window_scale(scale);
  offer.set_sack();
  return scale >> 8 == kScaleHead;
}

/// Writes an answer word by word, and sums it on the way.
template <class AnyAddress>
class Answer {
 public:
  Answer(const Frame& frame, const Inspection<AnyAddress>& seen)
      : frame_(frame), seen_(seen), end_(header_offset(seen.ip_offset) + sizeof(Headers)) {}

  /// Each returns the length of the answer's frame, or zero if it does not fit.
  uint32_t accept(Cookie cookie, Offer offer, uint32_t max_packet_bytes) {
    using namespace packet;
    const CookieOptions agreed = cookie.options();
    if (offer.has_mss()) add_option(kOptionMss << 24 | 4 << 16 | (max_packet_bytes - sizeof(Headers)));
    if (offer.has_timestamp()) {
      add_option((agreed.sack ? kSackOption : kTwoNops) << 16 | kTimestampsHead);
      add_option(cookie.timestamp());
      add_option(offer.timestamp());
    } else if (agreed.sack) {
      add_option(kTwoNops << 16 | kSackOption);
    }
    if (agreed.window_scale != kNoWindowScale) {
      add_option(kOptionNop << 24 | kOptionWindowScale << 16 | 3 << 8 | kServerWindowScale);
    }
    return finish(kSyn | kAck, cookie.value(), kServerWindow);
  }

  uint32_t refuse() { return finish(packet::kRst | packet::kAck, 0, 0); }

 private:
  static constexpr uint32_t kTtl = 64;

  struct Headers {
    packet::Be32 ip[kIsIpv6<AnyAddress> ? 10 : 5];
    packet::Be32 tcp[5];
  };
  struct SEAWALL_ON_THE_WIRE Macs {
    uint32_t words[3];
  };

  void add_option(uint32_t word) {
    if (auto* field = frame_.at<packet::Be32>(end_)) *field = word;
    end_ += sizeof(word);
    sum_.add(word);
  }

  static void put(packet::Be32& field, uint32_t word, packet::Checksum& sum) {
    field = word;
    sum.add(word);
  }

  static void write_ip(packet::Be32 (&words)[5], const packet::Ipv4Flow& flow, uint32_t tcp_bytes) {
    packet::Checksum sum;
    put(words[0], 0x45U << 24 | (sizeof(words) + tcp_bytes), sum);
    put(words[1], packet::kDontFragment, sum);
    put(words[3], flow.service, sum);
    put(words[4], flow.client, sum);
    constexpr uint32_t kTtlAndProtocol = kTtl << 24 | packet::kTcp << 16;
    words[2] = kTtlAndProtocol | sum.add(kTtlAndProtocol).finish();
  }

  static void write_ip(packet::Be32 (&words)[10], const packet::Flow& flow, uint32_t tcp_bytes) {
    words[0] = 6U << 28;
    words[1] = tcp_bytes << 16 | packet::kTcp << 8 | kTtl;
    reinterpret_cast<packet::Be128&>(words[2]) = flow.service;
    reinterpret_cast<packet::Be128&>(words[6]) = flow.client;
  }

  uint32_t finish(uint32_t flags, uint32_t sequence, uint32_t window) {
    using namespace packet;
    const uint64_t ip_offset = header_offset(seen_.ip_offset);
    auto* macs = frame_.at<Macs>(0);
    auto* headers = frame_.at<Headers>(ip_offset);
    if (macs == nullptr || headers == nullptr) return 0;
    static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__);
    const Macs came = *macs;
    macs->words[0] = came.words[1] >> 16 | came.words[2] << 16;
    macs->words[1] = came.words[2] >> 16 | came.words[0] << 16;
    macs->words[2] = came.words[0] >> 16 | came.words[1] << 16;

    const BasicFlow<AnyAddress>& flow = seen_.flow;
    const uint32_t tcp_bytes = end_ - ip_offset - sizeof(Headers::ip);
    write_ip(headers->ip, flow, tcp_bytes);
    put(headers->tcp[0], uint32_t{flow.service_port} << 16 | flow.client_port, sum_);
    put(headers->tcp[1], sequence, sum_);
    put(headers->tcp[2], seen_.sequence + 1, sum_);
    put(headers->tcp[3], tcp_bytes / 4 << 28 | flags << 16 | window, sum_);
    headers->tcp[4] = uint32_t{sum_.add_pseudo_header(flow.service, flow.client, kTcp, tcp_bytes).finish()}
                      << 16;
    return end_;
  }

  const Frame& frame_;
  const Inspection<AnyAddress>& seen_;
  uint64_t end_;
  packet::Checksum sum_;
};

/// `Memory` has read_offer(frame, offset, end), for the same reason as its consult calls.
template <class Memory, class AnyAddress>
Offer offer_of(const Memory& memory, const Frame& frame, const Inspection<AnyAddress>& seen) {
  const uint64_t start = header_offset(seen.transport_offset) + sizeof(packet::TcpHeader);
  if (Offer offer; read_usual_offer(frame, start, seen.option_bytes, offer)) return offer;
  return seen.option_bytes == 0 ? Offer() : memory.read_offer(frame, start, start + seen.option_bytes);
}

/// Returns the length of the answer's frame, or zero if there is none.
template <class Memory, class AnyAddress>
uint32_t answer_syn(const Memory& memory, const Frame& frame, const Inspection<AnyAddress>& seen,
                    Verdict verdict, GatewaySlot gateway) {
  if (verdict == Verdict::syn_refused) return Answer(frame, seen).refuse();
  const State& state = memory.state();
  const Offer offer = offer_of(memory, frame, seen);
  const CookieKeys& keys = state.gateways[opaque(gateway) % kGatewaySlots];
  const uint32_t key_index = load(keys.signing) & 1;
  const Cookie cookie =
      Cookie::draft(gateway, key_index, offer.options()).sign(keys.keys[key_index], seen.flow, seen.sequence);
  return Answer(frame, seen).accept(cookie, offer, state.policy.max_packet_bytes);
}

}  // namespace seawall::filter
