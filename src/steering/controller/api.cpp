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

Json describe_site(const Helm& helm, SiteIndex site, const Levers& orders, Instant now) {
  const State& state = helm.state();
  Json links = Json::array();
  for (const LinkIndex link : helm.layout().sites[site].links) {
    links.push_back({{"neighbour", helm.layout().links[link].name},
                     {"lever", to_string(orders[link])},
                     {"posture", to_string(state.posture[link])},
                     {"pinned", state.pins[link].has_value()},
                     {"up", helm.is_usable(link, now)},
                     {"flap_penalty", std::round(state.history.penalties[link].at(now).cisco)},
                     {"junos_flap_penalty", std::round(state.history.penalties[link].at(now).junos)}});
  }
  return {{"name", helm.layout().sites[site].name},
          {"drained", static_cast<bool>(state.drained[site])},
          {"links", links}};
}

Json describe(const Helm& helm, Instant now) {
  const State& state = helm.state();
  const Forecast measured = helm.measured();
  const Levers orders = state.orders(helm.layout());
  const bool attacked = state.overloaded_at && now - *state.overloaded_at < state.hold_down;
  Json described{{"mode", to_string(helm.mode())},
                 {"phase", attacked                       ? "attack"
                           : state.shaping_tries_left > 0 ? "shaping"
                                                          : "calm"},
                 {"missed_share", measured.missed_share},
                 {"client_networks", state.clients.networks.size()},
                 {"decisions", Json::array()}};
  for (size_t site = 0; site < helm.layout().sites.size(); ++site) {
    described["sites"].emplace_back(describe_site(helm, site, orders, now))["utilisation"] =
        measured.utilisation[site];
  }
  for (const Decision& decision : state.decisions) described["decisions"].push_back(describe(decision, now));
  return described;
}

SiteIndex site_named(const std::string& name, const Layout& layout) {
  if (const auto site = layout.find_site(name)) return *site;
  throw InputError("the mesh has no site called \"{}\"", name);
}

std::vector<SiteIndex> sites_of(const Json& body, const Layout& layout) {
  std::vector<SiteIndex> sites;
  for (const std::string& name : body.at("sites").get<std::vector<std::string>>())
    sites.push_back(site_named(name, layout));
  return sites;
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

std::vector<Pull> pulls_to_drain(const Helm& helm, const std::vector<SiteIndex>& sites, bool drained) {
  std::vector<Pull> pulls;
  for (const SiteIndex site : sites) {
    for (const LinkIndex link : helm.layout().sites[site].links) {
      const Lever ordered = helm.state().pins[link].value_or(helm.state().plan[link]);
      pulls.emplace_back(link, drained || !helm.is_usable(link, Clock::now()) ? Lever::withdraw : ordered);
    }
  }
  return pulls;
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
void refuse_damping(const Helm& helm, const Levers& orders, Instant now) {
  const Levers present = helm.state().orders(helm.layout());
  for (size_t link = 0; link < orders.size(); ++link) {
    if (present[link] == Lever::withdraw || !helm.is_usable(link, now)) continue;
    if (!helm.state().history.penalties[link].affords(present[link], orders[link], now)) {
      throw InputError("{} has changed so often that its neighbour may damp the route: wait, or force it",
                       helm.layout().link_name(link));
    }
  }
}

/// Without a lever, unpins.
void pin(Helm& helm, const Json& body, std::optional<Lever> lever) {
  const std::vector<LinkIndex> links = links_of(body, helm.layout());
  const bool force = body.value("force", false);
  const Instant now = Clock::now();
  if (!force) {
    // The helm's graver refusal comes first, or forcing the pin would pass it unseen.
    Helm trial = helm;
    trial.pin(links, lever, false, now);
    refuse_damping(helm, trial.state().orders(helm.layout()), now);
  }
  helm.pin(links, lever, force, now);
}

class Api {
 public:
  Api(Services& services, std::function<Leader*()> find_leader)
      : services_(services), find_leader_(std::move(find_leader)) {}

  /// Null, having answered, unless this controller leads and has heard from the sites.
  [[nodiscard]] Leader* leader_or_refuse(const http::Respond& respond) const {
    Leader* leader = find_leader_();
    if (leader != nullptr && leader->helm().is_informed()) return leader;
    respond(Response::error(kUnavailable, "steering is changing hands; try again"));
    return nullptr;
  }

  void add_read(const std::string& path, std::function<Json(const Helm&)> read,
                RefuseExport refuse = nullptr) const {
    services_.node.api().add("GET", path,
                             [api = *this, read = std::move(read), refuse = std::move(refuse)](
                                 const http::Request&, http::Respond respond) {
                               Leader* leader = api.leader_or_refuse(respond);
                               if (leader == nullptr) return;
                               auto refusal = refuse ? refuse(leader->imported()) : std::nullopt;
                               respond(refusal ? std::move(*refusal) : Response::json(read(leader->helm())));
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
    const Helm& helm = leader->helm();
    const std::vector<SiteIndex> sites = sites_of(body, helm.layout());
    spdlog::info("steering: {} {} by {}", request.path, body.at("sites").dump(), request.user);
    if (body.value("force", false)) return finish_drain(drained, body, respond);
    const Situation situation = helm.situation(Goal::relieve, Clock::now());
    services_.planners.run(
        [situation, pulls = pulls_to_drain(helm, sites, drained), replan = helm.mode() == Mode::automatic] {
          return objection_to(look_ahead(situation, pulls, replan), *situation.layout);
        },
        [api = *this, body, respond, drained,
         others = helm.state().drained](const Outcome<std::optional<std::string>>& objection) {
          if (!objection.value) return respond(Response::error(500, objection.error));
          if (*objection.value) return respond(Response::error(kConflict, **objection.value));
          // Two drains that each fit may not fit together.
          Leader* present = api.leader_or_refuse(respond);
          if (present == nullptr) return;
          if (present->helm().state().drained != others)
            return respond(Response::error(kUnavailable, "another drain came first; try again"));
          api.finish_drain(drained, body, respond);
        });
  }

 private:
  void finish_drain(bool drained, const Json& body, const http::Respond& respond) const {
    Leader& leader = *find_leader_();
    try {
      leader.helm().drain(sites_of(body, leader.helm().layout()), drained, body.value("force", false),
                          Clock::now());
    } catch (const InputError& error) {
      return respond(Response::error(kConflict, error.what()));
    }
    commit(leader, respond);
  }

  static void commit(Leader& leader, http::Respond respond) {
    leader.commit(
        [respond = std::move(respond), described = describe(leader.helm(), Clock::now())](bool stored) {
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
  api.add_read("/v1/steering", [](const Helm& helm) { return describe(helm, Clock::now()); });
  api.add_read(
      "/v1/steering/plan",
      [](const Helm& helm) { return export_plan(helm.state(), helm.layout(), Clock::now()); },
      services.refuse_export);
  api.add_command("/v1/steering/plan",
                  [](Leader& leader, const Json& body) { leader.import(body, Clock::now()); });
  api.add_command("/v1/steering/mode", [](Leader& leader, const Json& body) {
    leader.helm().set_mode(config::parse_steering_mode(body.at("mode").get<std::string>()));
  });
  api.add_command("/v1/steering/pin", [](Leader& leader, const Json& body) {
    pin(leader.helm(), body, parse_lever(body.at("lever").get<std::string>()));
  });
  api.add_command("/v1/steering/unpin",
                  [](Leader& leader, const Json& body) { pin(leader.helm(), body, std::nullopt); });
  api.add_command("/v1/steering/reshape", [](Leader& leader, const Json&) { leader.helm().reshape(); });
  services.node.api().add("POST", "/v1/steering/drain", std::bind_front(&Api::drain, api, true));
  services.node.api().add("POST", "/v1/steering/undrain", std::bind_front(&Api::drain, api, false));
}

}  // namespace seawall::steering
