#include "site/site.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "admission/notary.hpp"
#include "announce/bird_config.hpp"
#include "base/error.hpp"
#include "flows/site_end.hpp"
#include "rollout/follower.hpp"
#include "site/handover.hpp"
#include "site/lease_gate.hpp"
#include "site/uplinks.hpp"
#include "steering/site/site_end.hpp"

namespace seawall::site {
namespace {

constexpr Duration kGatePeriod = 200ms;
/// A stopping site serves on until no client has come for kQuietSpell, or routes have had time to settle.
constexpr Duration kQuietSpell = 5s;
constexpr Duration kLongestFarewell = 35s;

class Site {
 public:
  Site(const node::Directories& directories, const Path& program)
      : node_(config::Role::site, directories),
        program_(program),
        dataplane_(node_.loop(), node_.config(), self(), flows::kMaxPacketBytes),
        announcer_(node_.loop(), node_.config(), {node_.self().id, directories.runtime, program},
                   take_legacy()),
        uplinks_(dataplane_, self()),
        tunnels_(
            node_.loop(), node_.mesh(), node_.config(), uplinks_,
            [this](const flows::Arrival& arrival) { steering_.on_arrival(arrival.client, arrival.link); }),
        steering_(node_, steering_hooks()),
        follower_(node_, rule_hooks()),
        ticker_(node_.loop(), kGatePeriod, [this](Instant now) { tick(now); }),
        restart_signal_(node_.loop(), SIGUSR2) {
    dataplane_.on_packet([this](const filter::CleanPacket& packet) { tunnels_.handle_packet(packet); });
    dataplane_.publish(node_);
    admission::add_notary(node_);
    dataplane_.attach();
    announcer_.on_change([this] {
      uplinks_.update(self(), announcer_.sessions());
      apply_gate(Clock::now());
    });
    publish();
    handle_life_cycle();
  }

  /// Returns what a successor should inherit, if one was asked for.
  std::optional<announce::Announcer::Legacy> run() {
    node_.notify_ready();
    node_.run();
    if (!handing_over_) {
      dataplane_.detach();
      return std::nullopt;
    }
    dataplane_.serve_until({});
    return announcer_.hand_over(kHandoverGrace);
  }

 private:
  struct Farewell {
    std::function<void()> done;
    Instant limit;
    Instant last_client;
  };

  const config::Site& self() { return *node_.config().find_site(node_.self().id); }

  std::string run_name() { return fmt::format("{:016x}", node_.mesh().run().value); }

  rollout::SiteHooks rule_hooks() {
    return {.reset = [this] { dataplane_.reset_rules(); },
            .stage = [this](std::span<const rules::Change> changes) { dataplane_.stage(changes); },
            .commit = [this](rules::Version version) { dataplane_.commit(version); },
            .lease =
                [this](Instant until) {
                  gate_.set_lease(until, Clock::now());
                  apply_gate(Clock::now());
                }};
  }

  steering::SiteEnd::Hooks steering_hooks() {
    return {.announce = [this](announce::Announcements wanted) { announcer_.set(std::move(wanted)); },
            .received =
                [this] {
                  std::vector<steering::Received> totals;
                  for (const filter::LinkCounters& link : dataplane_.counters())
                    totals.push_back({link.offered().packets, link.offered().bytes});
                  return totals;
                },
            .usable =
                [this] {
                  std::vector<bool> usable;
                  for (const announce::Session& session : announcer_.sessions())
                    usable.push_back(holding_ && session.established);
                  return usable;
                }};
  }

  void apply_gate(Instant now) {
    if (tunnels_.caught_up() && steering_.has_orders(now)) gate_.set_caught_up();
    // In this order, an open gate has its deadline back before anything is announced again.
    dataplane_.serve_until(gate_.serve_until(now, announcer_.withdrawn()));
    announcer_.hold_until(gate_.announce_until(now));
    const bool holding = gate_.announce_until(now) > now;
    if (std::exchange(holding_, holding) == holding) return;
    spdlog::info(holding ? "announcing: the rules are fresh and the flows known" : "withdrawing");
  }

  void tick(Instant now) {
    apply_gate(now);
    const bool had_clients =
        std::exchange(forwarded_, tunnels_.forwarded_packets()) != tunnels_.forwarded_packets();
    if (!farewell_) return;
    const bool announcing = std::ranges::any_of(announcer_.sessions(), &announce::Session::exporting);
    if (announcing) farewell_->limit = now + kLongestFarewell;
    if (had_clients) farewell_->last_client = now;
    if (announcing ||
        (forwarded_ > 0 && now < std::min(farewell_->limit, farewell_->last_client + kQuietSpell)))
      return;
    std::exchange(farewell_, std::nullopt)->done();
  }

  void handle_life_cycle() {
    node_.on_reload([this] {
      announcer_.reconfigure();
      dataplane_.reconfigure(node_.config(), self());
      uplinks_.update(self(), announcer_.sessions());
    });
    // The announcer has carried on with the old passwords. This tells the operator so.
    node_.on_reload([this] { announce::read_passwords(self()); });
    node_.on_shutdown([this](std::function<void()> done) {
      const Instant now = Clock::now();
      announcer_.leave();
      farewell_ = {std::move(done), now + kLongestFarewell, now};
    });
    node_.api().add_json("POST", "/v1/restart", [this](const http::Request&) {
      begin_handover();
      return http::Json{{"run", run_name()}};
    });
    await_restart_signal();
  }

  void await_restart_signal() {
    restart_signal_.async_wait([this](const boost::system::error_code& error, int) {
      if (error) return;
      try {
        begin_handover();
      } catch (const Error& refusal) {
        spdlog::error("{}", refusal.what());
      }
      await_restart_signal();
    });
  }

  void begin_handover() {
    if (farewell_) throw InputError("not restarting: the site is stopping");
    if (::access(program_.c_str(), X_OK) != 0)
      throw InputError("not restarting: cannot run {}", program_.string());
    spdlog::info("handing over to {}", program_.string());
    handing_over_ = true;
    stop_.set(Clock::now() + 100ms);  // once the caller has its answer
  }

  void publish() {
    node_.add_need("a lease on the rules, or the flow directory", [this] { return holding_; });
    node_.add_need("a BGP session", [this] {
      return std::ranges::any_of(announcer_.sessions(), &announce::Session::established);
    });
    node_.add_status("flows", [this] { return tunnels_.status(); });
    node_.add_status("bgp", [this] {
      http::Json sessions = http::Json::array();
      for (const announce::Session& session : announcer_.sessions()) {
        sessions.push_back({{"neighbour", session.neighbour},
                            {"established", session.established},
                            {"exporting", session.exporting},
                            {"detail", session.detail}});
      }
      return http::Json{{"run", run_name()}, {"may_announce", holding_}, {"sessions", sessions}};
    });
    node_.add_metrics([this](node::Metrics& metrics) {
      tunnels_.collect(metrics);
      for (const announce::Session& session : announcer_.sessions()) {
        const node::Metrics::Labels labels = {{"neighbour", session.neighbour}};
        metrics.gauge("bgp_session_up", "Whether the session is established.", session.established ? 1 : 0,
                      labels);
        metrics.gauge("bgp_announcing", "Whether the neighbour has our prefixes.", session.exporting ? 1 : 0,
                      labels);
      }
    });
  }

  node::Node node_;
  Path program_;
  filter::Dataplane dataplane_;
  announce::Announcer announcer_;
  Uplinks uplinks_;
  flows::SiteEnd tunnels_;
  steering::SiteEnd steering_;
  LeaseGate gate_;
  rollout::Follower follower_;
  Ticker ticker_;
  asio::signal_set restart_signal_;
  Timer stop_{node_.loop(), [this](Instant) { node_.stop(); }};
  bool holding_ = false;
  bool handing_over_ = false;
  std::uint64_t forwarded_ = 0;
  std::optional<Farewell> farewell_;
};

}  // namespace

void run(const node::Directories& directories) {
  // Read now: once an upgrade has replaced the file, the link names a deleted one.
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  const auto legacy = Site(directories, program).run();
  if (legacy) become_successor(program, *legacy);
}

}  // namespace seawall::site
