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

Flood make_flood(Random& random, Mix mix, const std::function<packet::Flow()>& draw_flow,
                 const std::function<bool(const packet::Flow&)>& is_blocked) {
  Flood flood;
  for (uint32_t i = 0; i < kFrames; ++i) {
    const packet::Flow flow = draw_flow();
    const double draw = random.uniform();
    const bool is_syn = draw < mix.syn;
    packet::TcpPacket tcp =
        is_syn ? example::syn(flow, random.chance(0.7) ? example::kLinuxOptions : example::kWindowsOptions)
               : example::segment(flow);
    tcp.sequence = random();
    tcp.acknowledgement = is_syn ? 0 : random();
    flood.frames.push_back(slot_of(example::framed(
        draw < mix.syn + mix.ack ? build_tcp(tcp) : build_udp(tcp.ip, 53, tcp.source_port, Bytes(32)))));
    flood.is_answered.push_back(is_syn && !is_blocked(flow));
    flood.answers += flood.is_answered.back() ? 1 : 0;
  }
  return flood;
}

Flood Workload::flood(Mix mix, bool with_rules) {
  const auto draw_flow = [this]() -> packet::Flow {
    return {draw_source(random_), example::kService, static_cast<uint16_t>(random_()), 443};
  };
  return make_flood(random_, mix, draw_flow,
                    [&](const packet::Flow& flow) { return with_rules && is_blocked(flow.client.v4()); });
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
  for (const Endpoint& endpoint : mesh.endpoints()) tables.set_doors(endpoint, doors, 0);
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
    const IpAddress source =
        ip_address_of(is_ipv6_ ? packet::Address(uint64_t{0x2a0} << 52 | random_() >> 12, random_())
                               : draw_source(random_) - 1);
    version_.push_back({{{Prefix(source, source.bit_count())}}});
  }
  return version_;
}

std::jthread keep_changing(std::function<void(std::span<const rules::Change>)> apply, bool is_ipv6) {
  return std::jthread([apply = std::move(apply), is_ipv6](const std::stop_token& stop) {
    Churn churn(is_ipv6);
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
