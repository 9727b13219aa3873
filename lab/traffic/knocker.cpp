#include "lab/traffic/knocker.hpp"

#include <sys/socket.h>

#include "lab/traffic/sockets.hpp"

namespace seawall::lab::traffic {

Knocker::Knocker(const Stage& stage, history::Recorder& recorder) : recorder_(recorder) {
  for (const Endpoint& gateway : stage.gateways)
    sockets_.push_back(datagram_socket_to(stage.operator_namespace, gateway));
}

void Knocker::knock(Instant now) {
  for (size_t gateway = 0; gateway < sockets_.size(); ++gateway) {
    const int fd = sockets_[gateway].get();
    char byte = 0;
    if (last_knock_)
      recorder_.add(history::Knock{*last_knock_, static_cast<int>(gateway), recv(fd, &byte, 1, 0) >= 0});

    // Small numbers at the front are the likeliest to pass for a format version and a message type.
    Bytes datagram(4 + random_.below(1200));
    for (size_t index = 0; index < datagram.size(); ++index)
      datagram[index] = random_.below(index < 2 ? 4 : 256);
    send(fd, datagram.data(), datagram.size(), 0);
  }
  last_knock_ = now;
}

}  // namespace seawall::lab::traffic
