#include "rollout/controller_end.hpp"

#include "base/error.hpp"
#include "identity/profile.hpp"
#include "rollout/api/routes.hpp"
#include "rollout/thread.hpp"

namespace seawall::rollout {
namespace {

Setup make_setup(const node::Node& node) {
  const config::MeshConfig& mesh = node.config();
  Setup setup{.own_addresses = mesh.prefixes, .settings = mesh.rules, .partners = mesh.gateway.partners};
  setup.deleted_sites = node.profile().deleted_sites.size();
  const auto protect = [&](const IpAddress& address) {
    setup.own_addresses.emplace_back(address, address.bit_count());
  };
  // Not the nodes' own addresses: a site that answered only those of a blocked network would give them away.
  for (const config::Gateway* gateway : mesh.gateways()) setup.gateways.push_back(gateway->id);
  for (const config::Service& service : mesh.services) setup.service_ports.push_back(service.endpoint.port);
  for (const config::Machine* machine : mesh.machines()) {
    setup.sites.push_back(machine->id);
    for (const config::Neighbour& neighbour : machine->neighbours) {
      for (const config::Neighbour& session : neighbour.sessions()) {
        protect(session.address);
        protect(session.local_address);
      }
    }
  }
  return setup;
}

std::int64_t unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

void collect(const Leader& leader, node::Metrics& metrics) {
  const auto gauge = [&](const char* name, const char* help, auto value) {
    metrics.gauge(name, help, static_cast<double>(value));
  };
  gauge("rules_stored_version", "The newest rule version.", leader.head().value);
  gauge("rules_released_version", "The newest version that a site needs for a lease.",
        leader.released().value);
  gauge("rules_acknowledged_version", "The newest acknowledged version.", leader.acknowledged().value);
  gauge("rules_on_hold", "Whether the log waits for an operator after a loss of the store.",
        leader.is_on_hold());
  gauge("rules_entries", "Rules in all lists.", leader.editor().rule_count());
  gauge("rules_capacity_entries", "Rules that every site has room for.", leader.capacity().rules);
  gauge("rules_waiting_writes", "Writes that wait their turn.", leader.editor().waiting());
  gauge("rules_lag_seconds", "How long the oldest version has waited for the sites.",
        to_seconds(leader.lag()));
  gauge("rules_log_bytes", "Memory that the encoded rule log takes.", leader.log_bytes());
}

}  // namespace

class ControllerEnd::Shell {
 public:
  Shell(node::Node& node, store::Store& store)
      : editing_(node.loop(), 1),
        compacting_(node.loop(), 1),
        logic_({node.mesh(), store, on_thread(editing_), on_thread(compacting_), unix_time_ms},
               make_setup(node), [this] { routes_.abandon_calls(); }),
        routes_(node, store, logic_),
        ticker_(node.loop(), kTickPeriod, [this](Instant now) {
          logic_.tick(now);
          routes_.abandon_stuck_writes();
        }) {
    mesh::Mesh& mesh = node.mesh();
    mesh.on_receive(mesh::Topic::lease, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_ask(from, payload, Clock::now());
    });
    mesh.on_receive(mesh::Topic::clients, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_clients(from, payload, Clock::now());
    });
    mesh.on_receive(mesh::Topic::abuse, std::bind_front(&ControllerLogic::handle_abusers, &logic_));
    mesh.on_session(std::bind_front(&ControllerLogic::handle_session, &logic_));
    store.on_leadership(std::bind_front(&ControllerLogic::handle_leadership, &logic_));
    node.before_reload([this, &node] { check_capacity(node.config().rules.capacity); });
    node.on_reload([this, &node] { logic_.configure(make_setup(node)); });

    api::add_write_routes(routes_);
    api::add_read_routes(routes_);
    node.add_need("the rules that its store lost: run `seawall rules restore` or `resume`",
                  [this] { return !logic_.leader() || !logic_.leader()->is_on_hold(); });
    node.add_need("its rules, which it has yet to load", [this] { return !logic_.is_loading(); });
    node.add_needs([this] {
      std::vector<std::string> needs;
      if (logic_.leader() && !logic_.leader()->is_checked() && !logic_.leader()->is_on_hold()) {
        needs.push_back(
            fmt::format("the word of {} that its store has lost no rules; if they are gone, run `seawall "
                        "rules restore` or "
                        "`resume`",
                        routes_.unheard()));
      }
      return needs;
    });
    node.add_need("a rules.capacity and detailed_capacity that hold its rules, so sites are slow to start",
                  [this, &node] {
                    return !logic_.leader() || logic_.leader()->editor().fits(node.config().rules.capacity);
                  });
    node.add_status("rules", [this] {
      return logic_.leader() ? api::summarise(*logic_.leader()) : http::Json::object();
    });
    node.add_metrics([this](node::Metrics& metrics) {
      if (logic_.leader()) collect(*logic_.leader(), metrics);
    });
  }

  [[nodiscard]] const api::Routes& routes() const { return routes_; }

 private:
  void check_capacity(rules::Capacity wanted) const {
    const Leader* leader = logic_.leader();
    if (leader == nullptr || leader->editor().fits(wanted)) return;
    if (wanted.rules >= leader->capacity().rules &&
        wanted.detailed_rules >= leader->capacity().detailed_rules)
      return;
    throw Error("rules.capacity or detailed_capacity is too low for the rules in force; remove rules first");
  }

  ThreadPool editing_;
  ThreadPool compacting_;
  ControllerLogic logic_;
  api::Routes routes_;
  Ticker ticker_;
};

ControllerEnd::ControllerEnd(node::Node& node, store::Store& store)
    : shell_(std::make_unique<Shell>(node, store)) {}

ControllerEnd::~ControllerEnd() = default;

std::optional<http::Response> ControllerEnd::refuse_export(store::Term imported, store::Term doubted,
                                                           store::Term awaited) const {
  const api::Routes& routes = shell_->routes();
  if (auto refusal = routes.refuse_copy()) return refusal;
  const store::Term settled = std::max(imported, accepted());
  if (routes.leader()->state().lost_in_term() > imported.value || doubted > settled) {
    return http::Response::error(
        409,
        "the store may have lost its plan, and gives no export until `seawall steering import`; "
        "`seawall rules resume` accepts the plan as it is");
  }
  if (awaited <= settled) return std::nullopt;
  return http::Response::error(503,
                               "a site that is down may know of steering commands that the store lacks; "
                               "start it, or run `seawall rules resume`");
}

store::Term ControllerEnd::accepted() const {
  const Leader* leader = shell_->routes().leader();
  return {leader == nullptr ? 0 : leader->state().accepted_in_term()};
}

}  // namespace seawall::rollout
