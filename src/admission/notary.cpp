#include "admission/notary.hpp"

#include "admission/stakes.hpp"
#include "node/node.hpp"

namespace seawall::admission {

void add_notary(node::Node& node) {
  auto attest = [&node, book = StakeBook()](const mesh::Peer& from, ByteView payload) mutable {
    const auto stake = mesh::decode<Stake>(payload);
    if (from.role != config::Role::gateway || !stake || stake->format() != kFormat) return;
    if (!(stake->part() >= 0 && stake->part() <= 1)) return;
    const Attestation attestation = book.handle(from.id, *stake, node.config(), Clock::now());
    node.mesh().send_message(from.id, mesh::Topic::attestations, as_bytes(attestation.SerializeAsString()));
  };
  node.mesh().on_receive(mesh::Topic::stakes, std::move(attest));
}

}  // namespace seawall::admission
