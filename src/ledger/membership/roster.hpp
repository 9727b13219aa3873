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
  struct Pool {
    std::vector<NodeId> nodes;
    size_t seats = 1;
  };

  explicit Seats(const Roster& roster);

  [[nodiscard]] const std::vector<Pool>& pools() const { return pools_; }
  [[nodiscard]] size_t count() const;
  [[nodiscard]] size_t majority() const { return count() / 2 + 1; }
  [[nodiscard]] std::set<NodeId> nodes() const;
  /// Whether the nodes that pass the test could fill a majority of them.
  [[nodiscard]] bool have_majority(const std::function<bool(NodeId)>& test) const;

 private:
  std::vector<Pool> pools_;
};

}  // namespace seawall::ledger
