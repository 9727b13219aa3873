#include "controller/site_status.hpp"

#include "controller/report_field.hpp"

namespace seawall::controller {
namespace {

using http::Json;

/// A machine's entry for a neighbour, in one of its lists.
Json entry_for(const config::Neighbour& neighbour, const Json& machine, const char* list) {
  for (const Json& entry : field(machine, list, Json::array())) {
    if (field<std::string>(entry, "/neighbour", "") == neighbour.name) return entry;
  }
  return Json::object();
}

void add_neighbour(Json& site, const config::Neighbour& neighbour, const std::vector<Json>& machines) {
  double gbps = 0;
  double mpps = 0;
  bool established = false;
  bool exporting = false;
  std::string action;
  for (const Json& machine : machines) {
    const Json link = entry_for(neighbour, machine, "/steering/links");
    const Json session = entry_for(neighbour, machine, "/bgp/sessions");
    gbps += field(link, "/offered_gbps", 0.0);
    mpps += field(link, "/offered_mpps", 0.0);
    action = field(link, "/lever", action);
    established |= field(session, "/established", false);
    exporting |= field(session, "/exporting", false);
  }
  site["steering"]["links"].push_back(
      {{"neighbour", neighbour.name}, {"lever", action}, {"offered_gbps", gbps}, {"offered_mpps", mpps}});
  site["bgp"]["sessions"].push_back(
      {{"neighbour", neighbour.name}, {"established", established}, {"exporting", exporting}});
}

/// Of the machines that are up, of which there is at least one.
void add_sums(Json& entry, const config::Site& site, const std::vector<Json>& machines) {
  for (const config::Neighbour& neighbour : site.neighbours) add_neighbour(entry, neighbour, machines);
  double lease_s = 0;
  std::uint64_t enforced = UINT64_MAX;
  bool count_only = false;
  entry["lacks"] = Json::array();
  for (const Json& machine : machines) {
    lease_s = std::max(lease_s, field(machine, "/rules/lease_s", 0.0));
    enforced = std::min(enforced, field<std::uint64_t>(machine, "/rules/enforced", 0));
    count_only |= field(machine, "/filter/count_only", false);
    for (const std::string& need : field(machine, "/lacks", std::vector<std::string>()))
      entry["lacks"].push_back(need + " at " + machine.at("name").get<std::string>());
  }
  entry["rules"] = {{"lease_s", lease_s}, {"enforced", enforced}};
  entry["filter"] = {{"count_only", count_only}};
}

bool is_in_service(const Json& machine) {
  return field(machine, "/bgp/may_announce", false) && !field(machine, "/steering/drained", false);
}

}  // namespace

Json describe_site(const config::Site& site, std::vector<Json> machines) {
  for (Json& machine : machines) {
    machine["capacity_gbps"] = site.gbps_with(1);
    machine["capacity_mpps"] = site.mpps_with(1);
  }
  if (site.machines.size() == 1 && site.machines.front().name == site.name) return machines.front();

  Json entry{{"name", site.name}, {"location", machines.front().at("location")}, {"machines", machines}};
  std::erase_if(machines, [](const Json& machine) { return !machine.at("up").get<bool>(); });
  entry["up"] = !machines.empty();
  if (!machines.empty()) add_sums(entry, site, machines);
  const size_t serving = std::ranges::count_if(machines, is_in_service);
  entry["machines_in_service"] = serving;
  entry["capacity_gbps"] = site.gbps_with(serving > 0 ? serving : site.machines.size());
  entry["capacity_mpps"] = site.mpps_with(serving > 0 ? serving : site.machines.size());
  return entry;
}

}  // namespace seawall::controller
