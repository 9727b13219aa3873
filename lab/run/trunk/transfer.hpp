// The mesh's keys are made once, on the first machine, which hands its mesh directory to the others over TCP.
// `label` goes in front, and must be the same at both ends.
#pragma once

#include <thread>

#include "lab/run/trunk/sockets.hpp"

namespace seawall::lab::run {

/// Serves the lab's machines, and nobody else, until the thread is stopped. The sockets must outlive it.
std::jthread offer_mesh_directory(const TrunkSockets& sockets, const std::string& label);
void fetch_mesh_directory(const TrunkSockets& sockets, const std::string& label);

}  // namespace seawall::lab::run
