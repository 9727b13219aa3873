#include "bench/filter/workload.hpp"

#include <algorithm>

#include "tests/filter/example_site.hpp"

namespace seawall::bench {
namespace {

namespace example = filter::example;

int draw_length(Random& random) {
  const double draw = random.uniform();
  if (draw < 0.001) return 16;
  if (draw < 0.04) return 17 + static_cast<int>(random.below(7));
  if (draw < 0.54) return 24;
  return draw < 0.6 ? 25 + static_cast<int>(random.below(7)) : 32;
}

}  // namespace

uint32_t draw_source(Random& random) {
  while (true) {
    const auto address = static_cast<uint32_t>(random()) | 1;
    const uint32_t first = address >> 24;
    if (first != 0 && first != 127 && first != 203 && first >> 4 != 14 && first != 255) return address;
  }
}

Slot slot_of(const Bytes& frame) {
  Slot slot = {.size = std::max<size_t>(frame.size(), 60)};
  std::ranges::copy(frame, slot.bytes);
  return slot;
}

Workload::Workload(uint64_t seed) : random_(seed) {
  while (rules_.size() < kRules) {
    const Prefix source(IpAddress::from_v4(draw_source(random_)), draw_length(random_));
    if (blocked_.insert(source).second) rules_.push_back({{{source}}});
  }
  for (uint32_t i = 0; i < kFlows; ++i) {
    flows_.push_back({draw_source(random_) - 1, example::kService, static_cast<uint16_t>(random_()), 443});
  }
}

bool Workload::is_blocked(uint32_t source) const {
  for (int length = 16; length <= 32; ++length) {
    if (blocked_.contains(Prefix(IpAddress::from_v4(source), length))) return true;
  }
  return false;
}

Flood Workload::flood(Mix mix, bool with_rules) {
  Flood flood;
  for (uint32_t i = 0; i < kFrames; ++i) {
    const packet::Flow flow = {draw_source(random_), example::kService, static_cast<uint16_t>(random_()),
                               443};
    const double draw = random_.uniform();
    const bool is_syn = draw < mix.syn;
    packet::TcpPacket tcp =
        is_syn ? example::syn(flow, random_.chance(0.7) ? example::kLinuxOptions : example::kWindowsOptions)
               : example::segment(flow);
    tcp.sequence = random_();
    tcp.acknowledgement = is_syn ? 0 : random_();
    flood.frames.push_back(slot_of(example::framed(
        draw < mix.syn + mix.ack ? build_tcp(tcp) : build_udp(tcp.ip, 53, tcp.source_port, Bytes(32)))));
    flood.is_answered.push_back(is_syn && !(with_rules && is_blocked(flow.client.v4())));
    flood.answers += flood.is_answered.back() ? 1 : 0;
  }
  return flood;
}

void Workload::open(filter::Tables& tables) {
  config::MeshConfig mesh = example::mesh();
  // The limit is charged, but one machine's worth of cores must not reach it.
  mesh.filter.syns_per_network_per_s = 100'000;
  tables.configure(mesh, mesh.sites[0].machines[0], example::kMaxPacketBytes);
  std::vector<filter::Door> doors;
  for (filter::GatewaySlot gateway = 0; gateway < 6; ++gateway) {
    tables.set_keys(gateway, example::kKeys);
    doors.push_back({gateway, 1});
  }
  tables.set_doors(example::service(), doors, 0);
  tables.alive_until(Instant::max());
  tables.serve_until(Instant::max());
}

void Workload::fill(filter::Tables& tables) const {
  open(tables);
  commit(tables, rules_);
  for (const packet::Flow& flow : flows_) tables.add_flow(flow);
}

std::span<const rules::Change> Churn::next(size_t changes) {
  std::erase_if(version_, [](const rules::Change& change) { return change.remove; });
  for (rules::Change& change : version_) change.remove = true;
  for (size_t i = 0; i < changes / 2; ++i) {
    version_.push_back({{{Prefix(IpAddress::from_v4(draw_source(random_) - 1), 32)}}});
  }
  return version_;
}

std::jthread keep_changing(std::function<void(std::span<const rules::Change>)> apply) {
  return std::jthread([apply = std::move(apply)](const std::stop_token& stop) {
    Churn churn;
    for (Instant due = Clock::now(); !stop.stop_requested(); std::this_thread::sleep_until(due += 50ms)) {
      apply(churn.next(2500));
    }
  });
}

void commit(filter::Tables& tables, std::span<const rules::Change> changes) {
  tables.rules().stage(changes);
  tables.rules().commit(tables.rules().version().next());
}

}  // namespace seawall::bench
