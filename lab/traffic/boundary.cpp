#include "lab/traffic/boundary.hpp"

#include <absl/hash/hash.h>

#include "packet/packet.hpp"

namespace seawall::lab::traffic {
namespace {

/// A leak in every answer to a flood would otherwise fill the disk.
constexpr std::uint64_t kMostLeaksRecorded = 10'000;

}  // namespace

Boundary::Boundary(const Stage& stage, bool encrypted, size_t sites, const Population& population,
                   history::Recorder& recorder)
    : witnesses_(stage.witnesses),
      scanner_(stage.hidden, stage.service, encrypted),
      population_(population),
      recorder_(recorder),
      scanned_(sites),
      next_is_awaited_(size_t{1} << 20) {}

void Boundary::on_leaving(int site, ByteView packet) {
  scanned_[site].packets.fetch_add(1, std::memory_order_relaxed);
  std::optional<history::Leak> leak = scanner_.scan_packet(packet);
  if (!leak || ++leaks_[static_cast<size_t>(leak->position)] > kMostLeaksRecorded) return;
  leak->at = Clock::now();
  leak->site = site;
  leak->client_machine = witness_of(packet::address_of(leak->peer.address), witnesses_);
  recorder_.add(std::move(*leak));
}

void Boundary::on_client(int site, history::Fate fate, ByteView packet) {
  history::ClientPacket record{.at = Clock::now(), .site = site, .fate = fate};
  packet::Flow flow;
  if (const std::optional<packet::TcpPacket> tcp = packet::parse_tcp(packet)) {
    flow = tcp->inbound_flow();
    record.syn = (tcp->flags & packet::kSyn) != 0;
    record.sequence = tcp->sequence;
    record.bytes = tcp->payload.size();
    if ((tcp->flags & packet::kAck) != 0) record.acknowledgement = tcp->acknowledgement;
  } else if (const std::optional<packet::TooBig> error = packet::parse_too_big(packet)) {
    flow = error->flow;
  }
  if (population_.find_client(flow.client) == nullptr) return;
  const bool lost = fate != history::Fate::delivered;
  const bool is_awaited =
      next_is_awaited_[absl::HashOf(flow.client, flow.client_port) % next_is_awaited_.size()].exchange(
          lost || record.syn);
  if (!record.syn && record.bytes == 0 && !lost && !is_awaited) return;
  record.client = {ip_address_of(flow.client), flow.client_port};
  record.client_machine = witness_of(flow.client, witnesses_);
  recorder_.add(record);
}

void Boundary::record_count(Instant now) {
  history::Scanned record{.at = now};
  for (Count& count : scanned_) record.packets += count.packets.exchange(0);
  recorder_.add(record);
}

}  // namespace seawall::lab::traffic
