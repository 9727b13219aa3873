// XDP against AF_XDP, by processor time a packet. One thread writes a flood into a TAP device in a namespace
// of its own, runs the filter and reads the answers, so its own time holds all the work of the kernel too.
#include "base/network_namespace.hpp"
#include "bench/filter/parts.hpp"
#include "bench/filter/rivals.hpp"
#include "experiments/af_xdp/socket_filter.hpp"
#include "filter/kernel/xdp_filter.hpp"

namespace seawall::bench {
namespace {

constexpr uint32_t kFramesSent = 1U << 19;

class Wire {
 public:
  Wire() {
    host.set("ipv6/conf/up0/disable_ipv6", "1");
    host.configure({"link set up0 up"});
  }

  /// Returns nanoseconds a frame. `after_batch` is the filter's turn, if it needs one.
  double send(const Flood& flood, uint64_t answers, const std::function<void()>& after_batch) const {
    const double before = thread_cpu_seconds();
    uint64_t read = 0;
    for (uint32_t i = 0; i < kFramesSent; ++i) {
      check_errno(::write(device_.get(), flood.frames[i].bytes, flood.frames[i].size), "send a frame");
      if ((i + 1) % filter::BatchFilter::kBatch != 0) continue;
      after_batch();
      for (Slot answer; ::read(device_.get(), answer.bytes, Slot::kRoom) > 0;) ++read;
    }
    expect_count("answers on the wire", read, answers);
    return (thread_cpu_seconds() - before) * 1e9 / kFramesSent;
  }

  double send_to_program(const Flood& flood, uint64_t answers, int program) const {
    const filter::Interface interface("up0");
    const filter::XdpMode mode = interface.attach(program);
    const double cost = send(flood, answers, [] {});
    interface.detach(program, mode);
    return cost;
  }

  NetworkNamespace host = NetworkNamespace::create();

 private:
  UniqueFd device_ = host.add_device("up0", Framing::ethernet);
};

}  // namespace

void measure_transports(Workload& workload, Figures& figures) {
  filter::XdpFilter in_kernel(kFullSize);
  filter::NativeFilter native(kFullSize);
  workload.fill(in_kernel.tables());
  workload.fill(native.tables());
  const Rivals rivals(1);
  const Flood flood = workload.flood(kMissionMix);
  const uint64_t answers =
      std::count(flood.is_answered.begin(), flood.is_answered.begin() + kFramesSent, true);

  const Wire wire;
  wire.host.visit([&] {
    const auto on_socket = [&] {
      filter::SocketFilter filter(native.tables().memory(), "up0");
      return wire.send(flood, answers, [&] { filter.turn(Clock::now()); });
    };
    const auto costs =
        compare({{"XDP", [&] { return wire.send_to_program(flood, answers, in_kernel.program()); }},
                 {"AF_XDP", on_socket},
                 {"sending alone", [&] { return wire.send_to_program(flood, 0, rivals.program("empty")); }}},
                "ns");
    figures.at_least("processor time a packet on AF_XDP, times that in XDP",
                     (costs[1] - costs[2]) / (costs[0] - costs[2]), 1);
  });
}

}  // namespace seawall::bench
