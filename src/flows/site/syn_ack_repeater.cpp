#include "flows/site/syn_ack_repeater.hpp"

namespace seawall::flows {
namespace {

packet::Address network_of(const packet::Flow& flow) {
  return flow.client.network(24, 48);
}

}  // namespace

void SynAckRepeater::add(ByteView syn_ack, Link link, Instant now) {
  const auto segment = packet::parse_tcp(syn_ack);
  if (!segment) return;
  const packet::Flow flow = segment->outbound_flow();
  forget(flow);
  size_t& count = by_network_[network_of(flow)];
  if (count == kMostOfANetwork) return;
  ++count;
  entries_[flow] = {Bytes(syn_ack.begin(), syn_ack.end()), link, now + kFirstWait};
  reminders_.emplace(now + kFirstWait, flow);
}

void SynAckRepeater::forget(const packet::Flow& flow) {
  if (entries_.empty() || entries_.erase(flow) == 0) return;
  if (--by_network_.at(network_of(flow)) == 0) by_network_.erase(network_of(flow));
}

std::optional<Instant> SynAckRepeater::repeat_due(Instant now, Repeat repeat) {
  while (!reminders_.empty()) {
    const auto [due, flow] = *reminders_.begin();
    if (due > now) return due;
    reminders_.erase(reminders_.begin());
    const auto found = entries_.find(flow);
    if (found == entries_.end() || found->second.due != due) continue;
    Entry& entry = found->second;
    if (repeat(packet::parse_tcp(entry.ip).value(), entry.ip, entry.link) && ++entry.repeats < kRepeats) {
      entry.due = now + kFirstWait * (1 << entry.repeats);
      reminders_.emplace(entry.due, flow);
    } else {
      forget(flow);
    }
  }
  return std::nullopt;
}

}  // namespace seawall::flows
