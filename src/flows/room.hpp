#pragma once

namespace seawall::flows {

/// How many new connections a gateway takes, as shares of those that sites would like to send it.
///
/// A site gives handshakes to the nearest origin, and the less is `wanted` there, the further it will go to
/// avoid it. What nobody wants is offered from nearest to farthest, and each takes its `bearable` share. The
/// rest is refused at the SYN.
struct Room {
  double wanted = 0;
  double bearable = 0;

  bool operator==(const Room&) const = default;
};

}  // namespace seawall::flows
