#pragma once

#include "steering/site/site_end.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::steering {

/// A site of a LoopbackMesh with the real steering end, and neither filter nor BGP.
struct StandInSite {
  StandInSite(const test::LoopbackMesh& mesh, const std::string& name)
      : node(config::Role::site, mesh.directories(name)),
        end(node, {.announce = [this](announce::Announcements wanted) { announcement = wanted["transit"]; },
                   .received = [this] { return std::vector{receive(Clock::now())}; },
                   .usable = [] { return std::vector{true}; },
                   .filter = [this](auto wanted) { filter = wanted["transit"]; }}) {}

  Received receive(Instant now) {
    const double bytes = gbps * 1e9 / 8 * to_seconds(now - std::exchange(counted_at, now));
    received.bytes += static_cast<std::uint64_t>(bytes);
    received.packets += static_cast<std::uint64_t>(bytes / 1000);
    for (std::uint32_t network = 0; gbps > 0 && network < 20; ++network) {
      end.on_arrival(IpAddress::from_v4(0xf0000001 + (network << 16)), 0);
    }
    return received;
  }

  double gbps = 0;
  Received received;
  Instant counted_at = Clock::now();
  announce::Announcement announcement;
  UpstreamFilter filter;
  node::Node node;
  SiteEnd end;
};

}  // namespace seawall::steering
