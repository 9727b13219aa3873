#include "node/path_probe.hpp"

namespace seawall::node {
namespace {

constexpr Duration kPeriod = 2s;
constexpr Duration kPeriodInDoubt = 100ms;
/// If a path loses both lengths alike, so many come in a row less than one time in ten million.
constexpr int kEchoesForProof = 24;
constexpr std::array<std::uint8_t, mesh::kMaxDatagramBytes> kPadding{};

}  // namespace

PathProbe::PathProbe(Loop& loop, mesh::Mesh& mesh, config::Role role) : mesh_(mesh) {
  if (role == config::Role::gateway) {
    mesh.on_receive(mesh::Topic::path_probes, [this](const mesh::Peer& from, ByteView probe) {
      if (from.role == config::Role::site) mesh_.send_datagram(from.id, mesh::Topic::path_probes, probe);
    });
  } else if (role == config::Role::site) {
    mesh.on_receive(mesh::Topic::path_probes, [this](const mesh::Peer& from, ByteView echo) {
      int& count = paths_[from.id].short_echoes;
      count = echo.size() == kPadding.size() ? 0 : std::min(count + 1, kEchoesForProof);
    });
    ticker_.emplace(loop, kPeriodInDoubt, [this](Instant now) { probe(now); });
  }
}

bool PathProbe::loses_long_packets(config::NodeId gateway) const {
  const auto path = paths_.find(gateway);
  return path != paths_.end() && path->second.short_echoes == kEchoesForProof &&
         mesh_.find_peer(gateway) != nullptr;
}

void PathProbe::probe(Instant now) {
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    Record& path = paths_[gateway.id];
    const bool is_in_doubt = path.short_echoes > 0 && path.short_echoes < kEchoesForProof;
    if (!gateway.reachable || (now < path.next_probe && !is_in_doubt)) continue;
    path.next_probe = now + kPeriod;
    mesh_.send_datagram(gateway.id, mesh::Topic::path_probes, ByteView(kPadding).first(1));
    mesh_.send_datagram(gateway.id, mesh::Topic::path_probes, kPadding);
  }
}

}  // namespace seawall::node
