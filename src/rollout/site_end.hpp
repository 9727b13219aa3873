// A site's end of the rule log: it hands whole versions to the filter, and says until when the site may
// announce. It keeps nothing on disk, so an old disk is no different from an empty one.
#pragma once

#include <memory>

#include "rollout/site_hooks.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::rollout {

/// Adds the status section "rules", its metrics, and /v1/lease to the node's API.
class SiteEnd {
 public:
  SiteEnd(node::Node& node, SiteHooks hooks);
  ~SiteEnd();

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace seawall::rollout
