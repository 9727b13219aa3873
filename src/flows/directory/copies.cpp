#include "flows/directory/copies.hpp"

#include "flows/tunnel.hpp"

namespace seawall::flows {

v1::DirectoryMessage make_offer(const mesh::Mesh& mesh, const Directory& directory, Instant now) {
  v1::DirectoryMessage message;
  for (const auto& [id, run] : directory.runs()) {
    // A run near the end of its afterlife is not offered, lest it come back to those who have forgotten it.
    const bool gone =
        run.ended ? now - *run.ended < Directory::kAfterlife - 1min : !is_reachable(mesh, run.gateway);
    if (gone && run.complete) (*message.mutable_offer()->mutable_positions())[id.value] = run.position;
  }
  return message;
}

void offer_to_gateways(mesh::Mesh& mesh, const Directory& directory, Instant now) {
  const v1::DirectoryMessage offer = make_offer(mesh, directory, now);
  if (!offer.has_offer()) return;
  for (const mesh::Peer& gateway : mesh.peers(config::Role::gateway)) {
    if (gateway.reachable)
      mesh.send_message(gateway.id, mesh::Topic::directory, as_bytes(offer.SerializeAsString()));
  }
}

void give_copy(mesh::Mesh& mesh, NodeId to, const Directory& directory, const v1::DirectoryMessage& message,
               Instant now) {
  const RunId id{message.subscribe().run()};
  const Directory::Run* run = directory.find_run(id);
  if (!message.has_subscribe() || run == nullptr) return;
  const std::optional<Update> rest = message.subscribe().has_after()
                                         ? make_catch_up(id, *run, message.subscribe().after(), now)
                                         : std::nullopt;
  rest ? send_update(mesh, to, *rest) : send_snapshot(mesh, to, id, *run, now);
}

void send_snapshot(mesh::Mesh& mesh, NodeId to, RunId id, const Directory::Run& run, Instant now) {
  make_snapshot(id, run, now, [&](const Update& update) { send_update(mesh, to, update); });
}

void send_update(mesh::Mesh& mesh, NodeId to, const Update& update) {
  v1::DirectoryMessage message;
  *message.mutable_update() = update;
  mesh.send_message(to, mesh::Topic::directory, as_bytes(message.SerializeAsString()));
}

}  // namespace seawall::flows
