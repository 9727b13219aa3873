// What the history and the traffic are told about the world.
#pragma once

#include "lab/traffic/stage.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::run {

history::Setup setup_of(const world::Layout& layout, std::string_view policy);
std::vector<traffic::SourceNetwork> source_networks(const world::Layout& layout);
traffic::Stage stage_of(world::World& world, const Path& out);

}  // namespace seawall::lab::run
