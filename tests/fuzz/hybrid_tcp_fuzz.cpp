// A connection that passes to the kernel and back while a stranger sends it anything. Both streams must stay
// whole, and every byte that was acknowledged must be there to read.
#include "flows/segments.hpp"
#include "flows/sequence.hpp"
#include "flows/tcp/hybrid_tcp.hpp"
#include "tests/flows/fuzzed_tcp.hpp"
#include "tests/flows/server_socket.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint8_t kUrgent = 0x20;

/// It lives on from one input to the next, because a network namespace takes long to make.
class World {
 public:
  void run(FuzzedDataProvider& input) {
    if (input.ConsumeBool()) hog_ = open({.mss = kSafeMss}, TcpKind::kernel);
    server_ = open(any_state(input), TcpKind::hybrid);
    while (input.remaining_bytes() > 0 && !is_over_) {
      (this->*input.PickValueInArray(
                  {&World::receive, &World::read, &World::write, &World::wait, &World::meddle}))(input);
      tcp_.pump(now_);
      require(!is_after(sent_, written_));
    }
    read(input);
    server_.abort();
    free_the_socket();
  }

 private:
  ServerSocket open(TcpState state, TcpKind kind) {
    ++flow_.client.low;
    state.flow = flow_;
    written_ = sent_ = client_has_ = state.acknowledged;
    read_ = received_ = state.received;
    timestamp_ = state.timestamp.value_or(0);
    is_over_ = false;
    return {tcp_.open(state, now_), now_, kind};
  }

  void free_the_socket() {
    if (hog_) hog_->abort();
    hog_.reset();
  }

  void check_output(const packet::TcpPacket& segment) {
    if (segment.outbound_flow() != flow_ || (segment.flags & packet::kRst) != 0) return;
    advance(received_, segment.acknowledgement);
    advance(sent_, end_of(segment));
    if (segment.options.timestamps) timestamp_ = segment.options.timestamps->value;
    // A socket may begin with a filler in the place of a byte that the client has acknowledged.
    const size_t filler = !segment.payload.empty() && is_after(client_has_, segment.sequence) ? 1 : 0;
    require(is_stream_at(segment.sequence + filler, segment.payload.subspan(filler)));
  }

  void receive(FuzzedDataProvider& input) {
    packet::TcpPacket segment = any_segment(input, flow_, received_, sent_, timestamp_);
    segment.flags &= ~kUrgent;  // Linux takes that byte out of the stream
    const Bytes payload = stream_at(segment.sequence, input.ConsumeIntegralInRange(0, 1328));
    segment.payload = payload;
    if (is_between(segment.acknowledgement, client_has_, sent_)) client_has_ = segment.acknowledgement;
    tcp_.receive(segment, packet::build_tcp(segment), now_);
  }

  void read(FuzzedDataProvider&) {
    std::array<char, 4096> buffer;
    ssize_t size = 0;
    for (; (size = server_.read(buffer)) > 0; read_ += size)
      require(is_stream_at(read_, as_bytes(std::string_view(buffer.data(), size))));
    is_over_ |= size == 0 || errno != EAGAIN;
    require(is_over_ || !is_after(received_, read_));
  }

  void write(FuzzedDataProvider& input) {
    const Bytes bytes =
        stream_at(written_, input.ConsumeIntegralInRange(1, input.PickValueInArray({200, 20'000})));
    written_ += std::max<ssize_t>(server_.write(as_text(bytes)), 0);
  }

  void wait(FuzzedDataProvider& input) {
    now_ += input.PickValueInArray<Duration>({25ms, 3s, 1min});
    tcp_.tick(now_);
  }

  void meddle(FuzzedDataProvider& input) {
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        return free_the_socket();
      case 1:
        return server_.connection().hand_over(now_);
      case 2:
        return tcp_.nudge(flow_, client_has_);
      default:
        const Bytes quoted = segment_to_client(flow_, packet::kAck, any_near(input, client_has_), 0);
        const Bytes error = packet::build_icmp({.source = flow_.client, .destination = flow_.service},
                                               packet::kIcmpUnreachable, packet::kIcmpTooBigCode,
                                               input.ConsumeIntegralInRange(0, 1500), quoted);
        tcp_.receive_too_big(flow_, error, now_);
    }
  }

  Instant now_ = Instant(1h);
  HybridTcp tcp_{1, [this](const packet::TcpPacket& segment, ByteView, Instant) { check_output(segment); }};
  packet::Flow flow_ = {
      .client = 0x64400000, .service = 0xcb007101, .client_port = 1024, .service_port = 443};
  std::optional<ServerSocket> hog_;  // it has the only socket
  ServerSocket server_;
  std::uint32_t written_ = 0;
  std::uint32_t sent_ = 0;
  std::uint32_t client_has_ = 0;
  std::uint32_t received_ = 0;  // as acknowledged to the client
  std::uint32_t read_ = 0;
  std::uint32_t timestamp_ = 0;
  bool is_over_ = false;
};

}  // namespace
}  // namespace seawall::flows

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  static seawall::flows::World world;
  FuzzedDataProvider input(data, size);
  world.run(input);
  return 0;
}
