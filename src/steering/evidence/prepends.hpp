// Whether a neighbour heeds our prepends. One that does uses only its least prepended links to us. So clients
// who leave a link for a shorter one show that it does, and clients who stay on a longer one that it does
// not.
#pragma once

#include <optional>

#include "steering/evidence/clients.hpp"

namespace seawall::steering {

/// By neighbour. Nothing where too few clients have shown either.
std::vector<std::optional<bool>> who_heeds_prepends(const Layout& layout, const History& history,
                                                    const Clients& clients);

}  // namespace seawall::steering
