#pragma once

#include <cstdint>

#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// The same for requests that one handler is likely to get: a hash of the method and the path, without the
/// segments that have a digit, as identifiers do. Letter case and extra slashes make no difference.
std::uint64_t route_of(const Head& request);
/// Such as "GET /v1/charges/*".
std::string route_text(const Head& request);

}  // namespace seawall::proxy
