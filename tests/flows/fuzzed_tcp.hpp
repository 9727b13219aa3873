// What the fuzzers of our TCP share. Each byte of either stream follows from its sequence number, so one that
// is lost, repeated or misplaced shows.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "flows/tcp/state.hpp"

namespace seawall::flows {

inline void require(bool condition) {
  if (!condition) std::abort();
}

inline Bytes stream_at(std::uint32_t sequence, size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = (sequence++ * 2654435761U) >> 24;
  return bytes;
}

inline bool is_stream_at(std::uint32_t sequence, ByteView bytes) {
  return std::ranges::equal(bytes, stream_at(sequence, bytes.size()));
}

inline std::uint32_t any_near(FuzzedDataProvider& input, std::uint32_t number) {
  const std::uint32_t spread = input.PickValueInArray({0U, 2U, 1U << 14, (1U << 31) - 1});
  return number - spread + input.ConsumeIntegralInRange(0U, 2 * spread);
}

inline TcpState any_state(FuzzedDataProvider& input) {
  TcpState state{.acknowledged = input.ConsumeIntegral<std::uint32_t>(),
                 .received = input.ConsumeIntegral<std::uint32_t>(),
                 .client_window = input.ConsumeIntegral<std::uint16_t>(),
                 .mss = input.ConsumeIntegralInRange<std::uint16_t>(88, 1340),
                 .client_scale = input.ConsumeIntegralInRange<std::uint8_t>(0, 14),
                 .our_scale = input.ConsumeIntegralInRange<std::uint8_t>(0, 14),
                 .sack = input.ConsumeBool()};
  if (input.ConsumeBool()) state.timestamp = input.ConsumeIntegral<std::uint32_t>() & ~1U;
  return state;
}

/// The headers of a client's segment, with numbers near those that are expected.
inline packet::TcpPacket any_segment(FuzzedDataProvider& input, const packet::Flow& flow,
                                     std::uint32_t sequence, std::uint32_t acknowledgement,
                                     std::uint32_t our_timestamp) {
  packet::TcpPacket segment{
      .ip = {.source = flow.client, .destination = flow.service},
      .source_port = flow.client_port,
      .destination_port = flow.service_port,
      .sequence = any_near(input, sequence),
      .acknowledgement = any_near(input, acknowledgement),
      .flags = input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : packet::kAck,
      .window = input.ConsumeIntegral<std::uint16_t>()};
  if (input.ConsumeBool()) segment.options.timestamps = {any_near(input, 0), any_near(input, our_timestamp)};
  return segment;
}

}  // namespace seawall::flows
