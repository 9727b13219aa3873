// What the kernel knows of a connection.
#pragma once

#include <cstdint>
#include <string>

namespace seawall::lab::traffic {

/// How much of what was written the peer has acknowledged.
std::uint64_t bytes_acked(int fd);
/// The state of its retransmission timer, for people.
std::string describe_timer(int fd);

}  // namespace seawall::lab::traffic
