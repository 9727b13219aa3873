// The flows that one thread has carried in the last few seconds, and the numbers at which their clients are
// likely to accept a reset.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/directory/directory.hpp"
#include "flows/sequence.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {

class RecentFlows {
 public:
  /// Outlasts the wait for a verdict on a gateway.
  static constexpr Duration kMemory = 5s;

  struct Sighting {
    RunId run;
    Link link = kAnyLink;
    std::optional<std::uint32_t> cookie;
    std::optional<std::uint32_t> acknowledged;
    /// The end of the replies. It is ahead if the client's last acknowledgements were lost.
    std::optional<std::uint32_t> sent;
    Instant reported;
  };

  /// True at most once a second for each flow.
  bool note(const packet::Flow& flow, const Claim& claim, std::uint32_t acknowledgement, Link link,
            Instant now) {
    Sighting& sighting = see(flow, claim.run, link);
    const bool ports_were_reused = sighting.cookie && sighting.cookie != claim.cookie;
    if (ports_were_reused) sighting.sent.reset();
    sighting.cookie = claim.cookie;
    sighting.acknowledged = acknowledgement;
    const bool is_news = now - sighting.reported >= 1s;
    if (is_news) sighting.reported = now;
    return is_news;
  }

  void note_reply(const packet::TcpPacket& reply, RunId run, Link link) {
    if (is_bare(reply)) return;
    // An older connection's probes must not displace the one that the client speaks on.
    const auto seen = newer_.find(reply.outbound_flow());
    if (seen != newer_.end() && seen->second.run != run && seen->second.acknowledged) return;
    Sighting& sighting = see(reply.outbound_flow(), run, link);
    if (!sighting.sent || is_after(end_of(reply), *sighting.sent)) sighting.sent = end_of(reply);
  }

  void prefetch(const packet::Flow& flow) const {
    newer_.prefetch(flow);
    older_.prefetch(flow);
  }

  /// Call before any other use.
  void tick(Instant now) {
    if (now < next_turn_) return;
    if (now >= next_turn_ + kMemory) newer_ = {};
    next_turn_ = now + kMemory;
    older_ = std::exchange(newer_, {});
    newer_.reserve(older_.size());
  }

  void for_each(const std::function<void(const packet::Flow&, const Sighting&)>& visit) const {
    for (const auto& [flow, sighting] : newer_) visit(flow, sighting);
    for (const auto& [flow, sighting] : older_) {
      if (!newer_.contains(flow)) visit(flow, sighting);
    }
  }

 private:
  Sighting& see(const packet::Flow& flow, RunId run, Link link) {
    const auto [entry, is_new] = newer_.try_emplace(flow);
    Sighting& sighting = entry->second;
    if (const auto old = is_new ? older_.find(flow) : older_.end(); old != older_.end())
      sighting = old->second;
    if (sighting.run != run) sighting = {.run = run};
    sighting.link = link;
    return sighting;
  }

  absl::flat_hash_map<packet::Flow, Sighting> newer_;
  absl::flat_hash_map<packet::Flow, Sighting> older_;
  Instant next_turn_;
};

}  // namespace seawall::flows
