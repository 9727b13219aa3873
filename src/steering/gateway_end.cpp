#include "steering/gateway_end.hpp"

#include "steering/site/siblings.hpp"

namespace seawall::steering {

void add_sibling_board(node::Node& gateway) {
  gateway.mesh().on_receive(mesh::Topic::siblings, [&gateway, board = SiblingBoard()](
                                                       const mesh::Peer& from, ByteView payload) mutable {
    if (from.role == config::Role::controller) {
      wire::Reach reach;
      for (const config::Machine* machine : gateway.config().machines()) {
        const mesh::Peer* peer = gateway.mesh().find_peer(machine->id);
        (peer != nullptr && peer->reachable ? reach.mutable_machines() : reach.mutable_unreached())
            ->Add(machine->id.value);
      }
      return send_latest(gateway.mesh(), from.id, mesh::Topic::siblings, reach.SerializeAsString());
    }
    const config::Machine* machine = machine_of(from.id, gateway.config());
    auto standing = mesh::decode<wire::Standing>(payload);
    if (machine == nullptr || !standing) return;
    const config::Site& site = *gateway.config().find_site(machine->site);
    // A standby has no orders, so it only asks.
    const wire::Siblings answer = from.id == machine->id
                                      ? board.post(site, from.id, std::move(*standing), Clock::now())
                                      : board.answer_for(site, machine->id, Clock::now());
    send_latest(gateway.mesh(), from.id, mesh::Topic::siblings, answer.SerializeAsString());
  });
}

}  // namespace seawall::steering
