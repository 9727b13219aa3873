#include "identity/former_names.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "config/clients.hpp"
#include "config/key_scope.hpp"

namespace seawall::identity {
namespace {

using config::MeshConfig;
using config::Service;

void add_once(std::vector<std::string>& names, const std::string& name) {
  if (std::ranges::count(names, name) == 0) names.push_back(name);
}

bool has_service(const MeshConfig& mesh, const std::string& name) {
  return std::ranges::count(mesh.services, name, &Service::name) > 0;
}

/// What ties a service to an earlier one, the weakest first.
enum class Tie : std::uint8_t { none, servers, clients, name };

/// A service without keys needs no `former_name`. It is known by having taken over the other's clients or
/// servers.
Tie tie_of(const MeshConfig& next, const Service& service, const MeshConfig& earlier, const Service& old) {
  const std::string stated = config::key_settings(next, service.name).former_name;
  if (service.name == old.name ||
      (stated == old.name && stated != config::key_settings(earlier, service.name).former_name))
    return Tie::name;
  if (has_service(earlier, service.name) || has_service(next, old.name)) return Tie::none;
  const auto has_its_servers = [&](const config::Origin& origin) {
    const config::Origin* before = earlier.find_origin(origin.name);
    return before != nullptr && before->applications.at(old.name) == origin.applications.at(service.name);
  };
  if (service.endpoint == old.endpoint &&
      config::share_a_host(config::clients_of(next, service), config::clients_of(earlier, old)))
    return Tie::clients;
  return std::ranges::any_of(next.origins, has_its_servers) ? Tie::servers : Tie::none;
}

/// A tie counts unless both have stronger ones, so a service can still be split or merged.
bool succeeds(const MeshConfig& next, const Service& service, const MeshConfig& earlier, const Service& old) {
  const Tie tie = tie_of(next, service, earlier, old);
  const auto is_nearer_heir = [&](const Service& other) { return tie_of(next, other, earlier, old) > tie; };
  const auto is_nearer_forebear = [&](const Service& other) {
    return tie_of(next, service, earlier, other) > tie;
  };
  return tie != Tie::none && (std::ranges::none_of(next.services, is_nearer_heir) ||
                              std::ranges::none_of(earlier.services, is_nearer_forebear));
}

}  // namespace

FormerNames read_former_names(const Path& folder, const MeshConfig& mesh) {
  FormerNames names;
  const std::string text =
      exists(folder / files::kFormerNames) ? read_file(folder / files::kFormerNames) : "";
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (!words.empty()) names[words[0]].assign(words.begin() + 1, words.end());
  }
  for (const Service& service : mesh.services) {
    const std::string stated = config::key_settings(mesh, service.name).former_name;
    std::vector<std::string>& own = names[service.name];
    if (!stated.empty()) add_once(own, stated);
  }
  return names;
}

void write_former_names(const Path& folder, const FormerNames& names) {
  std::string text;
  for (const auto& [name, former] : names) text += name + " " + absl::StrJoin(former, " ") + "\n";
  write_file(folder / files::kFormerNames, text);
}

FormerNames follow_renames(const FormerNames& names, const MeshConfig& earlier, const MeshConfig& next) {
  FormerNames followed;
  for (const Service& service : next.services) {
    const auto inherit = [&](const std::string& name) {
      if (!has_service(next, name)) add_once(followed[service.name], name);
    };
    const auto inherit_from = [&](const std::string& name) {
      if (const auto found = names.find(name); found != names.end())
        std::ranges::for_each(found->second, inherit);
    };
    inherit_from(service.name);  // a run that was cut short may have written its names already
    for (const Service& old : earlier.services) {
      if (!succeeds(next, service, earlier, old)) continue;
      inherit_from(old.name);
      inherit(old.name);
    }
  }
  const auto has_heir = [&](const std::string& name) {
    return std::ranges::any_of(followed,
                               [&](const auto& one) { return std::ranges::count(one.second, name) > 0; });
  };
  FormerNames absent;
  for (const auto& [name, former] : names) {
    if (has_service(next, name) || has_heir(name)) continue;
    for (const std::string& old : former) {
      if (!has_service(next, old)) absent[name].push_back(old);
    }
  }
  followed.merge(absent);
  return followed;
}

}  // namespace seawall::identity
