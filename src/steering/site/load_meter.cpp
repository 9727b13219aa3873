#include "steering/site/load_meter.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::steering {
namespace {

constexpr Duration kCountersGoodFor = 25s;  // Routers often send them only every 20 s.
constexpr Duration kCountersPromptFor = 3s;
constexpr double kNearlyFull = 0.9;
constexpr double kFull = 0.95;
constexpr double kSurelyOverloaded = 1.1;
constexpr double kMaxOfferedPerSent = 1000;
constexpr size_t kMaxPorts = 4096;
constexpr double kMaxMismatch = 0.25;
constexpr double kShortestFrameBits = 84 * 8;

}  // namespace

LoadMeter::LoadMeter(const config::Site& site) : site_(site) {
  for (const config::Neighbour& neighbour : site.neighbours) {
    links_.push_back({1e9 * (neighbour.capacity_gbps > 0 ? neighbour.capacity_gbps : site.capacity_gbps)});
  }
}

void LoadMeter::on_neighbour_counters(size_t link, Sent sent, Instant now) {
  Link& meter = links_[link];
  if (meter.ports.size() >= kMaxPorts && !meter.ports.contains(sent.interface_index)) return;
  const auto [entry, is_new] = meter.ports.try_emplace(sent.interface_index);
  Port& port = entry->second;
  const Port before = port;
  port.sent = sent;
  port.at = now;
  port.received_packets = meter.received.packets;

  const auto is_unknown = [](const Sent& some) {
    return std::max(some.packets, some.discards) == UINT32_MAX;
  };
  if (is_new || is_unknown(sent) || is_unknown(before.sent)) return;
  const double packets = sent.packets - before.sent.packets;
  const double discards = sent.discards - before.sent.discards;
  // The router restarted or had its counters cleared, or its reports overtook each other.
  const double most_packets = meter.capacity_bps / kShortestFrameBits * (to_seconds(now - before.at) + 1);
  if (static_cast<std::int32_t>(sent.sequence - before.sent.sequence) < 0 ||
      packets > std::max<double>(INT32_MAX, most_packets)) {
    return;
  }
  const auto received =
      static_cast<double>(port.received_packets - std::min(port.received_packets, before.received_packets));
  if (packets == 0 && discards == 0) {
    // A repeat, or counters that the router has not updated, unless the link really is idle.
    port.received_packets = before.received_packets;
    if (received == 0) port.ratio_at = now;
    return;
  }
  port.offered_per_sent = std::min(kMaxOfferedPerSent, 1 + discards / std::max(1.0, packets));
  port.ratio_at = now;
  port.ratio_from = before.at;
  port.volume = 0.7 * port.volume + received;
  // The port leads to this machine alone, or to a switch before all of them.
  port.mismatch =
      0.7 * port.mismatch + std::min(std::abs(packets - received), std::abs(packets / machines_ - received));
}

// Of several ports, ours is the one that sends what we receive.
const LoadMeter::Port* LoadMeter::port_of(size_t link, Instant now) const {
  const auto& ports = links_[link].ports;
  const Port* best = nullptr;
  double least = kMaxMismatch;
  for (const auto& [index, port] : ports) {
    if (!port.ratio_at || now - *port.ratio_at >= kCountersGoodFor) continue;
    if (ports.size() == 1) return &port;
    if (port.mismatch >= least * port.volume) continue;
    least = port.mismatch / port.volume;
    best = &port;
  }
  return best;
}

bool LoadMeter::hides_losses(const Port& port, size_t link, double fullness) const {
  return fullness > kFull && port.offered_per_sent == 1 &&
         static_cast<double>(port.sent.speed_bps) * machines_ > kSurelyOverloaded * links_[link].capacity_bps;
}

bool LoadMeter::hears(size_t link, Instant now) const {
  return port_of(link, now) != nullptr;
}

std::vector<LinkLoad> LoadMeter::measure(const std::vector<Received>& totals, Instant now) {
  const double seconds = to_seconds(now - std::exchange(measured_at_, now).value_or(now));
  std::vector<LinkLoad> loads(links_.size());
  LinkLoad sum;
  for (size_t link = 0; link < links_.size(); ++link) {
    const Received before = std::exchange(links_[link].received, totals[link]);
    if (seconds <= 0 || totals[link].packets < before.packets) continue;
    const auto rate = [&](std::uint64_t Received::* total) {
      return static_cast<double>(totals[link].*total - before.*total) / seconds;
    };
    const auto wire_bps = [&](std::uint64_t Received::* bytes, std::uint64_t Received::* packets) {
      return 8 * (rate(bytes) + kWireBytesPerFrame * rate(packets));
    };
    sum += loads[link] = {.bits_per_s = wire_bps(&Received::bytes, &Received::packets),
                          .packets_per_s = rate(&Received::packets),
                          .junk_bits_per_s = wire_bps(&Received::junk_bytes, &Received::junk_packets),
                          .junk_packets_per_s = rate(&Received::junk_packets),
                          .clean_bits_per_s = wire_bps(&Received::clean_bytes, &Received::clean_packets)};
  }

  const double site_fullness = machines_ * std::max(sum.bits_per_s / 1e9 / site_.gbps_with(machines_),
                                                    sum.packets_per_s / 1e6 / site_.mpps_with(machines_));
  for (size_t link = 0; link < links_.size(); ++link) {
    LinkLoad& load = loads[link];
    const double fullness = std::max(site_fullness, machines_ * load.bits_per_s / links_[link].capacity_bps);
    std::erase_if(links_[link].ports, [now](const auto& port) { return now - port.second.at > 5min; });
    const Port* port = port_of(link, now);
    // Counters that show no overload may be from before a flood, unless they are of the last few seconds.
    const bool is_counted =
        port != nullptr &&
        ((now - port->ratio_from <= kCountersPromptFor && !hides_losses(*port, link, fullness)) ||
         fullness * port->offered_per_sent > kSurelyOverloaded);
    load.clipped = !is_counted && fullness > kNearlyFull && load.packets_per_s > 0;
    if (port != nullptr && fullness > 0.5) {  // Otherwise the discards are from a flood that has since ended.
      load.bits_per_s *= port->offered_per_sent;
      load.clean_bits_per_s *= port->offered_per_sent;
      load.packets_per_s *= port->offered_per_sent;
      load.junk_bits_per_s *= port->offered_per_sent;
      load.junk_packets_per_s *= port->offered_per_sent;
    }
  }
  return loads;
}

}  // namespace seawall::steering
