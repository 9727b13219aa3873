// For a caller that has put a mesh's description together from several files.
#pragma once

#include "config/mesh_config.hpp"
#include "config/toml_table.hpp"

namespace seawall::config {

/// Like parse_mesh_config(). Relative paths count from `folder`.
MeshConfig read_mesh_config(TomlTable root, const Path& folder);

}  // namespace seawall::config
