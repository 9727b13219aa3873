// What the machines of one site know of each other. They have no sessions among themselves, so each tells the
// gateways how it stands every second, and is told about the rest. That needs no controller.
//
// A machine learns two things: among how many the site's limits are divided, and the newest orders. Without
// those, one that missed a change before the controllers were lost would go on announcing a shorter path than
// the rest, and draw all of the site's traffic.
#pragma once

#include <map>

#include "steering/wire.hpp"

namespace seawall::steering {

/// Both ends forget what they heard after this long.
constexpr Duration kSiblingMemory = 2500ms;

/// A gateway's end.
class SiblingBoard {
 public:
  /// Returns the answer to `machine`, which is one of `site`'s.
  wire::Siblings post(const config::Site& site, config::NodeId machine, wire::Standing standing, Instant now);
  [[nodiscard]] wire::Siblings answer_for(const config::Site& site, config::NodeId machine,
                                          Instant now) const;

 private:
  struct Posted {
    wire::Standing standing;
    Instant at;
  };
  std::map<config::NodeId, Posted> posted_;
};

/// A machine's end.
class Siblings {
 public:
  void on_answer(config::NodeId gateway, wire::Siblings answer, Instant now);

  /// The orders that most of the mesh's gateways name, so that no single one can steer a site.
  [[nodiscard]] const wire::Orders* agreed_orders(size_t gateways, Instant now) const;
  /// This machine and the others in service. Until a gateway says otherwise, that is all of them.
  [[nodiscard]] size_t machines_in_service(size_t all, Instant now) const;

 private:
  [[nodiscard]] std::vector<const wire::Siblings*> fresh_answers(Instant now) const;

  std::map<config::NodeId, std::pair<wire::Siblings, Instant>> answers_;
};

}  // namespace seawall::steering
