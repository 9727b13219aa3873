// The names that each service has had. Request rules on any of them hold for it, so that no rename lifts one.
#pragma once

#include <map>

#include "config/mesh_config.hpp"

namespace seawall::identity {

namespace files {
/// Gateways only. Each line has a service's name, and then its former ones.
constexpr const char* kFormerNames = "former-names.txt";
}  // namespace files

/// By present name, the oldest first.
using FormerNames = std::map<std::string, std::vector<std::string>>;

/// Those in the folder's file, if it has one, and each `former_name` of its description.
FormerNames read_former_names(const Path& folder, const config::MeshConfig& mesh);
void write_former_names(const Path& folder, const FormerNames& names);
/// From those of `earlier`. A name that another service has taken is dropped. A service that is removed keeps
/// its names for its return, since `next` may be a draft that no node ever gets.
FormerNames follow_renames(const FormerNames& names, const config::MeshConfig& earlier,
                           const config::MeshConfig& next);

}  // namespace seawall::identity
