#include "site/return_paths.hpp"

#include <algorithm>

#include "flows/sequence.hpp"

namespace seawall::site {
namespace {

constexpr size_t kClientsInAGeneration = 200'000;
/// A blind guess of both numbers comes so close once in a quarter of a million tries.
constexpr std::uint32_t kMostInFlight = 1U << 22;

std::uint64_t key_of(const packet::Address& client) {
  const packet::Address network = client.network(32, 48);
  return network.high | network.low;
}

ReturnPaths::Path path_back(const filter::CleanPacket& packet) {
  ReturnPaths::Path path{packet.interface, static_cast<std::uint8_t>(packet.header.size())};
  std::ranges::copy(packet.header, path.header.begin());
  const auto source = path.header.begin() + sizeof(packet::Mac);
  std::swap_ranges(path.header.begin(), source, source);
  return path;
}

}  // namespace

void ReturnPaths::note(const filter::CleanPacket& packet, Instant now) {
  if (packet.interface == 0) return;
  if (packet.verdict == filter::Verdict::too_big) return;  // some router's, by a way of its own
  if (packet.is_from_speaker) speakers_[packet.link] = {path_back(packet), now};
  if (packet.is_from_speaker && newer_.empty() && older_.empty() && proposals_.empty()) return;
  const Way way{path_back(packet), packet.link, packet.is_from_speaker};
  // Until a link has some router, the gateways send no replies to it.
  if (!way.is_speakers && latest_[way.link].size == 0) latest_[way.link] = way.path;
  const Path* known = find(packet.flow.client, way.link);
  const bool is_usual = way.is_speakers ? known == nullptr : known != nullptr && *known == way.path;
  if (is_usual || packet.verdict == filter::Verdict::handshake) {
    if (!proposals_.empty()) proposals_.erase(packet.flow);
    return adopt(packet.flow.client, way);
  }
  const auto segment = packet::parse_tcp(packet.ip);
  if (!segment || (segment->flags & packet::kAck) == 0) return;
  if (proposals_.size() >= kClientsInAGeneration) proposals_.clear();
  proposals_.insert_or_assign(packet.flow, Proposal{way, segment->sequence, segment->acknowledgement});
}

const ReturnPaths::Path* ReturnPaths::note_reply(ByteView ip) {
  const auto reply = proposals_.empty() ? std::nullopt : packet::parse_tcp(ip);
  const auto found = reply ? proposals_.find(reply->outbound_flow()) : proposals_.end();
  if (found == proposals_.end()) return nullptr;
  const Proposal& proposal = found->second;
  if ((reply->flags & packet::kRst) != 0)
    return reply->sequence == proposal.acknowledgement ? &proposal.way.path : nullptr;
  if (flows::is_near(proposal.sequence, reply->acknowledgement, kMostInFlight) &&
      flows::is_near(proposal.acknowledgement, reply->sequence, kMostInFlight)) {
    adopt(found->first.client, proposal.way);
    proposals_.erase(found);
  }
  return nullptr;
}

void ReturnPaths::adopt(const packet::Address& client, const Way& way) {
  const std::pair key(key_of(client), way.link);
  if (way.is_speakers) {
    newer_.erase(key);
    older_.erase(key);
    return;
  }
  latest_[way.link] = way.path;
  if (newer_.size() >= kClientsInAGeneration) older_ = std::exchange(newer_, {});
  newer_.insert_or_assign(key, way.path);
}

const ReturnPaths::Path* ReturnPaths::find(const packet::Address& client, filter::LinkIndex link) const {
  for (const Paths* paths : {&newer_, &older_}) {
    if (const auto found = paths->find({key_of(client), link}); found != paths->end()) return &found->second;
  }
  return nullptr;
}

const ReturnPaths::Path* ReturnPaths::to_speaker(filter::LinkIndex link, Instant now) const {
  const Speaker& speaker = speakers_[link];
  return speaker.path.size != 0 && now - speaker.heard < 1s ? &speaker.path : nullptr;
}

const ReturnPaths::Path* ReturnPaths::latest(filter::LinkIndex link) const {
  return speakers_[link].path.size != 0 || latest_[link].size == 0 ? nullptr : &latest_[link];
}

}  // namespace seawall::site
