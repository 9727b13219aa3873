#include "steering/renames.hpp"

#include "steering/state.hpp"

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

/// All at once, since names may have been swapped. What a new name's last bearer left behind is dropped.
void rename_keys(json& object, const Renames& renames) {
  json moved = json::object();
  for (const auto& [from, to] : renames) {
    if (!object.contains(from)) continue;
    moved[to] = object.at(from);
    object.erase(from);
  }
  for (const auto& [from, to] : renames) object.erase(to);
  object.update(moved);
}

void rename_elements(json& names, const Renames& renames) {
  json object = json::object();
  for (const json& name : names) object[name.get<std::string>()] = true;
  rename_keys(object, renames);
  names = json::array();
  for (const auto& entry : object.items()) names.push_back(entry.key());
}

std::pair<json, json> rank(const json& stamp) {
  return {stamp.at("term"), stamp.at("count")};
}

/// An old name keeps its stamp too, or its siblings' orders would bring its drain back.
void pass_on_machine_stamps(json& stamps, const Renames& machines) {
  const json before = stamps;
  for (const auto& [from, to] : machines) {
    const auto old = before.find(drain_of(from));
    if (old == before.end()) continue;
    json& stamp = stamps[drain_of(to)];
    if (stamp.is_null() || rank(stamp) < rank(*old)) stamp = *old;
  }
}

/// A site refuses orders whose stamp for a name has fallen, so a removed neighbour's stays if it is higher.
void rename_stamps(json& stamps, const Renames& renames) {
  const json before = stamps;
  rename_keys(stamps, renames);
  for (const auto& [from, to] : renames) {
    if (!before.contains(to) || renames.contains(to)) continue;
    if (!stamps.contains(to) || rank(stamps.at(to)) < rank(before.at(to))) stamps[to] = before.at(to);
  }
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
      addresses[site.name + "/" + drain_of(machine.name)].insert(machine.address.to_string());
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
  rename_elements(saved.at("drained"), sites);
  Renames all_machines;
  Renames links;
  for (const auto& [old_site, unused] : under("", before)) {
    const std::string site = new_name(sites, old_site);
    const std::string old_prefix = old_site + "/";
    const std::string prefix = site + "/";
    const Addresses had = under(old_prefix, before);
    const Renames neighbours = find_renames(had, under(prefix, after));
    if (stamps.contains(site)) rename_stamps(stamps.at(site), neighbours);
    Renames machines =
        find_renames(under(old_prefix + kMachineMark, before), under(prefix + kMachineMark, after));
    if (stamps.contains(site)) pass_on_machine_stamps(stamps.at(site), machines);
    all_machines.merge(machines);
    for (const auto& [name, also_unused] : had)
      links[old_prefix + name] = prefix + new_name(neighbours, name);
  }
  if (saved.contains(kDrainedMachinesKey)) rename_elements(saved.at(kDrainedMachinesKey), all_machines);
  std::erase_if(links, [](const auto& link) { return link.first == link.second; });
  for (const char* part : {"plan", "posture", "pins"}) rename_keys(saved.at(part), links);
  return saved;
}

}  // namespace seawall::steering
