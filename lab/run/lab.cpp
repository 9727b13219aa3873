#include "lab/run/lab.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "lab/model/model.hpp"
#include "lab/run/stage.hpp"
#include "lab/world/host/sandbox.hpp"

namespace seawall::lab::run {
namespace {

constexpr Duration kStartPatience = 120s;
constexpr Duration kClientPatience = 300s;
constexpr Duration kModelPatience = 120s;

std::vector<world::Settings> mesh_settings(const LabOptions& options) {
  const char* for_tracing = options.own_application ? "gateway.access_log = 'access.log'" : "";
  return {{Steersman::settings()}, world::scaled_limits(options.scale), {for_tracing}, options.settings};
}

traffic::Stage stage_for(world::World& world, const LabOptions& options) {
  traffic::Stage stage = stage_of(world, options.out);
  if (!options.own_application) return stage;
  for (traffic::OriginStage& origin : stage.origins) origin.network_namespace.clear();
  return stage;
}

std::unique_ptr<Trunk> make_trunk(LabOptions& options, const world::Layout& layout,
                                  history::Recorder& recorder) {
  if (!options.trunk) return nullptr;
  auto description =
      fmt::format("{} {} {} {} {} {} {} {}", to_toml(options.scenario), options.scale, options.flood_scale,
                  to_string(options.policy), options.placement.machines, options.placement.witnesses,
                  options.placement.real_delay, options.start_unix_s);
  for (const world::Station& station : layout.stations()) description += fmt::format(" {}", station.machine);
  const Duration lead =
      from_seconds(options.start_unix_s) - std::chrono::system_clock::now().time_since_epoch();
  return std::make_unique<Trunk>(std::move(*options.trunk), layout, description, Clock::now() + lead,
                                 recorder);
}

/// The same scenario and seed with no steering, and with an all-knowing planner.
void record_modelled_scores(const world::Layout& layout, history::Recorder& recorder) try {
  // Beyond it, the oracle would hold up the verdict for many minutes.
  constexpr double kLongestModelledS = 600;
  if (layout.placement.machine != 0 || layout.scenario.attacks.empty()) return;
  if (layout.scenario.duration_s > kLongestModelledS) return;
  for (const auto policy : {model::PolicyName::fixed, model::PolicyName::oracle}) {
    const auto on_time =
        model::run_model(layout.scenario, layout.topology, policy, {}, layout.clean_weight()).report.on_time;
    if (on_time) recorder.add(history::ModelledScore{std::string(to_string(policy)), *on_time});
  }
} catch (const std::exception& error) {
  spdlog::warn("the model of other policies failed: {}", error.what());
}

const NetworkNamespace* running_controller(world::World& world) {
  for (const auto& [station, node] : world.fleet()) {
    if (world.layout().stations()[station].role == world::Role::controller && node.is_running()) {
      return &node.host()->network();
    }
  }
  return nullptr;
}

}  // namespace

void check_mesh(const LabOptions& options) {
  with_settings(describe_mesh(world::Layout(options.scenario, options.scale, options.flood_scale)),
                mesh_settings(options));
}

Lab::Lab(LabOptions options)
    : options_(std::move(options)),
      layout_(options_.scenario, options_.scale, options_.flood_scale, options_.placement),
      population_(options_.scenario, options_.scale, source_networks(layout_), options_.placement.witnesses),
      recorder_(options_.out, "lab",
                options_.placement.is_witness() || options_.disks.empty() ? history::Writing::batched
                                                                          : history::Writing::resumable),
      steersman_(layout_, options_.rejoins ? model::PolicyName::fixed : options_.policy),
      trunk_(make_trunk(options_, layout_, recorder_)),
      world_(layout_, population_, recorder_, prepare_nodes(), taps(),
             trunk_ ? trunk_->ends() : world::TrunkEnds()),
      traffic_(std::make_unique<traffic::Traffic>(options_.scenario, options_.scale, population_,
                                                  stage_for(world_, options_), recorder_)),
      director_(world_, *traffic_, recorder_, narrator()),
      watchdog_(world_, *traffic_, recorder_, narrator()),
      control_(loop_, [this](const Json& question, auto respond) { answer(question, respond); }) {
  tapped_ = traffic_.get();
  world::weigh_against_nodes(world_.fleet().size());
  if (!options_.rejoins) recorder_.add(setup_of(layout_, to_string(options_.policy)));
  options_.dashboard.serve(loop_, [this] { return running_controller(world_); });
  if (options_.own_application) options_.own_application->serve(loop_, world_);
  if (trunk_) trunk_->connect(world_);
}

world::NodeOptions Lab::prepare_nodes() {
  if (options_.placement.machine == 0) initialise_mesh(layout_, options_.program, mesh_settings(options_));
  if (trunk_) trunk_->share_mesh_directory();
  if (!options_.disks.empty())
    std::filesystem::create_directory_symlink(options_.disks, world::inside("disks"));
  const bool needs_preload = std::ranges::any_of(options_.scenario.events, [](const scenario::Event& event) {
    return event.action == scenario::Action::clock || event.action == scenario::Action::slow_disk;
  });
  return {options_.program, options_.out / "logs", options_.interactive || needs_preload,
          mesh_settings(options_)};
}

world::Taps Lab::taps() {
  return {.leaving =
              [this](int site, ByteView packet) {
                if (auto* traffic = tapped_.load()) traffic->tap_leaving(site, packet);
              },
          .client =
              [this](int site, history::Fate fate, ByteView packet) {
                if (auto* traffic = tapped_.load()) traffic->tap_client(site, fate, packet);
              }};
}

world::Say Lab::narrator() {
  return [this](const std::string& text) {
    say(zero_ == Instant() ? text : fmt::format("{:4.0f} s  {}", to_seconds(Clock::now() - zero_), text));
  };
}

void Lab::tick() {
  loop_.run_until(next_tick_);
  const Instant now = Clock::now();
  next_tick_ = std::max(next_tick_ + world::kTickPeriod, now + world::kTickPeriod / 2);
  director_.tick(now);
  watchdog_.tick(Clock::now());
  world_.tick(Clock::now());
  steersman_.tick(world_, now);
  if (trunk_) trunk_->tick(world_, now);
}

void Lab::wait_for(const std::function<std::string()>& what, Duration patience,
                   const std::function<bool()>& done) {
  const Instant deadline = Clock::now() + patience;
  for (tick(); !done(); tick()) {
    const Instant now = Clock::now();
    if (now > deadline) {
      throw Error("gave up after {:.0f} s of waiting for {}; see the logs in {}{}", to_seconds(patience),
                  what(), (options_.out / "logs").string(),
                  options_.interactive ? ", which only --out keeps" : "");
    }
    progress_.show("waiting for " + what(), now);
  }
}

std::vector<std::string> Lab::silent_sites() {
  std::vector<std::string> names;
  for (world::SiteIndex index = 0; const internet::Site& site : layout_.topology.sites) {
    const bool is_whole = world_.machines_in_use(index++) == layout_.site_size();
    const auto announces = [&](world::LinkIndex link) {
      return world_.routing().announcements()[link].has_value();
    };
    if (!is_whole || !std::ranges::all_of(site.links, announces)) names.push_back(site.name);
  }
  return names;
}

void Lab::play_scenario() {
  introduce();
  start_mesh();
  start_clients();
  begin();
  play_until(zero_ + from_seconds(options_.scenario.duration_s));
  finish();
}

void Lab::introduce() {
  const scenario::Scenario& played = options_.scenario;
  const std::string flood = options_.flood_scale == options_.scale
                                ? ""
                                : fmt::format(" (the flood at 1:{:g})", options_.flood_scale);
  say(fmt::format("{} at 1:{:g}{}, seed {}, policy {}: {} sites, {} origins, {} controllers, {} networks",
                  played.name, options_.scale, flood, played.seed, to_string(options_.policy),
                  played.sites.count, played.origins.count, scenario::kControllerCount,
                  played.internet.networks));
  if (!trunk_) return;
  std::vector<std::string> held;
  if (options_.placement.is_witness()) held.emplace_back("clients");
  for (const auto& [station, node] : world_.fleet()) held.push_back(layout_.stations()[station].name);
  say(fmt::format("Machine {} holds {}", options_.placement.machine, fmt::join(held, ", ")));
}

void Lab::start_mesh() {
  if (options_.rejoins) {
    // To hear what the others announce.
    for (const Instant end = Clock::now() + 1s; Clock::now() < end;) tick();
    return world_.end_start_up();
  }
  if (options_.placement.machine == 0) world_.console().run({"found"});
  wait_for(
      [&] {
        const auto silent = silent_sites();
        return fmt::format("{} of {} sites to announce, such as {}", silent.size(),
                           layout_.topology.sites.size(), silent.front());
      },
      kStartPatience,
      [&] {
        watchdog_.throw_if_crashing();
        return silent_sites().empty();
      });
  wait_for([] { return "the peacetime plan"; }, kStartPatience, [&] { return steersman_.shape(world_); });
  world_.end_start_up();
  say(fmt::format("The mesh is up after {:.1f} s. Its dashboard: {}", to_seconds(Clock::now() - born_),
                  options_.dashboard.url));
}

void Lab::start_clients() {
  director_.prepare();
  if (!options_.placement.is_witness()) return;
  traffic_->prepare();
  wait_for(
      [&] {
        return fmt::format("the first rules and the clients ({} connected)", traffic_->totals().connections);
      },
      kClientPatience, [&] { return traffic_->is_ready(); });
  clients_ = Clients::connected;
}

void Lab::begin() {
  if (trunk_ && !options_.rejoins && Clock::now() > trunk_->zero()) {
    throw Error("this machine was ready {:.0f} s after the start time: choose a later one",
                to_seconds(Clock::now() - trunk_->zero()));
  }
  while (trunk_ && Clock::now() + world::kTickPeriod < trunk_->zero()) {
    progress_.show(fmt::format("starting in {:.0f} s", to_seconds(trunk_->zero() - Clock::now())),
                   Clock::now());
    tick();
  }
  zero_ = trunk_ ? trunk_->zero() : Clock::now();
  if (clients_ == Clients::connected) {
    traffic_->start(zero_);
    clients_ = Clients::playing;
  }
  for (const scenario::Attack& attack : options_.scenario.attacks) world_.add_attack(attack, zero_);
  director_.play(zero_);
  steersman_.take_charge(world_, zero_);
}

void Lab::wait_for_operator() {
  wait_for([] { return "the controllers"; }, kStartPatience, [&] { return world_.console().is_idle(); });
}

void Lab::play_until(Instant end) {
  for (Instant next_line = Clock::now() + 1s; Clock::now() < end; tick()) {
    if (!awaiting_clients_.empty()) {
      start_clients();
      traffic_->start(Clock::now());
      clients_ = Clients::playing;
      for (const auto& event : std::exchange(awaiting_clients_, {})) event();
    }
    meter_.tick(world_, Clock::now());
    if (const Instant now = Clock::now(); now >= next_line) {
      next_line += 1s;
      progress_.show(fmt::format("{:4.0f} s  {}", to_seconds(now - zero_),
                                 progress_.describe(world_, traffic_->totals(), now)),
                     now);
    }
  }
}

void Lab::finish() {
  if (clients_ == Clients::playing) traffic_->end();
  world_.end_attacks();
  director_.end();
  std::packaged_task<void()> comparison([this] { record_modelled_scores(layout_, recorder_); });
  const std::future<void> modelling = comparison.get_future();
  std::thread(std::move(comparison)).detach();
  const scenario::Clients& clients = options_.scenario.clients;
  // A request in the queue of a hung connection, and then the closing one, can each use up every retry.
  const Duration patience =
      kStartPatience + from_seconds(2 * (clients.timeout_s + 5) * (clients.retries + 1));
  const auto last_requests = [&] {
    return fmt::format("the last requests, on {} connections; each try may take {:g} s",
                       traffic_->totals().connections, clients.timeout_s);
  };
  wait_for(last_requests, patience, [&] { return clients_ != Clients::playing || traffic_->is_finished(); });
  if (trunk_) {
    trunk_->finish();
    wait_for([] { return "the other machines' last requests"; }, patience + kStartPatience,
             [&] { return trunk_->others_are_finished(Clock::now()); });
  }
  // The verdict does not depend on them, so it goes without those that fail or take too long.
  const Instant give_up = Clock::now() + kModelPatience;
  wait_for([] { return "the model of other policies"; }, 2 * kModelPatience,
           [&] { return modelling.wait_for(0s) == std::future_status::ready || Clock::now() > give_up; });
  log_resources();
  world_.wire().stop();
  traffic_.reset();
  recorder_.seal();
  say("");
}

}  // namespace seawall::lab::run
