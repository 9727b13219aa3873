// A scenario describes the world, never the system: the internet, the demand, the attacks and the faults.
// Values are in full-size units, as in the file; whoever uses one divides it by the lab's scale. Times are
// seconds from the moment all clients are connected. docs/lab/scenarios.md explains every key.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/files.hpp"

namespace seawall::scenario {

enum class Region : std::uint8_t { na, sa, eu, af, me, as, oc };
constexpr size_t kRegionCount = 7;

/// A skewed distribution, given by two of its points.
struct Spread {
  double median = 0;
  double p99 = 0;
};

struct Range {
  double min = 0;
  double max = 0;
};

struct Internet {
  int networks = 5000;
  Range settle_s{5, 30};
  double damping_share = 0.1;
  double ignore_prepend_share = 0.1;
  double map_error = 0.15;
  double distant_damping_share = 0;
  int exits_per_region = 1;
  double main_provider_share = 0;
  double strip_prepend_share = 0;
  double hidden_metric_km = 1000;
  double path_hunting_share = 0;
  double flowspec_share = 0;
  int flowspec_rules = 100;
  double flip_share = 0.01;
};

struct Sites {
  int count = 60;
  double capacity_gbps = 3000;  ///< Of all sites together.
  double capacity_mpps = 1350;
  int machines = 1;  ///< At each site, which share its filter's capacity. They are numbered site by site.
  double link_share = 1;
  double backhaul_loss = 0;
  bool backhaul_shared = false;
};

constexpr int kControllerCount = 3;

struct Origins {
  int count = 3;
  std::vector<Region> regions{Region::na, Region::eu, Region::as};  ///< Never empty.
  int gateways = 2;                                                 ///< At each origin.
  double cap_rps = 120'000;
  Spread service_ms{2, 20};
  bool says_continue = true;  ///< Whether the application answers `Expect: 100-continue`.
  bool http2 = false;         ///< Whether the application speaks HTTP/2, in place of HTTP/1.1.
  double leaky_share = 0.001;
  double look_alike_share = 0.001;
  double declined_share = 0;

  /// Where the origin, or the controller, with this index is.
  [[nodiscard]] Region region_of(size_t index) const { return regions[index % regions.size()]; }
};

struct Clients {
  std::int64_t connections = 4'000'000;
  double rps = 300'000;
  double network_skew = 1;
  double connection_skew = 0.8;
  double lifetime_s = 300;
  Spread request_bytes{400, 4000};
  Spread response_bytes{600, 16'000};
  double pipelining_share = 0.05;
  double http2_share = 0;
  double no_timestamps_share = 0.3;
  double small_mtu_share = 0.02;
  double nat_share = 0.1;
  double ipv6_share = 0;
  double timeout_s = 80;
  double keyed_share = 1;
  double borrowing_share = 0.001;
  int retries = 2;
  int accounts = 0;  ///< Not scaled. Without any, all clients have the same software and route.
  bool tls = true;
};

/// Servers that each send from one address, over a pool of connections. Their requests are clean, and add to
/// those of Clients.
struct Merchants {
  double start_s = 0;
  int count = 5;                    ///< Not scaled.
  double rps = 14'000;              ///< Of each.
  double rps_per_connection = 2.5;  ///< Gives the pool's first size.
  bool steady = false;              ///< Each connection keeps to that rate, and the pool to that size.
};

struct Rules {
  std::int64_t initial = 200'000;
  double changes_per_s = 50'000;
};

enum class Vector : std::uint8_t {
  syn,
  ack,
  udp,
  reflection,
  rst,
  fin,
  synack,
  icmp,
  fragment,
  gre,
  malformed
};
constexpr size_t kVectorCount = 11;

enum class BotBehaviour : std::uint8_t { idle, slow, requests, one_shot, sleeper, handshakes, hoard, paced };
enum class BotDisguise : std::uint8_t { copy, script, borrowed, random };

struct Pulse {
  double on_s = 0;
  double off_s = 0;
};

struct Attack {
  double start_s = 20;
  double end_s = 160;  ///< May lie past the end of the run.
  double gbps = 2000;
  double mpps = 900;
  double ramp_s = 5;
  int networks = 800;  ///< At most Internet::networks. Its regions may have fewer.
  double skew = 1;
  double max_network_share = 0.06;
  std::vector<Region> regions;  ///< Empty means everywhere.
  double spoofed_share = 0.7;
  double spoof_clean_share = 0.05;
  double ipv6_share = 0;                                           ///< Of its packets and of its bots.
  std::array<double, kVectorCount> vectors{0.4, 0.25, 0.2, 0.15};  ///< By Vector; they sum to 1.
  std::optional<Pulse> pulse;
  double move_every_s = 0;  ///< 0 means never, as for the next.
  double aim_every_s = 0;
  double reserve = 2;  ///< When it aims, its bots could send this many times its rate.
  double connections_per_s = 0;
  std::int64_t bot_addresses = 200'000;
  BotBehaviour bot_behaviour = BotBehaviour::idle;
  BotDisguise bot_disguise = BotDisguise::copy;

  [[nodiscard]] double share(Vector vector) const { return vectors[static_cast<size_t>(vector)]; }
  /// The part of its full rate, from 0 to 1, that it sends at this time. Each pulse ramps up afresh.
  [[nodiscard]] double intensity(double time_s) const;
};

enum class NodeKind : std::uint8_t { site, origin, gateway, controller, machine };
enum class Pick : std::uint8_t { index, all, random, busiest, hottest, region, leader };

/// "KIND:PICK". Gateways are numbered across origins: those of origin 0 first.
struct Target {
  NodeKind kind = NodeKind::site;
  Pick pick = Pick::all;
  int index = 0;               ///< For Pick::index; such a node exists.
  int count = 1;               ///< For random, busiest and hottest; so many nodes exist.
  Region region = Region::na;  ///< For Pick::region.

  bool operator==(const Target&) const = default;
};

enum class Action : std::uint8_t {
  kill,
  power_off,
  pause,
  partition,
  degrade,
  drain,
  shift,
  demand,
  slow,
  clock,
  remove,
  slow_disk,
  restart
};
enum class Disk : std::uint8_t { kept, empty, old };

/// How long before the fault an old disk was copied.
constexpr double kOldDiskAgeS = 20;

struct Event {
  double at_s = 0;  ///< May lie past the end of the run.
  Action action = Action::kill;
  std::vector<Target> targets;  ///< Empty for shift and demand, and only for those.
  std::optional<double> for_s;  ///< Without it, the event is never undone.

  Disk disk = Disk::kept;                   ///< kill, power_off
  std::vector<Target> from;                 ///< partition; empty means all other nodes
  bool one_way = false;                     ///< partition
  double loss = 0;                          ///< degrade
  double delay_ms = 0;                      ///< degrade
  double share = 0;                         ///< shift
  std::optional<double> rps;                ///< demand; stays as it is if absent
  std::optional<std::int64_t> connections;  ///< demand; stays as it is if absent
  double ramp_s = 0;                        ///< demand
  Spread service_ms;                        ///< slow
  double offset_s = 0;                      ///< clock
};

struct Scenario {
  std::string name = "example";
  std::uint64_t seed = 1;
  double duration_s = 180;
  double peacetime_s = 140;
  Internet internet;
  Sites sites;
  Origins origins;
  Clients clients;
  std::vector<Merchants> merchants;
  Rules rules;
  std::vector<Attack> attacks;
  std::vector<Event> events;  ///< In order of time, then of the file.

  [[nodiscard]] int count_of(NodeKind kind) const;
  /// Whether any client or attack uses it. The service then has both families.
  [[nodiscard]] bool has_ipv6() const;
};

/// Each is "KEY=VALUE", such as "sites.count=8", "attack.gbps=500" (every attack) or "event.1.at_s=10".
using Overrides = std::vector<std::string>;

/// These throw InputError, naming the line or the override.
Scenario load_scenario(const Path& file, const Overrides& overrides = {});
Scenario parse_scenario(std::string_view text, const std::string& origin, const Overrides& overrides = {});

/// One event from a command line, "ACTION [TARGET] [KEY=VALUE...]", for a mesh that runs `scenario`.
Event parse_event(const std::vector<std::string>& words, const Scenario& scenario);
/// One attack from "KEY=VALUE" words. It starts at 0 and lasts 140 s unless they say otherwise.
Attack parse_attack(const std::vector<std::string>& words, const Scenario& scenario);

/// A file with every key spelled out, which parses to the same scenario.
std::string to_toml(const Scenario& scenario);

/// As in a file.
std::string_view to_string(Region region);
std::string_view to_string(Vector vector);
std::string_view to_string(BotBehaviour behaviour);
std::string_view to_string(BotDisguise disguise);
std::string_view to_string(NodeKind kind);
std::string_view to_string(Action action);
std::string_view to_string(Disk disk);
std::string to_string(const Target& target);

}  // namespace seawall::scenario
