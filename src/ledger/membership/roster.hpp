// The nodes that may vote, as the leading controller has taken them from mesh.toml, and their seats.
//
// A range has one voter in each seat, and a claim needs a majority of seats. With three origins or more,
// each origin is a seat. Smaller meshes still get three where they can, so that one may fail: two origins and
// the controllers, or the gateways of one origin, with the controllers if there are only two of those.
#pragma once

#include <functional>
#include <set>

#include "ledger/membership/layout.hpp"

namespace seawall::ledger {

/// What a mesh.toml asks for, in an order of its own, with no version and nothing retired.
Roster roster_of(const config::MeshConfig& config);
/// Equal for nodes whose files ask for the same.
std::uint64_t hash_of(const Roster& wish);
OriginId origin_id(std::string_view name);

Roster::Origin* find_origin(Roster& roster, std::string_view name);
/// Empty if the roster does not know the node.
std::string name_in(const Roster& roster, NodeId id);
/// The roster with the wish's origins, gateways and controllers. Those that were retired stay so.
Roster with_nodes_of(const Roster& wish, Roster roster);

/// The form on a node's disk and in the controllers' store, which is the same in every release.
std::string encode_stored(const Roster& roster);
std::optional<Roster> decode_stored(std::string_view bytes);

class Seats {
 public:
  explicit Seats(const Roster& roster);

  [[nodiscard]] size_t count() const;
  [[nodiscard]] size_t majority() const { return count() / 2 + 1; }
  [[nodiscard]] std::set<NodeId> nodes() const;
  /// The range's voters among the nodes that can vote. Each range ranks a seat's nodes in an order of its
  /// own, so a node that comes or goes moves only its own ranges, and those spread over all the others.
  [[nodiscard]] std::vector<NodeId> place(Range range, const std::function<bool(NodeId)>& can_vote) const;

 private:
  struct Pool {
    std::vector<NodeId> nodes;
    size_t seats = 1;
  };

  std::vector<Pool> pools_;
};

}  // namespace seawall::ledger
