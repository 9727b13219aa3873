// Handshakes whose cookies a flood has guessed, all at one site and one gateway, beside a real client.
#pragma once

#include "proxy/request/arrival.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {

class Forgers : public Rig {
 public:
  /// 900 million guesses a second at 21 bits.
  static constexpr int kPerSecond = 430;

  struct Cost {
    int real_calls = 0;
    int real_calls_served = 0;
    size_t most_site_entries = 0;
    size_t most_silent = 0;
    size_t most_open = 0;
    double packets_each = 0;
  };

  /// With `bears_data`, the gateway adopts each, and holds it as long as its proxy waits for a first request.
  Cost forge(int seconds, bool bears_data) {
    constexpr int kStepsInASecond = 10;
    delivers = [this](ByteView ip) { return stop_if_forged(ip); };
    Gateway& gateway = *gateways[0];
    ConnectionTable& table = gateway.logic.connections();
    Cost cost;
    for (int step = 0; step < seconds * kStepsInASecond; ++step) {
      for (int i = 0; i < kPerSecond / kStepsInASecond; ++i) inject(0, next_forgery(bears_data));
      advance(100ms);
      for (; !gateway.accepted.empty(); gateway.accepted.pop_front())
        held_.emplace_back(now + proxy::kClientPatience, std::move(gateway.accepted.front()));
      for (; !held_.empty() && held_.front().first <= now; held_.pop_front()) close(held_.front().second);
      if (step % (5 * kStepsInASecond) == 0) {
        Call real = call();
        ++cost.real_calls;
        cost.real_calls_served += converses(real) ? 1 : 0;
        close(real.server);
      }
      cost.most_site_entries = std::max(cost.most_site_entries, sites[0]->edge.flows.size());
      cost.most_silent = std::max(cost.most_silent, table.silent_count());
      cost.most_open = std::max(cost.most_open, table.open_count());
      to_clients.clear();
    }
    cost.packets_each = static_cast<double>(packets_) / forged_;
    return cost;
  }

 private:
  static constexpr std::uint32_t kFirstSource = 0x64400000;

  /// Nothing that is meant for a forged address is written anywhere.
  bool stop_if_forged(ByteView ip) {
    const bool is_forged =
        reinterpret_cast<const packet::Ipv4Header*>(ip.data())->destination - kFirstSource < forged_;
    packets_ += is_forged ? 1 : 0;
    return !is_forged;
  }

  void close(Accepted& connection) {
    connection.socket.close();
    gateways[0]->logic.connections().release(connection.id, now);
  }

  Bytes next_forgery(bool bears_data) {
    const packet::Flow flow = {kFirstSource + forged_++, config.services[0].endpoint.address.v4(), 40'000,
                               443};
    const PaperEdge& edge = sites[0]->edge;
    const filter::GatewaySlot slot =
        std::ranges::max(edge.doors.value().doors, {}, &filter::Door::weight).gateway;
    const filter::CookieKeys& keys = edge.keys[slot];
    const auto cookie =
        filter::Cookie::draft(slot, keys.signing, {1460, 7, true}).sign(keys.keys[keys.signing], flow, 0);
    return packet::build_tcp({.ip = {flow.client, flow.service},
                              .source_port = flow.client_port,
                              .destination_port = flow.service_port,
                              .sequence = 1,
                              .acknowledgement = cookie.value() + 1,
                              .flags = packet::kAck | packet::kPsh,
                              .window = 1000,
                              .payload = as_bytes(std::string_view(bears_data ? "\x16" : ""))});
  }

  std::deque<std::pair<Instant, Accepted>> held_;
  std::uint32_t forged_ = 0;
  std::uint64_t packets_ = 0;
};

}  // namespace seawall::flows
