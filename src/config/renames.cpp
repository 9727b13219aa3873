#include "config/renames.hpp"

#include <algorithm>

namespace seawall::config {

std::string name_before_rename(const MeshConfig& mesh, const Service& service) {
  const auto former_name = [&](const Service& one) {
    const auto found = mesh.gateway.services.find(one.name);
    return found == mesh.gateway.services.end() ? std::string() : found->second.keys.former_name;
  };
  const std::string name = former_name(service);
  const auto is_meant = [&](const Service& one) { return one.name == name || former_name(one) == name; };
  return !name.empty() && std::ranges::count_if(mesh.services, is_meant) == 1 ? name : service.name;
}

}  // namespace seawall::config
