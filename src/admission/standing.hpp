#pragma once

#include <cstddef>
#include <cstdint>

namespace seawall::admission {

/// What the proxy thinks of a request's connection. Earlier ones are served first.
enum class Standing : std::uint8_t {
  established,  ///< It has had an answer before.
  fresh,        ///< This is its first request.
  suspect,  ///< Its source looks like a bot. Suspects get a small part of the cap, and never close the door.
};
constexpr size_t kStandingCount = 3;

}  // namespace seawall::admission
