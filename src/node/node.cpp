#include "node/node.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "http/server.hpp"
#include "identity/aead.hpp"
#include "mesh/udp_mesh.hpp"
#include "node/api_relay.hpp"
#include "node/path_probe.hpp"
#include "node/restart_check.hpp"
#include "node/revocations.hpp"

namespace seawall::node {
namespace {

using config::Role;

/// For a gateway that is removed while it runs, to send its clients elsewhere and store their outcomes.
constexpr Duration kNotice = 3s;

identity::Profile load_profile(Role role, const Path& folder, bool is_standby) {
  identity::Aead::check_processor();
  identity::Profile profile = identity::Profile::load(folder);
  profile.is_standby = is_standby;
  if (profile.self.role != role) {
    throw InputError("{} is the profile of the {} {}, not of a {}", folder.string(),
                     to_string(profile.self.role), profile.self.name, to_string(role));
  }
  return profile;
}

/// Root could write there, and would leave files that the service cannot open at its next start.
void require_own(const Path& folder) {
  struct stat status{};
  check_errno(::stat(folder.c_str(), &status), "look at " + folder.string());
  if (status.st_uid != ::geteuid()) {
    throw InputError("{} belongs to another user; run the daemon as that user, as its service does",
                     folder.string());
  }
}

}  // namespace

std::string_view version() {
  return SEAWALL_VERSION;
}

class Node::Parts {
 public:
  Parts(Role role, Directories folders, Part part)
      : directories(std::move(folders)),
        profile(load_profile(role, directories.config, part == Part::standby)) {
    for (Path* folder : {&directories.state, &directories.runtime}) {
      *folder = absolute(*folder);
      if (create_directories(*folder)) permissions(*folder, std::filesystem::perms::owner_all);
      require_own(*folder);
    }
    if (revocations.take_up()) udp.transport().reconfigure(profile);
    router.add_json("GET", "/v1/node", [this](const http::Request&) { return status(); });
    router.add_json("GET", "/v1/routes", [this](const http::Request&) { return router.describe(); });
    router.add("POST", "/v1/reload",
               [this](const http::Request&, const http::Respond& respond) { begin_reload(respond); });
    router.add("GET", "/metrics", [this](const http::Request&, const http::Respond& respond) {
      respond({.content_type = "text/plain; version=0.0.4", .body = scrape().to_text()});
    });
    if (!profile.is_standby) listen(role);
    add_need("a restart, since it is stopping", [this] { return !stopping_; });
    add_need("a reload that succeeds", [this] { return !is_half_reloaded_; });
    std::signal(SIGPIPE, SIG_IGN);
    if (role == Role::controller) std::signal(SIGUSR2, SIG_IGN);  // which restarts the other roles
    wait_for_signal();
  }

  [[nodiscard]] const config::Member& self() const {
    return *profile.mesh.find_member(config::node_id(profile.self.name));
  }

  [[nodiscard]] http::Json status() const {
    http::Json status{{"version", version()},
                      {"config", profile.fingerprint},
                      {"uptime_s", to_seconds(Clock::now() - started_)},
                      {"lacks", unmet_needs()}};
    // Enough to tell two keys apart, and far too little to find one.
    if (!profile.knock_key.empty())
      status["knock_key_tag"] = fmt::format("{:04x}", stable_hash(profile.knock_key) >> 48);
    for (const config::Gateway* gateway : profile.mesh.gateways()) {
      if (path_probe.loses_long_packets(gateway->id))
        status["loses_long_packets_with"].push_back(gateway->name);
    }
    for (const auto& [section, describe] : status_sections) status[section] = describe();
    return status;
  }

  void add_need(std::string what, std::function<bool()> is_met) {
    needs.emplace_back([what = std::move(what), is_met = std::move(is_met)] {
      return is_met() ? std::vector<std::string>{} : std::vector{what};
    });
  }

  void check(identity::Profile& fresh) {
    std::swap(profile, fresh);
    const absl::Cleanup put_back = [&] { std::swap(profile, fresh); };
    try {
      for (const auto& check : reload_checks) check();
    } catch (const Error& refusal) {
      throw InputError("keeping the present config: {}", refusal.what());
    }
  }

  Loop loop{1};
  Directories directories;
  identity::Profile profile;
  mesh::UdpMesh udp{loop, profile};
  Revocations revocations{loop, udp.mesh(), profile, directories.state,
                          [this] { udp.transport().reconfigure(profile); }};
  http::Router router{fmt::format("the {} {}", to_string(profile.self.role), profile.self.name)};
  CallQueue calls{loop, router};
  ApiRelay relay{loop, udp.mesh(), calls};
  PathProbe path_probe{loop, udp.mesh(), profile.self.role};
  std::function<bool(const http::Request&, const http::Respond&)> intercept;
  http::Server server{loop, [this](const http::Request& request, const http::Respond& respond) {
                        if (!intercept || !intercept(request, respond)) calls.dispatch(request, respond);
                      }};
  std::map<std::string, std::function<http::Json()>> status_sections;
  std::vector<std::function<void(Metrics&)>> collectors;
  std::vector<std::function<std::vector<std::string>()>> needs;
  Preparation prepare = [](const auto&, const auto& done) { done(""); };
  std::vector<std::function<void()>> reload_checks;
  std::vector<std::function<void()>> reload_handlers;
  std::vector<std::function<void(std::function<void()>)>> shutdown_handlers;

 private:
  /// It serves only metrics and status, so the node does its job without it.
  void listen_on_loopback() {
    try {
      if (const auto port = loopback_port(profile)) server.listen_on_loopback(port);
      lacks_port_ = false;
    } catch (const Error& error) {
      if (!std::exchange(lacks_port_, true)) spdlog::error("{}", error.what());
      port_retry_.set(Clock::now() + 1s);
    }
  }

  void listen(Role role) {
    listen_on_loopback();
    add_need(fmt::format("its port {} on loopback", loopback_port(profile)), [this] { return !lacks_port_; });
    server.listen_on_socket(directories.runtime / kApiSocket);
    if (role == Role::controller)
      server.listen_with_tls(mesh::endpoint_to_bind({self().address, profile.mesh.ports.api}), profile);
  }

  [[nodiscard]] std::vector<std::string> unmet_needs() const {
    std::vector<std::string> unmet = udp.transport().mismatches();
    for (const auto& need : needs) std::ranges::move(need(), back_inserter(unmet));
    return unmet;
  }

  Metrics scrape() {
    Metrics metrics;
    const mesh::Lane& mesh = udp.mesh();
    metrics.gauge("build_info", "The running version.", 1,
                  {{"version", std::string(version())},
                   {"node", profile.self.name},
                   {"role", std::string(to_string(profile.self.role))}});
    metrics.gauge("config_info", "The fingerprint of the config in force.", 1,
                  {{"config", profile.fingerprint}});
    metrics.gauge("ready", "Whether the node has all that it needs to do its job.",
                  unmet_needs().empty() ? 1 : 0);
    for (const Role role : {Role::site, Role::gateway, Role::controller}) {
      const auto peers = mesh.peers(role);
      const Metrics::Labels labels{{"role", std::string(to_string(role))}};
      metrics.gauge("mesh_reachable_peers", "Peers that we hear and that hear us.",
                    std::ranges::count(peers, true, &mesh::Peer::reachable), labels);
      metrics.gauge("mesh_relayed_peers", "Peers that we reach through a relay.",
                    std::ranges::count(peers, true, &mesh::Peer::relayed), labels);
    }
    metrics.counter("mesh_rejected_packets_total", "Packets that were not authentic, or were replays.",
                    mesh.counters().rejected_packets);
    metrics.counter("mesh_relayed_packets_total", "Packets passed on for other nodes.",
                    mesh.counters().relayed_packets);
    metrics.counter("mesh_sessions_total", "Sessions opened.", udp.transport().opened_sessions());
    for (const auto& collect : collectors) collect(metrics);
    return metrics;
  }

  void report() {
    if (profile.is_standby) return;
    const std::vector<std::string> unmet = unmet_needs();
    const std::string state = unmet.empty() ? "Ready" : fmt::format("Lacks {}", fmt::join(unmet, ", "));
    sd_notifyf(0, "WATCHDOG=1\nSTATUS=%s", state.c_str());
    mesh::Mesh& mesh = udp.mesh();
    const std::string text = http::to_text(status());
    for (const mesh::Peer& controller : mesh.peers(Role::controller)) {
      if (mesh.backlog_bytes(controller.id, mesh::Topic::status) == 0) {
        mesh.send_message(controller.id, mesh::Topic::status, as_bytes(text));
      }
    }
  }

  void wait_for_signal() {
    signals_.async_wait([this](const boost::system::error_code& error, int number) {
      if (error) return;
      wait_for_signal();
      if (number != SIGHUP) return shut_down();
      begin_reload([](const http::Response&) {});
    });
  }

  [[nodiscard]] identity::Profile load_fresh() const {
    identity::Profile fresh = load_profile(profile.self.role, directories.config, profile.is_standby);
    const config::Member* member = fresh.mesh.find_member(self().id);
    if (fresh.self.name != profile.self.name || member->address != self().address ||
        fresh.mesh.ports != profile.mesh.ports) {
      throw InputError("a new name, address or port for this node needs a restart");
    }
    if (fresh.authority != profile.authority) {
      throw InputError(
          "this profile is of another mesh; run `seawall init` with the --out that it had before");
    }
    revocations.check(fresh);
    return fresh;
  }

  /// To the running gateways that the new config lacks. Returns whether there are any. A site's word could
  /// turn the whole mesh's clients away, so it gives none.
  bool give_notice(const config::MeshConfig& fresh) {
    mesh::Mesh& mesh = udp.mesh();
    std::vector<mesh::Peer> removed = mesh.peers(Role::gateway);
    std::erase_if(removed, [&](const mesh::Peer& peer) {
      return profile.self.role == Role::site || !peer.reachable || fresh.find_gateway(peer.id) != nullptr;
    });
    for (const mesh::Peer& gateway : removed)
      mesh.send_message(gateway.id, mesh::Topic::notice, as_bytes(profile.self.name));
    return !removed.empty();
  }

  /// One that is asked for during another waits until the files are next read.
  void begin_reload(http::Respond respond) {
    next_reloaders_.push_back(std::move(respond));
    if (reloaders_.empty()) reload(false);
  }

  void reload(bool after_notice) {
    std::ranges::move(std::exchange(next_reloaders_, {}), back_inserter(reloaders_));
    try_step_of_reload([&] {
      const auto fresh = std::make_shared<identity::Profile>(load_fresh());
      prepare(*fresh, [this, fresh, after_notice](const std::string& error) {
        try_step_of_reload([&] {
          if (!error.empty()) throw InputError("keeping the present config: {}", error);
          check(*fresh);
          if (!after_notice && give_notice(fresh->mesh)) return notice_.set(Clock::now() + kNotice);
          apply(std::move(*fresh));
          end_reload(http::Response::json({{"node", profile.self.name}, {"config", profile.fingerprint}}));
        });
      });
    });
  }

  void try_step_of_reload(const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& failure) {
      spdlog::error("reload failed: {}", failure.what());
      end_reload(http::Response::error(dynamic_cast<const InputError*>(&failure) != nullptr ? 400 : 500,
                                       failure.what()));
    }
  }

  void end_reload(const http::Response& response) {
    for (const http::Respond& respond : std::exchange(reloaders_, {})) respond(response);
    if (!next_reloaders_.empty()) reload(false);
  }

  void apply(identity::Profile fresh) {
    profile = std::move(fresh);
    revocations.take_up();
    udp.transport().reconfigure(profile);

    // What no check could foresee must not keep the new config from the other components.
    std::vector<std::string> refusals;
    for (const auto& handler : reload_handlers) {
      try {
        handler();
      } catch (const Error& refusal) {
        refusals.emplace_back(refusal.what());
      }
    }
    is_half_reloaded_ = !refusals.empty();
    if (is_half_reloaded_) throw Error("the config applies only in part: {}", fmt::join(refusals, "; "));
    spdlog::info("reloaded {}", directories.config.string());
  }

  /// A second signal does not wait.
  void shut_down() {
    if (std::exchange(stopping_, true) || shutdown_handlers.empty()) return loop.stop();
    sd_notify(0, "STOPPING=1");
    spdlog::info("stopping");
    const auto waiting = std::make_shared<size_t>(shutdown_handlers.size());
    for (const auto& handler : shutdown_handlers) {
      handler([this, waiting] {
        if (--*waiting == 0) post(loop, [this] { loop.stop(); });
      });
    }
  }

  Instant started_ = Clock::now();
  asio::signal_set signals_{loop, SIGHUP, SIGINT, SIGTERM};
  Ticker reporter_{loop, 1s, [this](Instant) { report(); }};
  std::vector<http::Respond> reloaders_;
  std::vector<http::Respond> next_reloaders_;
  Timer port_retry_{loop, [this](Instant) { listen_on_loopback(); }};
  Timer notice_{loop, [this](Instant) { reload(true); }};
  bool stopping_ = false;
  bool lacks_port_ = false;
  bool is_half_reloaded_ = false;
};

Node::Node(Role role, Directories directories, Part part)
    : parts_(std::make_unique<Parts>(role, std::move(directories), part)) {}
Node::~Node() = default;

Loop& Node::loop() {
  return parts_->loop;
}

mesh::Mesh& Node::mesh() {
  return parts_->udp.mesh();
}

mesh::Lanes& Node::lanes() {
  return parts_->udp;
}

http::Router& Node::api() {
  return parts_->router;
}

void Node::intercept_api(std::function<bool(const http::Request&, const http::Respond&)> intercept) {
  parts_->intercept = std::move(intercept);
}

void Node::call_api(config::NodeId node, const http::Request& request, http::Respond respond) {
  parts_->relay.call(node, request, std::move(respond));
}

const Directories& Node::directories() const {
  return parts_->directories;
}

const config::MeshConfig& Node::config() const {
  return parts_->profile.mesh;
}

const config::Member& Node::self() const {
  return parts_->self();
}

std::uint64_t Node::authority() const {
  return stable_hash(parts_->profile.authority);
}

const identity::Profile& Node::profile() const {
  return parts_->profile;
}

bool Node::loses_long_packets(config::NodeId gateway) const {
  return parts_->path_probe.loses_long_packets(gateway);
}

http::Json Node::status() const {
  return parts_->status();
}

void Node::add_status(const std::string& section, std::function<http::Json()> describe) {
  parts_->status_sections[section] = std::move(describe);
}

void Node::add_metrics(std::function<void(Metrics&)> collect) {
  parts_->collectors.push_back(std::move(collect));
}

void Node::add_need(std::string what, std::function<bool()> is_met) {
  parts_->add_need(std::move(what), std::move(is_met));
}

void Node::add_needs(std::function<std::vector<std::string>()> unmet) {
  parts_->needs.push_back(std::move(unmet));
}

void Node::prepare_reloads(Preparation prepare) {
  parts_->prepare = std::move(prepare);
}

void Node::check_reload(identity::Profile fresh) {
  parts_->check(fresh);
}

void Node::before_reload(std::function<void()> check) {
  parts_->reload_checks.push_back(std::move(check));
}

void Node::on_reload(std::function<void()> handler) {
  parts_->reload_handlers.push_back(std::move(handler));
}

void Node::on_shutdown(std::function<void(std::function<void()>)> handler) {
  parts_->shutdown_handlers.push_back(std::move(handler));
}

void Node::notify_ready() {
  // MAINPID lets a process that took over from another become the service's own.
  sd_notifyf(0, "READY=1\nMAINPID=%d", ::getpid());
}

void Node::run() {
  spdlog::info("{}{} {} of {} is running, version {}", parts_->profile.is_standby ? "the standby of " : "",
               to_string(self().role), self().name, config().name, version());
  run_in_turns(parts_->loop, self().role == Role::controller ? kShortTurn : kLongTurn);
}

void Node::stop() {
  parts_->loop.stop();
}

}  // namespace seawall::node
