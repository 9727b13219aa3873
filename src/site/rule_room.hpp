// How large a site makes its rule tables: as configured, or larger if the mesh's rules have not fitted.
// Tables cannot grow, so the site notes the size in its runtime directory and restarts.
#pragma once

#include "node/node.hpp"

namespace seawall::site {

class RuleRoom {
 public:
  explicit RuleRoom(node::Node& node);

  [[nodiscard]] rules::Capacity capacity() const { return capacity_; }
  /// `needed` is the size of a version that the filter refused.
  void note_refusal(rules::Capacity needed);
  void note_commit() { refusals_ = 0; }
  /// True once, when a restart would give larger tables. Throws Error if their size cannot be noted.
  bool take_wish_for_restart();

 private:
  Path file_;
  rules::Capacity capacity_;
  rules::Capacity wanted_;
  unsigned refusals_ = 0;
  bool wants_restart_ = false;
};

}  // namespace seawall::site
