#include "lab/world/neighbours/sflow_agents.hpp"

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::world {
namespace {

using std::uint32_t;
using std::uint64_t;

constexpr std::uint16_t kSflowPort = 6343;
constexpr double kSentNoise = 0.03;
constexpr double kDiscardNoise = 0.1;
constexpr double kDiscardBias = 0.1;

void append_words(Bytes& out, std::initializer_list<uint32_t> words) {
  for (const uint32_t word : words) append_number<uint32_t>(out, word);
}

void append_record(Bytes& out, uint32_t format, const Bytes& record) {
  append_words(out, {format, static_cast<uint32_t>(record.size())});
  out.insert(out.end(), record.begin(), record.end());
}

uint32_t wrapped(double count) {
  return static_cast<uint64_t>(count);
}

}  // namespace

SflowAgents::SflowAgents(const Layout& layout, Send send)
    : layout_(layout),
      send_(std::move(send)),
      random_(layout.scenario.seed, "sflow"),
      agents_(layout.topology.links.size()) {
  for (Agent& agent : agents_) agent.bias = random_.uniform(1 - kDiscardBias, 1 + kDiscardBias);
}

void SflowAgents::poll(Duration uptime, const std::vector<LinkTotals>& totals) {
  const auto noise = [&](double size) { return std::max(0.0, 1 + size * random_.normal()); };
  ++sequence_;
  for (const LinkIndex link : layout_.links_on(layout_.placement.machine)) {
    Agent& agent = agents_[link];
    const Volume passed = totals[link].passed - agent.truth.passed;
    const double dropped = (totals[link].offered - agent.truth.offered - passed).packets;
    agent.truth = totals[link];
    agent.sent += passed * noise(kSentNoise);
    agent.discarded += std::max(dropped, 0.0) * agent.bias * noise(kDiscardNoise);
    for (const CableIndex cable : layout_.cables_of(link)) {
      const packet::Ip ip{.source = Layout::neighbour_address(cable).v4(),
                          .destination = Layout::site_address(cable).v4()};
      if (!agent.held.empty()) send_(cable, packet::build_udp(ip, kSflowPort, kSflowPort, agent.held));
    }
    agent.held = datagram(link, agent, uptime);
  }
}

Bytes SflowAgents::datagram(LinkIndex link, const Agent& agent, Duration uptime) const {
  constexpr uint32_t kPort = 1;
  constexpr uint32_t kEthernet = 6;
  constexpr uint32_t kFullDuplex = 1;
  constexpr uint32_t kUp = 3;
  constexpr uint32_t kGenericInterface = 1;
  constexpr uint32_t kCounterSample = 2;

  Bytes counters;
  append_words(counters, {kPort, kEthernet});
  append_number<uint64_t>(counters, layout_.topology.links[link].capacity_gbps * 1e9 / layout_.flood_scale);
  append_words(counters, {kFullDuplex, kUp});
  append_words(counters, {0, 0, 0, 0, 0, 0, 0, 0});  // The lab does not count what comes in.
  append_number<uint64_t>(counters, agent.sent.bytes);
  append_words(counters, {wrapped(agent.sent.packets), 0, 0, wrapped(agent.discarded), 0, 0});

  Bytes sample;
  append_words(sample, {sequence_, kPort, 1});
  append_record(sample, kGenericInterface, counters);

  const uint32_t agent_address = Layout::neighbour_address(layout_.first_cable(link)).v4();
  Bytes payload;
  append_words(payload, {5, 1, agent_address, 0, sequence_, wrapped(to_milliseconds(uptime)), 1});
  append_record(payload, kCounterSample, sample);
  return payload;
}

}  // namespace seawall::lab::world
