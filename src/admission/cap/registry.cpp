#include "admission/cap/registry.hpp"

#include "admission/cap/reservations.hpp"
#include "admission/cap/unread_records.hpp"
#include "admission/cap/will_file.hpp"
#include "node/node.hpp"

namespace seawall::admission {

namespace {

class Registry {
 public:
  explicit Registry(node::Node& node)
      : witness(node.config(), Clock::now()),
        node_(node),
        wills_(node.directories().runtime / "wills", witness),
        teller_(node.loop(), 1s, [this](Instant now) { tell(now); }) {
    reconfigure();
  }

  void reconfigure() {
    witness.reconfigure(node_.config());
    wills_.save();
  }

  void on_hearsay(const mesh::Peer& /*from*/, ByteView payload) {
    if (const auto hearsay = mesh::decode<Hearsay>(payload))
      book_.handle(*hearsay, node_.config(), Clock::now());
  }

  void on_reservation(const mesh::Peer& from, ByteView payload) {
    const auto reservation = mesh::decode<Reservation>(payload);
    if (reservation && from.role == config::Role::gateway && is_sane(*reservation)) {
      const Attestation attestation = book_.handle(from.id, *reservation, node_.config(), Clock::now());
      node_.mesh().send_message(from.id, mesh::Topic::attestations,
                                as_bytes(attestation.SerializeAsString()));
    }
  }

  void on_renewal(const mesh::Peer& from, ByteView payload) {
    const auto renewal = mesh::decode<Renewal>(payload);
    if (!renewal || node_.config().find_gateway(from.id) == nullptr) return;
    const Instant now = Clock::now();
    const Testimony testimony = witness.handle(from.id, from.run.value, *renewal, now);
    wills_.save();
    for (const auto& [silent, permits] : testimony.grants()) book_.note_inherited({silent}, now);
    node_.mesh().send_datagram(from.id, mesh::Topic::testimonies, as_bytes(testimony.SerializeAsString()));
  }

  Witness witness;

 private:
  void tell(Instant now) {
    const std::string hearsay = book_.hearsay(node_.config(), now).SerializeAsString();
    for (const config::Member* member : node_.config().members()) {
      const mesh::Peer* peer = node_.mesh().find_peer(member->id);
      if (peer != nullptr && peer->reachable)
        node_.mesh().send_message(member->id, mesh::Topic::hearsay, as_bytes(hearsay));
    }
  }

  node::Node& node_;
  ReservationBook book_;
  WillFile wills_;
  Ticker teller_;
};

}  // namespace

std::shared_ptr<Witness> add_registry(node::Node& node) {
  if (node.self().role != config::Role::gateway) hold_unread_records(node);
  const auto registry = std::make_shared<Registry>(node);
  node.mesh().on_receive(mesh::Topic::reservations, std::bind_front(&Registry::on_reservation, registry));
  node.mesh().on_receive(mesh::Topic::hearsay, std::bind_front(&Registry::on_hearsay, registry));
  node.mesh().on_receive(mesh::Topic::renewals, std::bind_front(&Registry::on_renewal, registry));
  node.on_reload([registry] { registry->reconfigure(); });
  return {registry, &registry->witness};
}

}  // namespace seawall::admission
