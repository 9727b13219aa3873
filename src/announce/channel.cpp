#include "announce/channel.hpp"

#include <sys/socket.h>

#include <array>

#include "base/error.hpp"

namespace seawall::announce {
namespace {

/// Opens each message, which is therefore never an empty packet.
constexpr char kFormat = 1;

}  // namespace

std::pair<Process, UniqueFd> start_with_channel(Command command) {
  std::array<int, 2> ends{};
  check_errno(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "open a socket pair");
  UniqueFd ours(ends[0]);
  const UniqueFd theirs(ends[1]);
  command.before_exec = [&] { ::dup2(theirs.get(), STDIN_FILENO); };
  return {Process(command), std::move(ours)};
}

bool send_on(int channel, const google::protobuf::MessageLite& message) {
  const std::string text = kFormat + message.SerializeAsString();
  return ::send(channel, text.data(), text.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

Received receive_on(int channel, google::protobuf::MessageLite& message) {
  const ssize_t size = ::recv(channel, nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size < 0 && errno == EAGAIN) return Received::nothing;
  if (size <= 0) return Received::closed;
  std::string text(size, '\0');
  ::recv(channel, text.data(), text.size(), MSG_DONTWAIT);
  return text[0] == kFormat && message.ParseFromString(text.substr(1)) ? Received::message : Received::closed;
}

}  // namespace seawall::announce
