#include "gateway/supervisor/applications.hpp"

namespace seawall::gateway {

using proxy::UnconfirmedRequests;

Applications::Applications(node::Node& node, admission::SupervisorEnd& admission, ServerTable& servers,
                           const proxy::wire::Setup& setup, proxy::HealthChecks::OnTrial on_trial)
    : custody_(admission.custody()),
      servers_(servers),
      unconfirmed_requests_(
          node.loop(), setup, admission::kCoolingTime, node.directories().runtime / "barred",
          // One copy outlasts a disk that is full or hangs, and the other a reboot.
          {node.directories().runtime / "unconfirmed", node.directories().state / "unconfirmed"},
          servers.watched()),
      unread_copies_(node, custody_, unconfirmed_requests_),
      health_(node.loop(), setup, unconfirmed_requests_, std::bind_front(&admission::Custody::ask, &custody_),
              std::move(on_trial), std::bind_front(&ServerTable::history, &servers)),
      ticker_(node.loop(), admission::kTickPeriod, [this](Instant) { tick(); }) {
  custody_.set_handlers(
      {.on_silence = std::bind_front(&UnconfirmedRequests::on_silence, &unconfirmed_requests_),
       .on_unconfirmed =
           [this](const Endpoint& own_end, const Endpoint& application, const auto& permit) {
             unconfirmed_requests_.on_unconfirmed({own_end, application}, permit);
           },
       .on_lost = std::bind_front(&UnconfirmedRequests::hold, &unconfirmed_requests_),
       .on_orphaned = std::bind_front(&UnconfirmedRequests::hold_orphaned, &unconfirmed_requests_)});
}

Applications::~Applications() {
  custody_.set_handlers({});
  custody_.bequeath();
}

void Applications::reconfigure(const proxy::wire::Setup& setup) {
  unconfirmed_requests_.reconfigure(setup);
  health_.reconfigure(setup);
  tick();
}

void Applications::tick() {
  unconfirmed_requests_.review([this](const Endpoint& application) {
    return UnconfirmedRequests::Traffic{
        .unread = custody_.unread_at(application) + health_.unread_at(application),
        .last_read = custody_.last_read_at(application)};
  });
  servers_.note(health_.findings(), unconfirmed_requests_.watched(), Clock::now());
}

}  // namespace seawall::gateway
