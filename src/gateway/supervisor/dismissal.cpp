#include "gateway/supervisor/dismissal.hpp"

#include <spdlog/spdlog.h>

namespace seawall::gateway {

/// After a node has given notice. It ends, because that node may have had a wrong file.
constexpr Duration kStandingAside = 5min;
/// A node that still answers so long after its notice has taken it back.
constexpr Duration kUntilShutOut = 10s;

Dismissal::Dismissal(node::Node& node) : mesh_(node.mesh()) {
  node.on_reload([this] { notices_.clear(); });
  mesh_.on_receive(mesh::Topic::notice, [this](const mesh::Peer& from, ByteView) {
    if (from.role == config::Role::site) return;
    spdlog::warn("another node's mesh.toml no longer has this gateway, so it sends its clients elsewhere");
    notices_[from.id] = Clock::now();
  });
}

bool Dismissal::is_in_force(Instant now) {
  std::erase_if(notices_, [&](const auto& notice) {
    const mesh::Peer* sender = mesh_.find_peer(notice.first);
    return now - notice.second >= (sender != nullptr && sender->reachable ? kUntilShutOut : kStandingAside);
  });
  return !notices_.empty();
}

}  // namespace seawall::gateway
