// The process that carries a site's traffic while its daemon replaces itself. See handover.hpp.
#include "announce/bird_config.hpp"
#include "site/backhaul_guard.hpp"
#include "site/carrier.hpp"
#include "site/site.hpp"
#include "site/traffic_pass.hpp"
#include "steering/site/load_report.hpp"
#include "steering/site/siblings.hpp"

namespace seawall::site {
namespace {

class Standby {
 public:
  Standby(const node::Directories& directories, int channel)
      : node_(config::Role::site, directories, node::Node::Part::standby),
        carrier_(
            node_, [](const flows::Arrival&) {}, [this] { apply_gate(Clock::now()); }),
        traffic_pass_(node_.loop(), channel, TrafficPass::Part::taker,
                      carrier_.traffic_pass_hooks([this] { node_.stop(); }, [this] { node_.stop(); })),
        measured_(*node_.config().find_site(carrier_.self().site)),
        meter_(measured_),
        ticker_(node_.loop(), 50ms, [this](Instant now) { apply_gate(now); }),
        reporter_(node_.loop(), 1s, [this](Instant now) {
          take_share(now);
          report_load(now);
        }) {
    node_.mesh().on_receive(mesh::Topic::siblings, [this](const mesh::Peer& from, ByteView payload) {
      auto answer = mesh::decode<steering::wire::Siblings>(payload);
      if (from.role == config::Role::gateway && answer)
        siblings_.on_answer(from.id, std::move(*answer), Clock::now());
    });
    const config::Machine& site = carrier_.self();
    announce::check_passwords(site);  // for the successor
    extend_backhaul_rules(node_);
    // It cannot see the BGP sessions, so each reply leaves by the link on which its request came.
    carrier_.forwarding().update(site,
                                 std::vector(site.neighbours.size(), announce::Session{.established = true}));
  }

  void run() { node_.run(); }

 private:
  void apply_gate(Instant now) {
    if (carrier_.tunnels().caught_up()) carrier_.gate().set_caught_up();
    carrier_.gate().set_cut_off(carrier_.tunnels().is_cut_off(), now);
    carrier_.dataplane().serve_until(carrier_.gate().serve_until(now, false));
  }

  /// The site's limits and capacity are divided among its machines in service.
  void take_share(Instant now) {
    if (measured_.machines.size() == 1) return;
    steering::wire::Standing standing;
    standing.set_in_service(true);
    for (const mesh::Peer& gateway : node_.mesh().peers(config::Role::gateway))
      steering::send_latest(node_.mesh(), gateway.id, mesh::Topic::siblings, standing.SerializeAsString());
    const size_t machines = siblings_.machines_in_service(measured_.machines.size(), now);
    meter_.share_with(machines);
    carrier_.dataplane().share_limits(machines);
  }

  void report_load(Instant now) {
    if (!carrier_.is_on_duty()) return;
    std::vector<steering::Received> totals = carrier_.received();
    totals.resize(measured_.neighbours.size());
    const auto report = steering::report_loads(measured_, meter_.measure(totals, now));
    for (const mesh::Peer& controller : node_.mesh().peers(config::Role::controller))
      steering::send_report(node_.mesh(), controller.id, report);
  }

  node::Node node_;
  Carrier carrier_;
  TrafficPass traffic_pass_;
  config::Site measured_;  // The links as the filter has them, whatever is reloaded.
  steering::LoadMeter meter_;
  steering::Siblings siblings_;
  Ticker ticker_;
  Ticker reporter_;
};

}  // namespace

void run_standby(const node::Directories& directories, int channel) {
  Standby(directories, channel).run();
}

}  // namespace seawall::site
