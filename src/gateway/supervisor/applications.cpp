#include "gateway/supervisor/applications.hpp"

namespace seawall::gateway {

using proxy::UnconfirmedRequests;

namespace {

std::vector<OrphanedHandlers::Service> limited_services(const config::MeshConfig& config,
                                                        const proxy::wire::Setup& setup) {
  std::vector<OrphanedHandlers::Service> limited;
  for (const proxy::wire::Service& service : setup.services()) {
    const auto settings = config.gateway.services.find(service.name());
    if (service.has_passthrough() || settings == config.gateway.services.end() ||
        settings->second.max_in_flight == 0)
      continue;
    OrphanedHandlers::Service& one = limited.emplace_back(service.name());
    one.former_names = {service.former_names().begin(), service.former_names().end()};
    for (const std::string& text : service.applications()) one.servers.insert(Endpoint::parse(text).value());
  }
  return limited;
}

}  // namespace

Applications::Applications(node::Node& node, admission::SupervisorEnd& admission, ServerTable& servers,
                           const proxy::wire::Setup& setup, proxy::HealthChecks::OnTrial on_trial)
    : node_(node),
      custody_(admission.custody()),
      servers_(servers),
      unconfirmed_requests_(
          node.loop(), setup, admission::kCoolingTime, node.directories().runtime / "barred",
          // One copy outlasts a disk that is full or hangs, and the other a reboot.
          {node.directories().runtime / "unconfirmed", node.directories().state / "unconfirmed"},
          servers.watched()),
      unread_copies_(node, custody_, unconfirmed_requests_),
      health_(node.loop(), setup, unconfirmed_requests_, std::bind_front(&admission::Custody::ask, &custody_),
              std::move(on_trial), std::bind_front(&ServerTable::history, &servers)),
      orphaned_handlers_(node.loop(), custody_.counts(), node.directories().runtime,
                         limited_services(node.config(), setup)),
      ticker_(node.loop(), admission::kTickPeriod, [this](Instant) { tick(); }) {
  custody_.set_handlers(
      {.on_silence = std::bind_front(&UnconfirmedRequests::on_silence, &unconfirmed_requests_),
       .on_unconfirmed =
           [this](const Endpoint& own_end, const Endpoint& application, const auto& permit) {
             unconfirmed_requests_.on_unconfirmed({own_end, application}, permit);
           },
       .on_lost = std::bind_front(&UnconfirmedRequests::hold, &unconfirmed_requests_),
       .on_orphaned = std::bind_front(&UnconfirmedRequests::hold_orphaned, &unconfirmed_requests_),
       .on_shard_exit = std::bind_front(&OrphanedHandlers::on_shard_exit, &orphaned_handlers_)});
}

Applications::~Applications() {
  custody_.set_handlers({});
  custody_.bequeath();
}

void Applications::reconfigure(const proxy::wire::Setup& setup) {
  unconfirmed_requests_.reconfigure(setup);
  health_.reconfigure(setup);
  orphaned_handlers_.reconfigure(limited_services(node_.config(), setup));
  tick();
}

void Applications::tick() {
  unconfirmed_requests_.review([this](const Endpoint& application) {
    return UnconfirmedRequests::Traffic{
        .unread = custody_.unread_at(application) + health_.unread_at(application),
        .last_read = custody_.last_read_at(application)};
  });
  const auto findings = health_.findings();
  servers_.note(findings, unconfirmed_requests_.watched(), Clock::now());
  orphaned_handlers_.review([&](const std::string& service, const Endpoint& server) {
    bool is_out = false;
    bool has_stand_in = false;
    for (const auto& finding : findings) {
      if (finding.service != service) continue;
      has_stand_in |= finding.healthy;
      // After a start every server is barred for a moment, though it answers its probes.
      is_out |=
          finding.application == server && !finding.healthy &&
          (finding.is_failing == true || std::ranges::count(unconfirmed_requests_.backlogged(), server) > 0);
    }
    return is_out && has_stand_in;
  });
}

}  // namespace seawall::gateway
