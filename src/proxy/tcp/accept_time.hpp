#pragma once

#include "base/time.hpp"

namespace seawall::proxy {

/// A server accepts a connection some time after its kernel has ended the handshake, and nothing tells when.
/// So the permit of a passthrough connection begins to cool this much later, or at its server's first byte.
constexpr Duration kTimeToAccept = 80ms;

}  // namespace seawall::proxy
