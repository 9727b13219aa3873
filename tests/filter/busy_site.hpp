// The native filter under a flood, on virtual time, with real clients among the frames. Nothing is sent.
//
// The clock stands still for 4 ms at a time, as XDP's does, and every core takes a part of the flood.
#pragma once

#include <sched.h>

#include <barrier>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/error.hpp"
#include "base/random.hpp"
#include "filter/native_filter.hpp"
#include "tests/filter/example_site.hpp"

namespace seawall::filter {

/// An address that a client could have.
inline uint32_t draw_client(Random& random) {
  while (true) {
    const auto address = static_cast<uint32_t>(random());
    const uint32_t first = address >> 24;
    if (first != 0 && first != 127 && first != 203 && first < 224) return address;
  }
}

class BusySite {
 public:
  using DrawAddress = std::function<uint32_t(Random&)>;
  using Tally = std::array<uint64_t, kVerdictCount>;

  struct Flood {
    double packets_per_s = 0;
    DrawAddress source = draw_client;
    /// Each copy gets a source, a sequence number and the MAC bits of its acknowledgement.
    packet::TcpPacket model = example::syn();
    bool keeps_its_port = false;
  };
  /// They repeat a SYN after 1 s and 3 s, and complete a handshake with an ACK and a hello of two segments.
  struct Clients {
    double connections_per_s = 0;
    DrawAddress address = draw_client;
  };
  struct Outcome {
    Tally flood{};
    /// SYN-ACKs to the flood, by /24, for one in 64 of those.
    std::map<uint32_t, uint64_t> reflected;
    uint64_t clients = 0;
    std::array<uint64_t, 3> answered_by_try{};
    uint64_t segments = 0;
    uint64_t segments_lost = 0;

    [[nodiscard]] uint64_t flood_with(Verdict verdict) const { return flood[static_cast<size_t>(verdict)]; }
    [[nodiscard]] double percent_answered(size_t tries) const {
      return 100 * std::accumulate(answered_by_try.begin(), answered_by_try.begin() + tries, 0.0) / clients;
    }
    [[nodiscard]] double percent_segments_lost() const { return 100.0 * segments_lost / segments; }
  };

  explicit BusySite(const TableSizes& sizes, size_t machines = 1) : filter_(sizes) {
    const config::MeshConfig mesh = example::mesh();
    tables().configure(mesh, mesh.sites[0].machines[0], example::kMaxPacketBytes);
    tables().share_limits(machines);
    example::open(tables());
    tables().alive_until(Instant::max());
  }

  Tables& tables() { return filter_.tables(); }

  /// Clients arrive during `arrivals`, and the flood goes on until the last has had `tries`.
  Outcome run(const Flood& flood, const Clients& clients, Duration arrivals, size_t tries = 1) {
    outcome_ = {};
    events_.clear();
    tries_ = tries;
    const auto count = static_cast<int64_t>(clients.connections_per_s * to_seconds(arrivals));
    for (int64_t i = 0; i < count; ++i, ++outcome_.clients) {
      const packet::Flow flow = {clients.address(random_), example::kService, ++last_port_, 443};
      events_.emplace(now_ + arrivals * i / count, Client{flow});
    }
    const Instant end = now_ + arrivals + 1s * ((1 << (tries - 1)) - 1) + kRoundTrip + 2 * kDaemonsDelay;
    cpu_set_t allowed;
    check_errno(::sched_getaffinity(0, sizeof(allowed), &allowed), "count the cores");
    const int cores = CPU_COUNT(&allowed);
    std::barrier tick(cores, [this]() noexcept { now_ += kTick; });
    std::vector<std::jthread> threads;
    threads.reserve(cores);
    for (int core = 0; core < cores; ++core) {
      threads.emplace_back([&, core, seed = random_()] {
        Flooder flooder(*this, flood, seed);
        const auto packets = static_cast<int64_t>(flood.packets_per_s * to_seconds(kTick)) / cores;
        for (; now_ < end; tick.arrive_and_wait()) {
          for (int step = 1; step <= kSteps; ++step) {
            flooder.send(packets * step / kSteps - packets * (step - 1) / kSteps);
            if (core == 0) serve_clients(now_ + Duration(kTick) * step / kSteps);
          }
        }
        const std::scoped_lock lock(mutex_);
        flooder.add_to(outcome_);
      });
    }
    threads.clear();
    return outcome_;
  }

 private:
  static constexpr Duration kTick = 4ms;
  static constexpr int kSteps = 64;
  static constexpr Duration kRoundTrip = 80ms;
  /// From a cookie's arrival to its flow's entry, at a daemon on the edge of strain.
  static constexpr Duration kDaemonsDelay = 10ms;

  struct Client {
    enum class Next : uint8_t { syn, first_flight, rest_of_hello };
    packet::Flow flow;
    size_t tries = 0;
    Next next = Next::syn;
  };

  class Flooder {
   public:
    Flooder(BusySite& site, const Flood& flood, uint64_t seed)
        : site_(site), flood_(flood), random_(seed), model_(example::framed(flood.model)), frame_(model_) {}

    void send(int64_t packets) {
      auto& ip = *reinterpret_cast<packet::Ipv4Header*>(&frame_[sizeof(packet::EthernetHeader)]);
      auto& tcp = *reinterpret_cast<packet::TcpHeader*>(&ip + 1);
      while (packets-- > 0) {
        std::ranges::copy(model_, frame_.begin());
        const uint32_t source = flood_.source(random_);
        const uint64_t bits = random_();
        ip.source = source;
        tcp.sequence = bits;
        tcp.acknowledgement = flood_.model.acknowledgement ^ bits >> (64 - Cookie::kMacBits);
        if (!flood_.keeps_its_port) tcp.source_port = random_();
        const Verdict verdict = site_.filter_.run(frame_, site_.now_).verdict;
        ++verdicts_[static_cast<size_t>(verdict)];
        if (is_answered(verdict) && source >> 8 << 26 == 0) ++reflected_[source >> 8];
      }
    }

    void add_to(Outcome& outcome) const {
      for (size_t i = 0; i < kVerdictCount; ++i) outcome.flood[i] += verdicts_[i];
      for (const auto& [network, answers] : reflected_) outcome.reflected[network] += answers;
    }

   private:
    BusySite& site_;
    const Flood& flood_;
    Random random_;
    Bytes model_;
    Bytes frame_;
    Tally verdicts_{};
    std::unordered_map<uint32_t, uint64_t> reflected_;
  };

  bool passes(const packet::TcpPacket& tcp) {
    Bytes frame = example::framed(tcp);
    return !is_dropped(filter_.run(frame, now_).verdict);
  }

  void send_segment(const packet::Flow& flow, uint32_t offset) {
    packet::TcpPacket tcp = example::final_ack(flow);
    tcp.sequence += offset;
    ++outcome_.segments;
    outcome_.segments_lost += passes(tcp) ? 0 : 1;
  }

  void serve_clients(Instant until) {
    using Next = Client::Next;
    while (!events_.empty() && events_.begin()->first < until) {
      const auto [due, client] = *events_.begin();
      events_.erase(events_.begin());
      if (client.next == Next::rest_of_hello) {
        send_segment(client.flow, 1340);
      } else if (client.next == Next::first_flight) {
        send_segment(client.flow, 0);
        send_segment(client.flow, 0);
        events_.emplace(due + kDaemonsDelay, Client{client.flow, 0, Next::rest_of_hello});
      } else if (passes(example::syn(client.flow))) {
        ++outcome_.answered_by_try.at(client.tries);
        events_.emplace(due + kRoundTrip, Client{client.flow, 0, Next::first_flight});
      } else if (client.tries + 1 < tries_) {
        events_.emplace(due + 1s * (1 << client.tries), Client{client.flow, client.tries + 1});
      }
    }
  }

  NativeFilter filter_;
  Random random_{1, "busy site"};
  Instant now_ = Instant(1h);
  uint16_t last_port_ = 0;
  size_t tries_ = 1;
  std::multimap<Instant, Client> events_;
  std::mutex mutex_;
  Outcome outcome_;
};

}  // namespace seawall::filter
