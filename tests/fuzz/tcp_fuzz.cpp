// The fast path, given segments with any flags and numbers between its owner's writes and timers. Each byte
// of either stream follows from its sequence number, so one that is lost, repeated or misplaced shows.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "flows/sequence.hpp"
#include "flows/tcp/fast_path.hpp"

namespace seawall::flows {
namespace {

void require(bool condition) {
  if (!condition) std::abort();
}

Bytes stream_at(std::uint32_t sequence, size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = (sequence++ * 2654435761U) >> 24;
  return bytes;
}

TcpState any_state(FuzzedDataProvider& input) {
  TcpState state{.acknowledged = input.ConsumeIntegral<std::uint32_t>(),
                 .received = input.ConsumeIntegral<std::uint32_t>(),
                 .client_window = input.ConsumeIntegral<std::uint16_t>(),
                 .mss = input.ConsumeIntegralInRange<std::uint16_t>(88, 1340),
                 .client_scale = input.ConsumeIntegralInRange<std::uint8_t>(0, 14),
                 .our_scale = input.ConsumeIntegralInRange<std::uint8_t>(0, 14)};
  if (input.ConsumeBool()) state.timestamp = input.ConsumeIntegral<std::uint32_t>() & ~1U;
  return state;
}

class Conversation {
 public:
  Conversation(FuzzedDataProvider& input, const TcpState& state)
      : input_(input),
        tcp_(state, now_),
        mss_(state.mss),
        written_(state.acknowledged),
        read_(state.received) {}

  void run() {
    while (input_.remaining_bytes() > 0 && !tcp_.is_reset()) {
      (this->*input_.PickValueInArray({&Conversation::receive, &Conversation::write, &Conversation::wait}))();
      const TcpState state = tcp_.state(now_);
      require(state.received == read_ && written_ - state.acknowledged == tcp_.unacknowledged().size());
    }
  }

  /// Takes each segment for the client.
  void operator()(const packet::TcpPacket& segment) const {
    require(!is_after(end_of(segment), written_));
    require(segment.payload.size() + (segment.options.timestamps ? kTimestampBytes : 0) <= mss_);
    require(std::ranges::equal(segment.payload, stream_at(segment.sequence, segment.payload.size())));
  }

 private:
  std::uint32_t near(std::uint32_t number) {
    const std::uint32_t spread = input_.PickValueInArray({0U, 2U, 1U << 14, (1U << 31) - 1});
    return number - spread + input_.ConsumeIntegralInRange(0U, 2 * spread);
  }

  void receive() {
    packet::TcpPacket segment{
        .sequence = near(read_),
        .acknowledgement = near(written_),
        .flags = input_.ConsumeBool() ? input_.ConsumeIntegral<std::uint8_t>() : packet::kAck,
        .window = input_.ConsumeIntegral<std::uint16_t>()};
    if (input_.ConsumeBool())
      segment.options.timestamps = {near(0), near(tcp_.state(now_).timestamp.value_or(0))};
    const Bytes payload = stream_at(segment.sequence, input_.ConsumeIntegralInRange(0, 1340));
    segment.payload = payload;
    // A shard with no socket to spare goes on like this.
    if (tcp_.needs_kernel(segment)) tcp_.note_acknowledgement(segment, now_);
    const ByteView fresh = tcp_.receive(segment, now_, *this);
    require(std::ranges::equal(fresh, stream_at(read_, fresh.size())));
    require(!tcp_.is_reset() || ((segment.flags & packet::kRst) != 0 && segment.sequence == read_));
    read_ += fresh.size();
  }

  void write() {
    const Bytes bytes = stream_at(written_, input_.ConsumeIntegralInRange<size_t>(0, tcp_.room()));
    written_ += bytes.size();
    tcp_.send(bytes, now_, *this);
  }

  void wait() {
    if (input_.ConsumeBool()) tcp_.nudge();
    now_ += input_.ConsumeIntegral<std::uint16_t>() * input_.PickValueInArray<Duration>({10us, 1ms, 1min});
    tcp_.retransmit_if_due(now_, *this);
    tcp_.acknowledge(now_, *this);
  }

  FuzzedDataProvider& input_;
  Instant now_ = Instant(1h);
  FastPath tcp_;
  size_t mss_;
  std::uint32_t written_;
  std::uint32_t read_;
};

}  // namespace
}  // namespace seawall::flows

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  seawall::flows::Conversation(input, seawall::flows::any_state(input)).run();
  return 0;
}
