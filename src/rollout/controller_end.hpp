// The rule log at a controller, with the operator's API. docs/reference/api.md describes the calls.
#pragma once

#include <memory>

#include "node/node.hpp"
#include "store/store.hpp"

namespace seawall::rollout {

/// Adds the status section "rules", its metrics, /v1/rules and /v1/explain to the node.
class ControllerEnd {
 public:
  ControllerEnd(node::Node& node, store::Store& store);
  ~ControllerEnd();

  /// The answer to a call for the plan's backup, unless the store is known to have lost nothing since the
  /// plan was `imported`. Steering may have `doubted` it for reasons of its own, or have `awaited` the sites'
  /// word since some term.
  [[nodiscard]] std::optional<http::Response> refuse_export(store::Term imported, store::Term doubted,
                                                            store::Term awaited) const;
  /// The last term in which an operator accepted all that the store has. Zero while that is unknown.
  [[nodiscard]] store::Term accepted() const;

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace seawall::rollout
