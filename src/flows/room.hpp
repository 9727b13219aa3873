#pragma once

namespace seawall::flows {

/// How many new connections a gateway takes, as shares of those that sites would like to send it.
///
/// A site offers each handshake to the origins from nearest to farthest, and each takes its `wanted` share.
/// What nobody wants is offered again, and each takes its `bearable` share. The rest is refused at the SYN.
struct Room {
  double wanted = 0;
  double bearable = 0;

  bool operator==(const Room&) const = default;
};

}  // namespace seawall::flows
