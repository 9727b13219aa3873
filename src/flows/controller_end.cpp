#include "flows/controller_end.hpp"

#include "flows/directory/copies.hpp"

namespace seawall::flows {

ControllerEnd::ControllerEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config)
    : mesh_(mesh),
      witness_(mesh, config),
      subscriber_(mesh, config, directory_),
      ticker_(loop, Witness::kPeriod, [this](Instant now) { tick(now); }) {
  mesh.on_session([this](const mesh::Peer& peer) { subscriber_.handle_session(peer, Clock::now()); });
  mesh.on_receive(mesh::Topic::directory, [this](const mesh::Peer& from, ByteView payload) {
    const auto message = mesh::decode<v1::DirectoryMessage>(payload);
    if (!message || from.role != config::Role::gateway) return;
    give_copy(mesh_, from.id, directory_, *message, Clock::now());
    subscriber_.handle(from, *message, Clock::now());
  });
}

void ControllerEnd::tick(Instant now) {
  witness_.tick();
  subscriber_.tick(now);
  if (now < next_offer_) return;
  next_offer_ = now + kOfferPeriod;
  offer_to_gateways(mesh_, directory_, now);
}

}  // namespace seawall::flows
