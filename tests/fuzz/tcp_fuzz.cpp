// The fast path, given segments with any flags and numbers between its owner's writes and timers.
#include "flows/sequence.hpp"
#include "flows/tcp/fast_path.hpp"
#include "tests/flows/fuzzed_tcp.hpp"

namespace seawall::flows {
namespace {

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
    require(is_stream_at(segment.sequence, segment.payload));
  }

 private:
  void receive() {
    packet::TcpPacket segment =
        any_segment(input_, tcp_.flow(), read_, written_, tcp_.state(now_).timestamp.value_or(0));
    const Bytes payload = stream_at(segment.sequence, input_.ConsumeIntegralInRange(0, 1340));
    segment.payload = payload;
    // A shard with no socket to spare goes on like this.
    if (tcp_.needs_kernel(segment)) tcp_.note_acknowledgement(segment, now_);
    const ByteView fresh = tcp_.receive(segment, now_, *this);
    require(is_stream_at(read_, fresh));
    require(!tcp_.is_reset() ||
            ((segment.flags & packet::kRst) != 0 &&
             is_between(segment.sequence, read_, read_ + (tcp_.client_has_finished() ? 1 : 0))));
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
    if (tcp_.room() == 0) tcp_.probe_window_if_due(now_, *this);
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
