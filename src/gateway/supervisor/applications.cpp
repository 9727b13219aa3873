#include "gateway/supervisor/applications.hpp"

namespace seawall::gateway {

using proxy::Limbo;

Applications::Applications(node::Node& node, admission::SupervisorEnd& admission,
                           const proxy::wire::Setup& setup, proxy::HealthChecks::OnTrial on_trial)
    : custody_(admission.custody()),
      limbo_(node.loop(), setup, admission::kCoolingTime, node.directories().runtime / "barred",
             // One copy outlasts a disk that is full or hangs, and the other a reboot.
             {node.directories().runtime / "unconfirmed", node.directories().state / "unconfirmed"}),
      unread_copies_(node, custody_, limbo_),
      health_(node.loop(), setup, limbo_, std::bind_front(&admission::Custody::ask, &custody_),
              std::move(on_trial)),
      ticker_(node.loop(), admission::kTickPeriod, [this](Instant) { tick(); }) {
  custody_.set_handlers(
      {.on_silence = std::bind_front(&Limbo::on_silence, &limbo_),
       .on_unconfirmed = [this](
                             const Endpoint& own_end, const Endpoint& application,
                             const auto& permit) { limbo_.on_unconfirmed({own_end, application}, permit); },
       .on_lost = std::bind_front(&Limbo::hold, &limbo_),
       .on_orphaned = std::bind_front(&Limbo::hold_orphaned, &limbo_)});
}

Applications::~Applications() {
  custody_.set_handlers({});
  custody_.bequeath();
}

void Applications::reconfigure(const proxy::wire::Setup& setup) {
  limbo_.reconfigure(setup);
  health_.reconfigure(setup);
}

void Applications::tick() {
  limbo_.review([this](const Endpoint& application) {
    return Limbo::Traffic{.unread = custody_.unread_at(application) + health_.permits().size(),
                          .last_read = custody_.last_read_at(application)};
  });
}

}  // namespace seawall::gateway
