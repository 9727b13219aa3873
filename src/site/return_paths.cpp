#include "site/return_paths.hpp"

#include <algorithm>

namespace seawall::site {
namespace {

constexpr size_t kClientsInAGeneration = 200'000;

}  // namespace

void ReturnPaths::note(const filter::CleanPacket& packet) {
  if (packet.verdict == filter::Verdict::too_big) return;  // some router's, by a way of its own
  const std::pair key(packet.flow.client, packet.link);
  Path& path = latest_[packet.link];
  path.size = packet.third_party_header.size();
  if (path.size == 0) {
    speaker_carries_.set(packet.link);
    if (!newer_.empty()) newer_.erase(key);
    if (!older_.empty()) older_.erase(key);
    return;
  }
  path.interface = packet.interface;
  std::ranges::copy(packet.third_party_header, path.header.begin());
  const auto source = path.header.begin() + sizeof(packet::Mac);
  std::swap_ranges(path.header.begin(), source, source);
  if (newer_.size() >= kClientsInAGeneration) older_ = std::exchange(newer_, {});
  newer_.insert_or_assign(key, path);
}

const ReturnPaths::Path* ReturnPaths::find(std::uint32_t client, filter::LinkIndex link) const {
  for (const Paths* paths : {&newer_, &older_}) {
    if (const auto found = paths->find({client, link}); found != paths->end()) return &found->second;
  }
  return nullptr;
}

const ReturnPaths::Path* ReturnPaths::latest(filter::LinkIndex link) const {
  return speaker_carries_[link] || latest_[link].size == 0 ? nullptr : &latest_[link];
}

}  // namespace seawall::site
