#pragma once

#include <cstdint>

namespace seawall::admission {

/// What the proxy thinks of a request's connection. Earlier ones are served first.
enum class Standing : std::uint8_t {
  established,  ///< It has had an answer before.
  fresh,        ///< This is its first request.
  suspect,      ///< It behaves like a bot. Suspects get what the others leave, and never close the door.
};

/// What to do with a request so that the gateway keeps up.
struct Relief {
  bool refuse = false;
  bool close = false;  ///< Its connection, after the answer.
};

}  // namespace seawall::admission
