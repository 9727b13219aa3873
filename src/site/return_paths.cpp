#include "site/return_paths.hpp"

#include <algorithm>

namespace seawall::site {
namespace {

constexpr size_t kClientsInAGeneration = 200'000;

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
  const std::pair key(key_of(packet.flow.client), packet.link);
  if (packet.is_from_speaker) {
    speakers_[packet.link] = {path_back(packet), now};
    if (!newer_.empty()) newer_.erase(key);
    if (!older_.empty()) older_.erase(key);
    return;
  }
  const Path& path = latest_[packet.link] = path_back(packet);
  if (newer_.size() >= kClientsInAGeneration) older_ = std::exchange(newer_, {});
  newer_.insert_or_assign(key, path);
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
