#include "steering/controller/api.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "steering/planner/planner.hpp"

namespace seawall::steering {
namespace {

using http::Json;
using http::Response;

constexpr int kConflict = 409;
constexpr int kUnavailable = 503;

Json describe_filter(const Upstream& upstream, LinkIndex link) {
  const UpstreamFilter& filter = upstream.filters[link];
  return {{"drops_junk", filter.drop_junk},
          {"known_clients", filter.known_clients.size()},
          {"rest_gbps", filter.rest_bps ? Json(*filter.rest_bps / 1e9) : Json()},
          {"enforcement", to_string(upstream.enforcement[link])}};
}

Json describe_site(const Scheduler& scheduler, SiteIndex site, const ExportActions& orders, Instant now) {
  const State& state = scheduler.state();
  Json links = Json::array();
  for (const LinkIndex link : scheduler.layout().sites[site].links) {
    links.push_back({{"neighbour", scheduler.layout().links[link].name},
                     {"lever", to_string(orders[link])},
                     {"posture", to_string(state.baseline[link])},
                     {"pinned", state.pins[link].has_value()},
                     {"up", scheduler.is_usable(link, now)},
                     {"flap_penalty", std::round(state.history.penalties[link].at(now).cisco)},
                     {"junos_flap_penalty", std::round(state.history.penalties[link].at(now).junos)}});
    if (scheduler.layout().links[link].filter_rules > 0)
      links.back()["flowspec"] = describe_filter(state.upstream, link);
  }
  return {{"name", scheduler.layout().sites[site].name},
          {"drained", static_cast<bool>(state.drained[site])},
          {"links", links}};
}

Json describe_machines(const SiteMachines& machines, const MachineNames& drained, Instant now) {
  Json described = Json::array();
  for (size_t index = 0; const config::Machine& machine : machines.site().machines) {
    described.push_back({{"name", machine.name},
                         {"up", machines.is_up(index++, now)},
                         {"drained", drained.contains(machine.name)}});
  }
  return described;
}

Json describe(Leader& leader, Instant now) {
  const Scheduler& scheduler = leader.scheduler();
  const State& state = scheduler.state();
  const Forecast measured = scheduler.measured();
  const ExportActions orders = state.orders(scheduler.layout());
  const bool attacked = state.overloaded_at && now - *state.overloaded_at < state.hold_down;
  Json described{{"mode", to_string(scheduler.mode())},
                 {"phase", attacked                       ? "attack"
                           : state.shaping_tries_left > 0 ? "shaping"
                                                          : "calm"},
                 {"missed_share", measured.missed_share},
                 {"client_networks", state.clients.networks.size()},
                 {"decisions", Json::array()}};
  for (size_t site = 0; site < scheduler.layout().sites.size(); ++site) {
    Json& entry = described["sites"].emplace_back(describe_site(scheduler, site, orders, now));
    entry["utilisation"] = measured.utilisation[site];
    entry["machines"] = describe_machines(leader.sites()[site], leader.drained_machines(), now);
  }
  for (const Decision& decision : state.decisions) described["decisions"].push_back(describe(decision, now));
  return described;
}

SiteIndex site_named(const std::string& name, const Layout& layout) {
  if (const auto site = layout.find_site(name)) return *site;
  throw InputError("the mesh has no site called \"{}\"", name);
}

/// Takes "MACHINE" or "SITE/MACHINE".
std::optional<std::string> find_machine(const std::string& name, const Leader& leader) {
  for (const SiteMachines& machines : leader.sites()) {
    for (const config::Machine& machine : machines.site().machines) {
      if (name == machine.name || name == machine.site + "/" + machine.name) return machine.name;
    }
  }
  return std::nullopt;
}

std::string machine_named(const std::string& name, const Leader& leader) {
  if (auto machine = find_machine(name, leader)) return std::move(*machine);
  throw InputError("the mesh has no site called \"{}\", and no such machine", name);
}

/// What a call to drain or undrain asks for.
struct DrainRequest {
  DrainRequest(bool drained, const Json& body, Leader& leader) : machines(leader.drained_machines()) {
    for (const std::string& name : body.at("sites").get<std::vector<std::string>>()) {
      if (const auto site = leader.scheduler().layout().find_site(name)) {
        sites.push_back(*site);
        // A machine that was drained among others may now be the whole site, and bear its name.
        const std::vector<config::Machine>& all = leader.sites()[*site].site().machines;
        if (!drained && all.size() == 1 && machines.erase(all[0].name) > 0)
          named_machines.insert(all[0].name);
        continue;
      }
      const std::string machine = machine_named(name, leader);
      named_machines.insert(machine);
      machines.erase(machine);
      if (drained) machines.insert(machine);
    }
  }

  std::vector<SiteIndex> sites;
  MachineNames named_machines;
  MachineNames machines;  ///< All that are to be drained afterwards.
};

std::optional<std::string> machines_objection(const MachineNames& drained, const Leader& leader) {
  for (const SiteMachines& site : leader.sites()) {
    if (auto objection = site.objection(leader.drained_machines(), drained, Clock::now())) return objection;
  }
  return std::nullopt;
}

/// Throws InputError.
void check_machines_may_drain(const MachineNames& drained, const Leader& leader) {
  if (const auto objection = machines_objection(drained, leader)) throw InputError("{}", *objection);
}

Json export_with_machines(Leader& leader) {
  Json plan = export_plan(leader.scheduler().state(), leader.scheduler().layout(), Clock::now());
  for (const std::string& name : leader.drained_machines()) {
    if (find_machine(name, leader)) plan[kDrainedMachinesKey].push_back(name);
  }
  return plan;
}

void import_with_machines(Leader& leader, const Json& plan) {
  State imported = read_exported_plan(plan, leader.scheduler().layout(), Clock::now());
  MachineNames added;
  for (const std::string& name : plan.value(kDrainedMachinesKey, MachineNames())) {
    const bool was_exported = std::ranges::any_of(
        imported.stamps, [&](const auto& site) { return site.second.contains(drain_of(name)); });
    if (was_exported && !find_machine(name, leader)) continue;  // It has since been retired.
    const std::string machine = machine_named(name, leader);
    if (!leader.drained_machines().contains(machine)) added.insert(machine);
  }
  MachineNames drained = leader.drained_machines();
  drained.insert(added.begin(), added.end());
  check_machines_may_drain(drained, leader);
  leader.import(std::move(imported), Clock::now());
  leader.drain_machines(added, true);
}

/// A site's name stands for all its links.
std::vector<LinkIndex> links_of(const Json& body, const Layout& layout) {
  std::vector<LinkIndex> links;
  for (const std::string& name : body.at("links").get<std::vector<std::string>>()) {
    const std::vector<LinkIndex>& all =
        layout.sites[site_named(name.substr(0, name.find('/')), layout)].links;
    if (name.find('/') == std::string::npos) {
      links.insert(links.end(), all.begin(), all.end());
    } else if (const auto link = layout.find_link(name)) {
      links.push_back(*link);
    } else {
      throw InputError("\"{}\" names no neighbour of that site", name);
    }
  }
  return links;
}

std::vector<LinkAction> actions_to_drain(const Scheduler& scheduler, const std::vector<SiteIndex>& sites,
                                         bool drained) {
  std::vector<LinkAction> changes;
  for (const SiteIndex site : sites) {
    for (const LinkIndex link : scheduler.layout().sites[site].links) {
      const ExportAction ordered = scheduler.state().pins[link].value_or(scheduler.state().plan[link]);
      changes.emplace_back(
          link, drained || !scheduler.is_usable(link, Clock::now()) ? ExportAction::withdraw : ordered);
    }
  }
  return changes;
}

/// With the capacities that the sites have while those machines are drained.
std::shared_ptr<const Layout> layout_without(const MachineNames& drained, Leader& leader) {
  auto layout = std::make_shared<Layout>(leader.scheduler().layout());
  for (size_t site = 0; site < layout->sites.size(); ++site) {
    const SiteReport whole = leader.sites()[site].sum(drained, Clock::now());
    layout->sites[site].capacity_bps = whole.capacity_bps;
    layout->sites[site].capacity_pps = whole.capacity_pps;
  }
  return layout;
}

/// Why the drain should not go ahead, if there is a reason.
std::optional<std::string> objection_to(const Prospect& forecast, const Layout& layout) {
  constexpr double kTolerableMisses = 0.002;
  const std::vector<double>& after = forecast.after.utilisation;
  const auto fullest = std::ranges::max_element(after);
  const bool overloads = *fullest > 1 && std::ranges::max(forecast.before.utilisation) <= 1;
  if (!overloads && forecast.after.missed_share - forecast.before.missed_share <= kTolerableMisses)
    return std::nullopt;
  return fmt::format(
      "the load would not fit: {} would be {:.0f}% full, and {:.1f}% of requests late rather than {:.1f}%",
      layout.sites[fullest - after.begin()].name, 100 * *fullest, 100 * forecast.after.missed_share,
      100 * forecast.before.missed_share);
}

/// A withdrawn link may always return, since it has no route to lose.
void refuse_damping(const Scheduler& scheduler, const ExportActions& orders, Instant now) {
  const ExportActions present = scheduler.state().orders(scheduler.layout());
  for (size_t link = 0; link < orders.size(); ++link) {
    if (present[link] == ExportAction::withdraw || !scheduler.is_usable(link, now)) continue;
    if (!scheduler.state().history.penalties[link].affords(present[link], orders[link], now)) {
      throw InputError("{} has changed so often that its neighbour may damp the route: wait, or force it",
                       scheduler.layout().link_name(link));
    }
  }
}

void refuse_if_deaf(const config::Machine& machine, const Hearsay& hearsay) {
  if (!hearsay.is_deaf(machine.id)) return;
  throw InputError(
      "{} would go on announcing: gateways reach it, but it hears no orders from this controller; reload "
      "its mesh.toml, or stop it",
      machine.name);
}

void check_all_hear(const DrainRequest& wanted, const Leader& leader, const Hearsay& hearsay) {
  for (size_t site = 0; site < leader.sites().size(); ++site) {
    for (const config::Machine& machine : leader.sites()[site].site().machines) {
      if (std::ranges::count(wanted.sites, site) > 0 || wanted.named_machines.contains(machine.name))
        refuse_if_deaf(machine, hearsay);
    }
  }
}

/// Without an action, unpins.
void pin(Leader& leader, const Hearsay& hearsay, const Json& body, std::optional<ExportAction> action) {
  Scheduler& scheduler = leader.scheduler();
  const std::vector<LinkIndex> links = links_of(body, scheduler.layout());
  const bool force = body.value("force", false);
  const Instant now = Clock::now();
  if (!force) {
    for (const LinkIndex link : action == ExportAction::withdraw ? links : std::vector<LinkIndex>()) {
      for (const config::Machine& machine :
           leader.sites()[scheduler.layout().links[link].site].site().machines)
        refuse_if_deaf(machine, hearsay);
    }
    // The scheduler's graver refusal comes first, or forcing the pin would pass it unseen.
    Scheduler trial = scheduler;
    trial.pin(links, action, false, now);
    refuse_damping(scheduler, trial.state().orders(scheduler.layout()), now);
  }
  scheduler.pin(links, action, force, now);
}

class Api {
 public:
  Api(Services& services, std::function<Leader*()> find_leader)
      : services_(services), find_leader_(std::move(find_leader)) {}

  /// Null, having answered, unless this controller leads and has heard from the sites.
  [[nodiscard]] Leader* leader_or_refuse(const http::Respond& respond) const {
    Leader* leader = find_leader_();
    if (leader != nullptr && leader->scheduler().is_informed()) return leader;
    respond(Response::error(kUnavailable, "steering is changing hands; try again"));
    return nullptr;
  }

  void add_read(const std::string& path, std::function<Json(Leader&)> read,
                RefuseExport refuse = nullptr) const {
    services_.node.api().add("GET", path,
                             [api = *this, read = std::move(read), refuse = std::move(refuse)](
                                 const http::Request&, http::Respond respond) {
                               Leader* leader = api.leader_or_refuse(respond);
                               if (leader == nullptr) return;
                               auto refusal =
                                   refuse ? refuse(leader->imported(), leader->doubted(), leader->awaited())
                                          : std::nullopt;
                               respond(refusal ? std::move(*refusal) : Response::json(read(*leader)));
                             });
  }

  void add_command(const std::string& path, std::function<void(Leader&, const Json&)> command) const {
    services_.node.api().add(
        "POST", path,
        [api = *this, command = std::move(command)](const http::Request& request, http::Respond respond) {
          Leader* leader = api.leader_or_refuse(respond);
          if (leader == nullptr) return;
          command(*leader, request.body.empty() ? Json::object() : request.json());
          spdlog::info("steering: {} by {}", request.path, request.user);
          commit(*leader, std::move(respond));
        });
  }

  /// Drains or undrains, once a forecast has raised no objection.
  void drain(bool drained, const http::Request& request, const http::Respond& respond) const {
    Leader* leader = leader_or_refuse(respond);
    if (leader == nullptr) return;
    const Json body = request.json();
    const Scheduler& scheduler = leader->scheduler();
    const DrainRequest wanted(drained, body, *leader);
    spdlog::info("steering: {} {} by {}", request.path, body.at("sites").dump(), request.user);
    if (body.value("force", false)) return finish_drain(drained, body, respond);
    if (const auto objection = machines_objection(wanted.machines, *leader))
      return respond(Response::error(kConflict, *objection));
    Situation situation = scheduler.situation(Goal::relieve, Clock::now());
    situation.layout = layout_without(leader->drained_machines(), *leader);
    const auto resized = layout_without(wanted.machines, *leader);
    if (wanted.sites.empty() && (!drained || *resized == *situation.layout))
      return finish_drain(drained, body, respond);
    services_.planners.run(
        [situation, resized, changes = actions_to_drain(scheduler, wanted.sites, drained),
         replan = scheduler.mode() == Mode::automatic] {
          return objection_to(look_ahead(situation, changes, replan, resized), *situation.layout);
        },
        [api = *this, body, respond, drained, others = scheduler.state().drained,
         machines = leader->drained_machines()](const Outcome<std::optional<std::string>>& objection) {
          if (!objection.value) return respond(Response::error(500, objection.error));
          if (*objection.value) return respond(Response::error(kConflict, **objection.value));
          // Two drains that each fit may not fit together.
          Leader* present = api.leader_or_refuse(respond);
          if (present == nullptr) return;
          if (present->scheduler().state().drained != others || present->drained_machines() != machines)
            return respond(Response::error(kUnavailable, "another drain came first; try again"));
          api.finish_drain(drained, body, respond);
        });
  }

 private:
  void finish_drain(bool drained, const Json& body, const http::Respond& respond) const {
    Leader& leader = *find_leader_();
    try {
      DrainRequest wanted(drained, body, leader);
      const bool force = body.value("force", false);
      if (!force) check_machines_may_drain(wanted.machines, leader);
      if (!force && drained) check_all_hear(wanted, leader, services_.hearsay);
      leader.scheduler().drain(wanted.sites, drained, force, Clock::now());
      leader.drain_machines(wanted.named_machines, drained);
    } catch (const InputError& error) {
      return respond(Response::error(kConflict, error.what()));
    }
    commit(leader, respond);
  }

  static void commit(Leader& leader, http::Respond respond) {
    leader.commit([respond = std::move(respond), described = describe(leader, Clock::now())](bool stored) {
      respond(stored ? Response::json(described)
                     : Response::error(kUnavailable, "the leader changed; try again"));
    });
  }

  Services& services_;
  std::function<Leader*()> find_leader_;
};

}  // namespace

void add_routes(Services& services, std::function<Leader*()> find_leader) {
  const Api api(services, std::move(find_leader));
  api.add_read("/v1/steering", [](Leader& leader) { return describe(leader, Clock::now()); });
  api.add_read("/v1/steering/plan", export_with_machines, services.refuse_export);
  api.add_command("/v1/steering/plan", import_with_machines);
  api.add_command("/v1/steering/mode", [](Leader& leader, const Json& body) {
    leader.set_mode(config::parse_steering_mode(body.at("mode").get<std::string>()));
  });
  api.add_command("/v1/steering/pin", [&services](Leader& leader, const Json& body) {
    pin(leader, services.hearsay, body, parse_action(body.at("lever").get<std::string>()));
  });
  api.add_command("/v1/steering/unpin", [&services](Leader& leader, const Json& body) {
    pin(leader, services.hearsay, body, std::nullopt);
  });
  api.add_command("/v1/steering/reshape", [](Leader& leader, const Json&) { leader.scheduler().reshape(); });
  services.node.api().add("POST", "/v1/steering/drain", std::bind_front(&Api::drain, api, true));
  services.node.api().add("POST", "/v1/steering/undrain", std::bind_front(&Api::drain, api, false));
}

}  // namespace seawall::steering
