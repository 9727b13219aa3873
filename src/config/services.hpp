// The [[service]] tables of mesh.toml, and the applications that origins name for them.
#pragma once

#include "config/mesh_config.hpp"
#include "config/toml_table.hpp"

namespace seawall::config {

/// Reads how a service is spoken to and chosen, once it has its name and endpoint. Refuses one that clients
/// could not tell from the `earlier` ones. Relative paths start at `folder`.
void read_front(TomlTable& table, Service& service, const std::vector<Service>& earlier, const Path& folder);

/// "10.1.0.5:8080" or "pay.internal:8080".
Application read_application_address(const TomlValue& value);

}  // namespace seawall::config
