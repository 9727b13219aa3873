#include "steering/renames.hpp"

namespace seawall::steering {
namespace {

using nlohmann::json;
/// From the old name to the new.
using Renames = std::map<std::string, std::string>;

/// The entries directly under that prefix, without it.
Addresses under(const std::string& prefix, const Addresses& all) {
  Addresses some;
  for (const auto& [name, addresses] : all) {
    if (name.starts_with(prefix) && name.find('/', prefix.size()) == std::string::npos)
      some[name.substr(prefix.size())] = addresses;
  }
  return some;
}

/// A name that keeps any of its addresses is the same as ever, whatever machines it gains or loses.
Renames find_renames(const Addresses& before, const Addresses& after) {
  const auto passed = [&](const std::string& from, const std::string& to) {
    return before.contains(from) && after.contains(to) &&
           std::ranges::any_of(before.at(from), [&](const auto& one) { return after.at(to).contains(one); });
  };
  Renames renames;
  for (const auto& [from, unused] : before) {
    if (passed(from, from)) continue;
    for (const auto& [to, also_unused] : after) {
      if (passed(from, to) && !passed(to, to)) renames.try_emplace(from, to);
    }
  }
  return renames;
}

/// All at once, since names may have been swapped.
void rename_keys(json& object, const Renames& renames) {
  json moved = json::object();
  for (const auto& [from, to] : renames) {
    if (!object.contains(from)) continue;
    moved[to] = object.at(from);
    object.erase(from);
  }
  object.update(moved);
}

}  // namespace

std::string ends_of(const config::Neighbour& session) {
  return session.local_address.to_string() + " " + session.address.to_string();
}

Addresses addresses_of(const std::vector<config::Site>& sites) {
  Addresses addresses;
  for (const config::Site& site : sites) {
    for (const config::Machine& machine : site.machines) {
      addresses[site.name].insert(machine.address.to_string());
      for (const config::Neighbour& session : machine.neighbours)
        addresses[site.name + "/" + session.name].insert(ends_of(session));
    }
  }
  return addresses;
}

json follow_renames(json saved, const Addresses& before, const Addresses& after) {
  if (before.empty()) return saved;
  const auto new_name = [](const Renames& renames, const std::string& name) {
    return renames.contains(name) ? renames.at(name) : name;
  };
  const Renames sites = find_renames(under("", before), under("", after));
  json& stamps = saved.at("stamps");
  rename_keys(stamps, sites);
  for (json& name : saved.at("drained")) name = new_name(sites, name);
  Renames links;
  for (const auto& [old_site, unused] : under("", before)) {
    const std::string site = new_name(sites, old_site);
    const std::string old_prefix = old_site + "/";
    const std::string prefix = site + "/";
    const Addresses had = under(old_prefix, before);
    const Renames neighbours = find_renames(had, under(prefix, after));
    if (stamps.contains(site)) rename_keys(stamps.at(site), neighbours);
    for (const auto& [name, also_unused] : had)
      links[old_prefix + name] = prefix + new_name(neighbours, name);
  }
  std::erase_if(links, [](const auto& link) { return link.first == link.second; });
  for (const char* part : {"plan", "posture", "pins"}) rename_keys(saved.at(part), links);
  return saved;
}

}  // namespace seawall::steering
