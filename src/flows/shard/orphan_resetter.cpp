#include "flows/shard/orphan_resetter.hpp"

#include "flows/directory/directory.hpp"
#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Each probe leaves by another site, and each gap is a little longer, for 76 s in all.
constexpr int kProbes = 16;
constexpr Duration kGapGrowth = 500ms;
/// Paces the reconnections too.
constexpr size_t kProbesInATick = 250;

}  // namespace

void OrphanResetter::add(const packet::Flow& flow, std::uint32_t cookie, Instant now) {
  if (orphans_.try_emplace(flow, Orphan{cookie}).second) due_.emplace(now, flow);
}

bool OrphanResetter::handle_frame(mesh::NodeId sender, const Frame& frame) {
  const auto segment = orphans_.empty() ? std::nullopt : packet::parse_tcp(frame.ip);
  const auto found = segment ? orphans_.find(segment->inbound_flow()) : orphans_.end();
  if (found == orphans_.end()) return false;
  const packet::Flow flow = found->first;
  const std::uint32_t cookie = found->second.cookie;
  if (frame.kind != Frame::Kind::segment && segment->acknowledgement != cookie + 1) {
    forget(flow);  // the client is using the ports again
    return false;
  }
  if ((segment->flags & packet::kRst) != 0) {
    if (segment->sequence == cookie) forget(flow);
  } else if ((segment->flags & packet::kAck) != 0) {
    router_.reply({router_.note_sender(sender), frame.link}, reset_to_client(flow, segment->acknowledgement));
  }
  return true;
}

void OrphanResetter::tick(Instant now) {
  if (due_.empty() || due_.begin()->first > now) return;
  std::vector<mesh::Peer> sites = mesh_.peers(config::Role::site);
  std::erase_if(sites, [](const mesh::Peer& site) { return !site.reachable; });
  if (sites.empty()) return;
  for (size_t count = 0; count < kProbesInATick && !due_.empty() && due_.begin()->first <= now; ++count) {
    const packet::Flow flow = due_.extract(due_.begin()).mapped();
    const auto found = orphans_.find(flow);
    if (found == orphans_.end()) continue;
    auto& [cookie, probes] = found->second;
    if (probes == kProbes) {
      forget(flow);
      continue;
    }
    const mesh::Peer& site = sites[(cookie + probes) % sites.size()];
    router_.reply({mesh::principal_of(site.id)}, probe_to_client(flow, cookie, cookie));
    ++probes;
    due_.emplace(now + (probes < kProbes ? kGapGrowth * (probes + 1) : Directory::kAfterlife), flow);
  }
}

void OrphanResetter::forget(const packet::Flow& flow) {
  if (const auto orphan = orphans_.extract(flow)) reporter_.close(flow, orphan.mapped().cookie);
}

}  // namespace seawall::flows
