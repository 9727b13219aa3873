// One lab from start to end, inside its seal: the world, the mesh in it, the traffic through it and the
// events that befall it. Its steps are plain calls in the order of their declarations, and each keeps the
// world ticking while it waits.
#pragma once

#include <boost/asio/io_context.hpp>

#include "lab/run/control.hpp"
#include "lab/run/dashboard_door.hpp"
#include "lab/run/own_application.hpp"
#include "lab/run/progress.hpp"
#include "lab/run/steersman.hpp"
#include "lab/run/trunk/trunk.hpp"
#include "lab/run/usage.hpp"
#include "lab/world/events/director.hpp"
#include "lab/world/events/watchdog.hpp"
#include "lab/world/mesh/description.hpp"

namespace seawall::lab::run {

struct LabOptions {
  scenario::Scenario scenario;
  double scale = 1000;
  double flood_scale = 1000;
  model::PolicyName policy = model::PolicyName::planner;
  Path out;                  ///< For the history and the logs.
  Path program;              ///< `seawall`
  world::Settings settings;  ///< The user's.
  bool interactive = false;  ///< Any event may come, and not only the scenario's.
  DashboardDoor dashboard;
  std::optional<OwnApplication> own_application;

  // On several machines:
  world::Placement placement;
  std::optional<TrunkSockets> trunk;
  double start_unix_s = 0;
  Path disks;            ///< If given, the nodes' disks are here, and outlive the lab.
  bool rejoins = false;  ///< This machine lost power during the run, which has gone on.
};

/// Throws InputError if `seawall init` would refuse the mesh, with the user's settings.
void check_mesh(const LabOptions& options);

class Lab {
 public:
  explicit Lab(LabOptions options);
  /// The end of its process takes all of it down at once.
  ~Lab() = delete;

  /// Says what is about to run.
  void introduce();
  /// Until every site announces what the policy wants in peacetime.
  void start_mesh();
  /// Until the first rules are in and every client is connected.
  void start_clients();
  /// Makes this moment time zero, from which the policy steers and attacks and events count.
  void begin();
  /// Until the policy's commands have been obeyed.
  void wait_for_operator();
  /// Until `end`. A lab without clients gets them when a `demand` event asks for some.
  void play_until(Instant end);
  /// Follows the open requests to their outcome, and seals the history.
  void finish();
  /// All of those steps, for a run that is to be judged.
  void play_scenario();

  [[nodiscard]] Instant zero() const { return zero_; }
  void say(std::string_view text) { progress_.say(text); }

 private:
  enum class Clients : std::uint8_t { none, connected, playing };

  [[nodiscard]] world::NodeOptions prepare_nodes();
  [[nodiscard]] world::Taps taps();
  [[nodiscard]] world::Say narrator();
  void tick();
  /// Throws, saying what was awaited, if it takes longer than `patience`.
  void wait_for(const std::function<std::string()>& what, Duration patience,
                const std::function<bool()>& done);
  [[nodiscard]] std::vector<std::string> silent_sites();
  void answer(const Json& question, const ControlServer::Respond& respond);
  [[nodiscard]] Json describe_host(const Json& question);
  [[nodiscard]] Json describe(world::NetworkIndex network);
  void improvise(const std::vector<std::string>& words, const ControlServer::Respond& respond);
  [[nodiscard]] world::NetworkIndex network_in(const Json& question) const;

  const Instant born_ = Clock::now();
  LabOptions options_;
  const world::Layout layout_;
  const traffic::Population population_;
  history::Recorder recorder_;
  Progress progress_;
  UsageMeter meter_{recorder_};
  Steersman steersman_;
  std::unique_ptr<Trunk> trunk_;
  std::atomic<traffic::Traffic*> tapped_ = nullptr;
  world::World world_;
  std::unique_ptr<traffic::Traffic> traffic_;
  world::Director director_;
  world::Watchdog watchdog_;
  Loop loop_;
  ControlServer control_;

  Instant next_tick_ = Clock::now();
  Instant zero_;
  Clients clients_ = Clients::none;
  std::vector<std::function<void()>> awaiting_clients_;
};

}  // namespace seawall::lab::run
