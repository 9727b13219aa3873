// Keeps the rules of backhaul_rules.hpp in the kernel, and in step with mesh.toml and the host's routes.
//
// They stay when the daemon ends, since the kernel goes on answering the gateways. The state directory has a
// copy, which seawall-backhaul.service loads at boot.
#pragma once

#include <mutex>

#include "base/thread_pool.hpp"
#include "netlink/netlink.hpp"
#include "node/node.hpp"
#include "site/backhaul_rules.hpp"

namespace seawall::site {

class BackhaulGuard {
 public:
  /// Make it before the node's loop runs, and so before the first packet. Throws if it cannot set the rules.
  explicit BackhaulGuard(node::Node& node);

 private:
  void follow_config();
  void follow_kernel();
  /// Call it with the mutex held.
  void install(const Backhaul& backhaul);
  void save(const std::string& script);

  node::Node& node_;

  std::mutex mutex_;  // for these four
  std::optional<Backhaul> backhaul_;
  BackhaulRules installed_;
  netlink::Subscription changes_;
  bool is_stale_ = false;

  std::string saved_;
  std::string kernel_error_;
  std::string disk_error_;
  bool is_following_ = false;
  bool is_saving_ = false;
  ThreadPool threads_;  // one may wait for the kernel's routing lock, and one for the disk
  Ticker ticker_;
};

/// For a standby, whose mesh.toml may have nodes that the daemon's lacks.
void extend_backhaul_rules(const node::Node& node);

}  // namespace seawall::site
