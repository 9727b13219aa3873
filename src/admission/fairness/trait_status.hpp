// What a gateway's API says about traits. docs/reference/api.md lists the fields.
#pragma once

#include "admission/fairness/trait_watch.hpp"
#include "http/api.hpp"

namespace seawall::admission {

/// The fields "all", "outgrown" and "sources" of the status section "cap".
http::Json describe_traits(const TraitWatch& watch, Instant now);
/// The answer to GET /v1/traits/top. Throws InputError.
http::Json describe_busiest(TraitWatch& watch, const http::Request& request, Instant now);

}  // namespace seawall::admission
