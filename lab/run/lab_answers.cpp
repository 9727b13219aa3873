// What a running lab says to `exec`, `ctl`, `do` and `show`.
#include "base/error.hpp"
#include "lab/run/lab.hpp"
#include "lab/world/mesh/description.hpp"

namespace seawall::lab::run {

void Lab::answer(const Json& question, const ControlServer::Respond& respond) {
  const std::string ask = question.value("ask", "");
  if (ask == "host") return respond(describe_host(question));
  if (ask == "show") return respond(describe(network_in(question)));
  if (ask != "do") throw InputError("this lab was started by another version of seawall-lab");
  improvise(question.at("words"), respond);
}

world::NetworkIndex Lab::network_in(const Json& question) const {
  const auto network = question.value("network", std::int64_t{layout_.home_network()});
  if (network < 0 || network >= std::ssize(layout_.topology.networks)) {
    throw InputError("this lab's networks are numbered from 0 to {}", layout_.topology.networks.size() - 1);
  }
  return network;
}

Json Lab::describe_host(const Json& question) {
  Json answer{{"program", options_.program}};
  if (!question.contains("node")) {
    if (trunk_ && layout_.placement.machine != 0) throw InputError("visitors run on the first machine");
    answer["process"] = world_.outside().visitor(network_in(question)).init_pid();
    answer["environment"] = {"SEAWALL_URL=" + layout_.service_url(),
                             "SEAWALL_CA=" + world::service_ca().string()};
    return answer;
  }
  const std::string name = question["node"] == "console" ? layout_.stations()[layout_.console()].name
                                                         : question["node"].get<std::string>();
  for (const auto& [station, node] : world_.fleet()) {
    if (layout_.stations()[station].name != name) continue;
    if (node.host() == nullptr) throw InputError("{} has no power", name);
    answer["process"] = node.host()->init_pid();
    answer["environment"] =
        world::operator_environment(layout_.stations()[station].is_node() ? name : "admin");
    return answer;
  }
  throw InputError("this lab has no node named {}: `seawall-lab show` lists them", name);
}

Json Lab::describe(world::NetworkIndex network) {
  const world::LinkIndex link = world_.routing().route(network).link;
  Json answer{{"url", layout_.service_url()},
              {"dashboard", options_.dashboard.url},
              {"time_s", to_seconds(Clock::now() - zero())},
              {"flood_pps", world_.flood_pps()},
              {"network",
               {{"index", network},
                {"address", IpAddress::from_v4(layout_.visitor_address(network)).to_string()},
                {"site", nullptr}}}};
  if (link != internet::kNoLink) answer["network"]["site"] = layout_.topology.links[link].site;

  const auto clients = world_.by_site(world_.outside().open_connections());
  for (const auto& [index, node] : world_.fleet()) {
    const world::Station& station = layout_.stations()[index];
    if (!station.is_node()) continue;
    Json entry{{"name", station.name},
               {"target", fmt::format("{}:{}", to_string(station.role), station.index)},
               {"region", to_string(station.region)},
               {"address", station.address.to_string()},
               {"running", node.is_running()}};
    if (station.role == world::Role::site) {
      const world::SiteIndex site = layout_.site_of(index);
      if (layout_.site_size() > 1) entry["target"] = fmt::format("machine:{}", index);
      entry["load"] = world_.congestion().utilisation(site);
      entry["connections"] = static_cast<int>(clients[site] / layout_.site_size());
      for (const world::LinkIndex each : layout_.topology.sites[site].links) {
        const internet::Announcement prepends = world_.routing().announcements()[each];
        entry["prepends"].push_back(prepends ? Json(*prepends) : Json());
      }
    }
    answer["nodes"].push_back(std::move(entry));
  }
  return answer;
}

void Lab::improvise(const std::vector<std::string>& words, const ControlServer::Respond& respond) {
  if (!options_.interactive)
    throw InputError("this lab is playing a scenario: `do` is for one started by `up`");
  const auto done = [respond](const std::string& text) { respond({{"done", text}}); };
  if (!words.empty() && words.front() == "attack") {
    const scenario::Attack attack =
        scenario::parse_attack({words.begin() + 1, words.end()}, options_.scenario);
    if (attack.connections_per_s > 0) throw InputError("bots need an [[attack]] in the file of `up --play`");
    world_.add_attack(attack, Clock::now());
    return done(fmt::format("attack with {:g} packets/s and {:g} Mbit/s for {:g} s",
                            attack.mpps * 1e6 / layout_.flood_scale, attack.gbps * 1e3 / layout_.flood_scale,
                            attack.end_s - attack.start_s));
  }
  const scenario::Event event = scenario::parse_event(words, options_.scenario);
  const auto carry_out = [this, event, done] { director_.improvise(event, done); };
  if (event.action == scenario::Action::demand && clients_ != Clients::playing) {
    awaiting_clients_.emplace_back(carry_out);
  } else {
    carry_out();
  }
}

}  // namespace seawall::lab::run
