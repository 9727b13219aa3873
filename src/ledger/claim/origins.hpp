// Which origin's application had an attempt. It records the origin's name, and its owner's run shows the
// gateway. A name can pass to another origin, and a gateway can move, so both must still agree.
#pragma once

#include "config/mesh_config.hpp"
#include "ledger/attempt.hpp"

namespace seawall::ledger {

/// Null unless the origin of that name still has that gateway.
const config::Origin* find_origin_of(const config::MeshConfig& mesh, const Attempt& attempt);

/// Whether that origin has the gateway of every attempt that holds the key.
bool are_all_from(const config::MeshConfig& mesh, OriginId origin, const Attempts& attempts);

/// As origin_for_repeat(), if they are all from that origin. Otherwise null.
const config::Origin* find_origin_for_repeat(const config::MeshConfig& mesh, const Attempts& attempts);

}  // namespace seawall::ledger
