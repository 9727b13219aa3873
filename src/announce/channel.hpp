// Messages between a site's daemon and a child of its own: the keeper, or a standby.
#pragma once

#include <google/protobuf/message_lite.h>

#include "base/process.hpp"
#include "base/unique_fd.hpp"

namespace seawall::announce {

/// Starts a child whose standard input is the other end of the returned SOCK_SEQPACKET socket.
std::pair<Process, UniqueFd> start_with_channel(Command command);

enum class Received : std::uint8_t { message, nothing, closed };

/// Neither of these blocks.
bool send_on(int channel, const google::protobuf::MessageLite& message);
Received receive_on(int channel, google::protobuf::MessageLite& message);

}  // namespace seawall::announce
