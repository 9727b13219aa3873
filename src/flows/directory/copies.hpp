// A run that is gone cannot speak for itself, so whoever has a copy of its flows offers it. Gateways offer to
// everyone, and other nodes to gateways, which may all have lost theirs.
#pragma once

#include "flows/directory/directory.hpp"

namespace seawall::flows {

constexpr Duration kOfferPeriod = 1s;

/// Empty if there is nothing to offer.
v1::DirectoryMessage make_offer(const mesh::Mesh& mesh, const Directory& directory, Instant now);
void offer_to_gateways(mesh::Mesh& mesh, const Directory& directory, Instant now);
/// Does nothing unless the message asks for a run that the directory has.
void give_copy(mesh::Mesh& mesh, NodeId to, const Directory& directory, const v1::DirectoryMessage& message,
               Instant now);
void send_snapshot(mesh::Mesh& mesh, NodeId to, RunId id, const Directory::Run& run, Instant now);
void send_update(mesh::Mesh& mesh, NodeId to, const Update& update);

}  // namespace seawall::flows
