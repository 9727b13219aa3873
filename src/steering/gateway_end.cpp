#include "steering/gateway_end.hpp"

#include "steering/site/siblings.hpp"

namespace seawall::steering {

void add_sibling_board(node::Node& gateway) {
  gateway.mesh().on_receive(mesh::Topic::siblings, [&gateway, board = SiblingBoard()](
                                                       const mesh::Peer& from, ByteView payload) mutable {
    const config::Machine* machine = gateway.config().find_machine(from.id);
    auto standing = mesh::decode<wire::Standing>(payload);
    if (machine == nullptr || !standing) return;
    const wire::Siblings answer =
        board.post(*gateway.config().find_site(machine->site), from.id, std::move(*standing), Clock::now());
    send_latest(gateway.mesh(), from.id, mesh::Topic::siblings, answer.SerializeAsString());
  });
}

}  // namespace seawall::steering
