// Which changes of the voters are safe. The leading controller keeps the Roster, and the nodes follow it and
// not their own mesh.toml, so the order in which an operator edits, reloads and stops them cannot forget a
// key.
#pragma once

#include <functional>
#include <optional>

#include "config/mesh_config.hpp"
#include "ledger/ledger.pb.h"

namespace seawall::ledger {

/// What a mesh.toml asks for, in an order of its own, with no version and nothing retired.
Roster roster_of(const config::MeshConfig& config);
/// Equal for nodes whose files ask for the same.
std::uint64_t wish_of(const config::MeshConfig& config);

Roster::Origin* find_origin(Roster& roster, std::string_view name);
/// The name of a gateway or controller that is in the roster.
std::string name_in(const Roster& roster, config::NodeId id);

/// The next roster on the way from `current` to `wish`, whether or not it is safe, or nothing once it is
/// there. Origins and controllers take two steps to leave.
std::optional<Roster> step_toward(const Roster& current, const Roster& wish);

/// If controllers lose their seat, and are a majority with the others who leave, their logs must still be
/// read.
void note_leaving_controllers(const Roster& current, Roster& next);

/// What a node has lately said under the current roster. Empty if it is down.
using HealthOf = std::function<std::optional<Health>(config::NodeId)>;

/// Why the voters may not go from `current` to `next` now, in words for an operator. Empty if they may.
std::string obstacle_to(const Roster& current, const Roster& next, const HealthOf& health_of);

}  // namespace seawall::ledger
