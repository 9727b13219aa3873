#include "site/site.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "admission/cap/registry.hpp"
#include "announce/bird_config.hpp"
#include "base/error.hpp"
#include "ledger/voter/keeper.hpp"
#include "node/disk_trial.hpp"
#include "node/restart_check.hpp"
#include "site/backhaul_guard.hpp"
#include "site/carrier.hpp"
#include "site/handover.hpp"
#include "steering/site/site_end.hpp"

namespace seawall::site {
namespace {

constexpr Duration kGatePeriod = 200ms;
constexpr Duration kDiskPollPeriod = 10ms;
/// A stopping site serves on until no client has come for kQuietSpell, or routes have had time to settle.
constexpr Duration kQuietSpell = 5s;
constexpr Duration kLongestFarewell = 35s;
/// For a standby to catch up.
constexpr Duration kLongestRehearsal = 25s;
/// For one that has nothing to take over, to show that it can start.
constexpr Duration kBriefRehearsal = 2s;
/// Between tries at a restart that the filter needs.
constexpr Duration kRestAfterRehearsal = 5s;
/// Several must fit into kHandoverGrace.
constexpr Duration kLongestWrite = 2s;

class Site {
 public:
  Site(const node::Directories& directories, const Path& program, Legacy legacy)
      : standby_(std::move(legacy.standby)),
        node_(config::Role::site, directories),
        program_(program),
        carrier_(
            node_,
            [this](const flows::Arrival& arrival) { steering_.on_arrival(arrival.client, arrival.link); },
            [this] { apply_gate(Clock::now()); }),
        announcer_(node_.loop(), node_.config(), {node_.self().id, directories.runtime, program},
                   std::move(legacy.announcer)),
        steering_(node_, steering_hooks(), announcer_.wanted(), announcer_.filters()),
        ticker_(node_.loop(), kGatePeriod, [this](Instant now) { tick(now); }),
        restart_signal_(node_.loop(), SIGUSR2) {
    admission::add_registry(node_);
    carrier_.dataplane().publish(node_);
    standby_ ? join_traffic_pass(TrafficPass::Part::taker) : carrier_.attach(false);
    announcer_.on_change([this] {
      std::set<std::string> announced;
      for (const announce::Session& session : announcer_.sessions()) {
        if (session.exporting) announced.insert(session.neighbour);
      }
      carrier_.dataplane().set_announced(std::move(announced));
      carrier_.forwarding().update(carrier_.self(), announcer_.sessions());
      apply_gate(Clock::now());
    });
    publish();
    handle_life_cycle();
  }

  /// Returns what a successor should inherit, if one was asked for.
  std::optional<Legacy> run() {
    node_.notify_ready();
    hold_signals(false);
    node_.run();
    hold_signals(true);
    if (!is_making_way_) {
      carrier_.dataplane().detach();
      return std::nullopt;
    }
    carrier_.dataplane().serve_until({});
    Legacy legacy{announcer_.hand_over(kHandoverGrace), std::move(standby_)};
    // The standby has replaced our filter, except on links that the new profile lacks.
    if (legacy.standby) carrier_.dataplane().detach();
    return legacy;
  }

 private:
  struct Farewell {
    std::function<void()> done;
    Instant limit;
    Instant last_client;
  };

  std::string run_name() { return fmt::format("{:016x}", node_.mesh().run().value); }

  steering::SiteEnd::Hooks steering_hooks() {
    return {.announce = [this](announce::Announcements wanted) { announcer_.set(std::move(wanted)); },
            .received = [this] { return carrier_.received(); },
            .usable = [this] { return holding_ ? announcer_.usable() : std::vector<bool>(); },
            .is_on_duty = [this] { return carrier_.is_on_duty() && announcer_.knows_sessions(); },
            .prefer_gateways =
                [this](std::set<config::NodeId> gateways) {
                  carrier_.tunnels().prefer_gateways(std::move(gateways));
                },
            .share = [this](size_t machines) { carrier_.dataplane().share_limits(machines); },
            .filter = std::bind_front(&announce::Announcer::set_filters, &announcer_),
            .lacking = [this](size_t link) { return announcer_.sessions()[link].lacking; },
            .late_share = [this] { return carrier_.dataplane().cpu_shortage().late_share; }};
  }

  /// Until when the process that has the traffic can serve. A successor does not know that at first.
  std::optional<Instant> announce_until(Instant now) {
    const Instant own = carrier_.gate().announce_until(now);
    if (carrier_.is_on_duty()) return own;
    const std::optional<Instant> other = traffic_pass_ ? traffic_pass_->other_serves_until() : std::nullopt;
    return carrier_.is_frozen() ? std::max(own, other.value_or(own)) : other;
  }

  void apply_gate(Instant now) {
    if (!carrier_.is_frozen()) {
      if (carrier_.tunnels().caught_up() && steering_.has_orders(now)) carrier_.gate().set_caught_up();
      carrier_.gate().set_cut_off(carrier_.tunnels().is_cut_off(), now);
      // In this order, an open gate has its deadline back before anything is announced again.
      carrier_.dataplane().serve_until(carrier_.gate().serve_until(now, announcer_.withdrawn()),
                                       carrier_.gate().lease());
    }
    announcer_.bar(carrier_.dataplane().unfiltered());
    std::optional<Instant> until = announce_until(now);
    if (!until) return;
    if (*until > now && !steering_.may_announce(holding_, now)) until = Instant();
    announcer_.hold_until(*until);
    const bool holding = *until > now;
    if (std::exchange(holding_, holding) == holding) return;
    spdlog::info(holding ? "announcing: the rules are fresh and the flows known" : "withdrawing");
  }

  /// Only a new process can make the filter's tables larger, or add those for IPv6.
  void restart_for_tables(Instant now) {
    if (is_restarting() && !is_successor_) next_restart_ = now + kRestAfterRehearsal;
    if (is_restarting() || is_making_way_ || farewell_ || now < next_restart_) return;
    try {
      lacks_rule_room_ |= carrier_.rule_room().take_wish_for_restart();
      if (!lacks_rule_room_ && !carrier_.dataplane().lacks_ipv6()) return;
      next_restart_ = now + kRestAfterRehearsal;
      begin_handover();
    } catch (const Error& refusal) {
      spdlog::error("{}", refusal.what());
    }
  }

  void tell_of_shortage() {
    const bool is_short = carrier_.dataplane().cpu_shortage().is_short;
    if (is_short) carrier_.tunnels().tell_of_shortage();
    if (std::exchange(is_short_of_cpu_, is_short) != is_short)
      spdlog::info(is_short ? "short of CPU: refusing some SYNs" : "no longer short of CPU");
  }

  void tick(Instant now) {
    apply_gate(now);
    restart_for_tables(now);
    tell_of_shortage();
    if (traffic_pass_) forwarded_by_standby_ = traffic_pass_->other_forwarded();
    const std::uint64_t forwarded = carrier_.tunnels().forwarded_packets() + forwarded_by_standby_;
    const bool had_clients = std::exchange(forwarded_, forwarded) != forwarded;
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
    node_.before_reload([this] {
      carrier_.dataplane().check(node_.config(), carrier_.self());
      announce::check_passwords(carrier_.self());
    });
    node_.on_reload([this] {
      carrier_.dataplane().reconfigure(node_.config(), carrier_.self());
      if (carrier_.dataplane().lacks_ipv6()) spdlog::info("restarting to make the filter's tables for IPv6");
    });
    node_.on_reload([this] {
      announcer_.reconfigure(carrier_.dataplane().lacks_ipv6() ? announce::kIpv6 : 0);
      carrier_.forwarding().update(carrier_.self(), announcer_.sessions());
      apply_gate(Clock::now());
    });
    node_.on_shutdown([this](std::function<void()> done) {
      const Instant now = Clock::now();
      is_making_way_ = false;
      stop_.cancel();
      announcer_.leave();
      steering_.send_reports();  // so that no drain counts on us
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
    if (is_restarting()) throw InputError("not restarting: a restart is under way");
    if (::access(program_.c_str(), X_OK) != 0)
      throw InputError("not restarting: cannot run {}", program_.string());
    node::check_restart(node_.profile());
    handover_error_.clear();
    awaits_disk_until_ = Clock::now() + node::DiskTrial::kPatience;
    await_disk(Clock::now());
  }

  [[nodiscard]] bool is_restarting() const { return standby_ || awaits_disk_until_; }

  /// A site that announces nothing has nothing to lose.
  bool fears_disk(Instant now) { return holding_ && !disk_.passes(now); }

  void await_disk(Instant now) {
    const bool is_slow = fears_disk(now);
    if (is_slow && now < *awaits_disk_until_) return disk_wait_.set(now + kDiskPollPeriod);
    awaits_disk_until_.reset();
    if (farewell_) return fail_handover("it was told to stop");
    if (is_slow) return fail_handover(node::DiskTrial::kComplaint);
    try {
      start_standby();
    } catch (const Error& error) {
      fail_handover(error.what());
    }
  }

  void fail_handover(std::string why) {
    handover_error_ = std::move(why);
    spdlog::error("not restarting: {}", handover_error_);
  }

  void start_standby() {
    spdlog::info("handing over to {}", program_.string());
    standby_ = std::make_unique<StandbyProcess>(program_, node_.directories());
    if (!carrier_.gate().is_ready()) return dismissal_.set(Clock::now() + kBriefRehearsal);
    join_traffic_pass(TrafficPass::Part::giver);
    dismissal_.set(Clock::now() + kLongestRehearsal);
  }

  void join_traffic_pass(TrafficPass::Part part) {
    traffic_pass_.emplace(
        node_.loop(), standby_->channel(), part,
        carrier_.traffic_pass_hooks([this] { make_way(); }, [this] { dismissal_.set(Clock::now()); }));
    is_successor_ = part == TrafficPass::Part::taker;
  }

  void dismiss_standby() {
    const bool has_rehearsed = !traffic_pass_ && standby_->is_running();
    traffic_pass_.reset();
    standby_.reset();
    if (carrier_.is_frozen() || has_rehearsed) return make_way();
    if (std::exchange(is_successor_, false)) return carrier_.attach(true);
    fail_handover("the new program failed, or did not catch up; the old one serves on");
  }

  void make_way() {
    dismissal_.cancel();
    if (farewell_) return;
    is_making_way_ = true;
    stop_.set(Clock::now() + 100ms);  // once the caller has its answer
  }

  /// While the loop runs, the routes follow the standby's lease.
  void stop(Instant now) { standby_&& fears_disk(now) ? stop_.set(now + kDiskPollPeriod) : node_.stop(); }

  void publish() {
    node_.add_needs([this] {
      std::vector<std::string> needs;
      const bool is_cut_off = carrier_.gate().is_ready() && carrier_.tunnels().is_cut_off();
      if (is_cut_off ? !carrier_.gate().has_lease(Clock::now()) : !holding_)
        needs.emplace_back("a lease on the rules, or the flow directory");
      if (is_cut_off) {
        needs.emplace_back(
            "a way to any gateway: compare its knock.key and mesh.toml, and check the backhaul");
      }
      for (const std::string& neighbour : carrier_.dataplane().unfiltered())
        needs.push_back(fmt::format("its filter on the link to {}", neighbour));
      return needs;
    });
    node_.add_needs([this] { return announcer_.needs(); });
    node_.add_need("the end of its restart", [this] { return !is_restarting(); });
    node_.add_need("a restart, to serve IPv6", [this] { return !carrier_.dataplane().lacks_ipv6(); });
    node_.add_need("a restart that succeeds", [this] { return handover_error_.empty(); });
    node_.add_status("flows", [this] { return carrier_.tunnels().status(); });
    node_.add_status("bgp", [this] {
      http::Json sessions = http::Json::array();
      for (const announce::Session& session : announcer_.sessions()) {
        const config::Neighbour& neighbour = carrier_.self().neighbours[sessions.size()];
        sessions.push_back(
            {{"neighbour", session.neighbour},
             {"transit", neighbour.relation == config::Relation::transit},
             {"established", session.established},
             {"exporting", session.exporting},
             {"lacks",
              session.lacking == 0 ? http::Json() : http::Json(announce::name_of_family(session.lacking))},
             {"flowspec_rules", session.flow_rules},
             {"detail", session.detail}});
      }
      return http::Json{{"run", run_name()},
                        {"may_announce", holding_},
                        {"handing_over", is_restarting()},
                        {"handover_error", handover_error_},
                        {"sessions", sessions}};
    });
    node_.add_metrics([this](node::Metrics& metrics) {
      carrier_.tunnels().collect(metrics);
      for (const announce::Session& session : announcer_.sessions()) {
        const node::Metrics::Labels labels = {{"neighbour", session.neighbour}};
        metrics.gauge("bgp_session_up", "Whether the session is established.", session.established ? 1 : 0,
                      labels);
        metrics.gauge("bgp_announcing", "Whether the neighbour has our prefixes.", session.exporting ? 1 : 0,
                      labels);
        metrics.gauge("bgp_family_missing",
                      "Whether the neighbour can be told of only one of our two families.",
                      session.lacking != 0 ? 1 : 0, labels);
        metrics.gauge("bgp_flowspec_rules", "Flowspec rules that the neighbour has.", session.flow_rules,
                      labels);
      }
    });
  }

  std::unique_ptr<StandbyProcess> standby_;
  node::Node node_;
  BackhaulGuard backhaul_guard_{node_};
  Path program_;
  Carrier carrier_;
  announce::Announcer announcer_;
  steering::SiteEnd steering_;
  ledger::SiteKeeper ledger_{node_};
  std::optional<TrafficPass> traffic_pass_;
  Ticker ticker_;
  asio::signal_set restart_signal_;
  node::DiskTrial disk_{node_, kLongestWrite};
  std::optional<Instant> awaits_disk_until_;
  Timer disk_wait_{node_.loop(), [this](Instant now) { await_disk(now); }};
  Timer stop_{node_.loop(), [this](Instant now) { stop(now); }};
  Timer dismissal_{node_.loop(), [this](Instant) { dismiss_standby(); }};
  bool holding_ = false;
  bool is_short_of_cpu_ = false;
  bool lacks_rule_room_ = false;
  bool is_successor_ = false;
  bool is_making_way_ = false;
  Instant next_restart_;
  std::string handover_error_;
  std::uint64_t forwarded_ = 0;
  std::uint64_t forwarded_by_standby_ = 0;
  std::optional<Farewell> farewell_;
};

}  // namespace

void run(const node::Directories& directories) {
  // Read now: once an upgrade has replaced the file, the link names a deleted one.
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  hold_signals(true);
  const auto legacy = Site(directories, program, take_legacy()).run();
  if (legacy) become_successor(program, *legacy);
}

}  // namespace seawall::site
