// A real shard that is handed its clients' sockets, in place of a tunnel.
#include <fcntl.h>

#include "gateway/shard/shard.hpp"
#include "proxy/io/socket_transport.hpp"
#include "tests/gateway_support/handover.hpp"

int main() {
  using namespace seawall;
  node::ShardNode node;
  gateway::Shard shard(node, [](std::uint64_t) {});
  node.channel().on_receive(ipc::Subject::flows, [&](ipc::Message& message) {
    const auto handover = ipc::from_bytes<test::Handover>(message.bytes);
    const IpAddress client = IpAddress::from_v4(handover.client);
    UniqueFd socket = std::move(message.descriptors.at(0));
    ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    const bool admitted = shard.admit(client, handover.service);
    if (admitted)
      shard.accept(handover.number, {client}, handover.service,
                   std::make_unique<proxy::SocketTransport>(shard.poller(), std::move(socket)));
    node.channel().send(ipc::Subject::flows, (admitted ? "y" : "n") + std::to_string(handover.number));
  });
  node.run();
}
