// What a run or a model found, as report.json and report.html tell it. Empty fields are left out.
#pragma once

#include <boost/describe.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/files.hpp"

namespace seawall::lab::report {

using Figure = std::optional<double>;

struct Waits {
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
};
BOOST_DESCRIBE_STRUCT(Waits, (), (p50, p99, p999))

/// The score of some of the clients.
struct Group {
  std::uint64_t requests = 0;
  Figure on_time;
  Figure answered;
  std::optional<Waits> wait_ms;
};
BOOST_DESCRIBE_STRUCT(Group, (), (requests, on_time, answered, wait_ms))

struct Violation {
  double at_s = 0;
  std::string kind;
  std::string summary;
  std::vector<std::string> history;  ///< The records that prove it, as `seawall-lab history` prints them.
};
BOOST_DESCRIBE_STRUCT(Violation, (), (at_s, kind, summary, history))

struct Tally {
  std::string name;
  std::uint64_t count = 0;
};
BOOST_DESCRIBE_STRUCT(Tally, (), (name, count))

struct Promise {
  std::uint64_t cases = 0;
  std::uint64_t violations = 0;
  std::string verdict;  ///< "kept", "broken" or "not exercised"
  std::vector<Tally> cases_by_kind;
  std::vector<Tally> violations_by_kind;
  std::vector<Violation> examples;  ///< The first few of each kind.
};
BOOST_DESCRIBE_STRUCT(Promise, (), (cases, violations, verdict, cases_by_kind, violations_by_kind, examples))

struct Promises {
  Promise exactly_once;
  Promise rules;
  Promise cap;
  Promise hidden_origin;
  Promise survival;
};
BOOST_DESCRIBE_STRUCT(Promises, (), (exactly_once, rules, cap, hidden_origin, survival))

struct Connections {
  std::uint64_t moved = 0;  ///< Their site changed or failed.
  std::uint64_t moved_survived = 0;
  std::uint64_t reset = 0;
  std::uint64_t hung = 0;
  std::uint64_t hung_strict = 0;  ///< Every timeout but those for which no packet could arrive.
  std::uint64_t site_failed = 0;  ///< Of `moved`.
  std::uint64_t site_failed_survived = 0;
  std::uint64_t opened = 0;
  std::uint64_t timed_out_unheard = 0;  ///< Not hung: nothing arrived once their next bytes had been lost.
  std::uint64_t timed_out_heard = 0;    ///< Not hung: packets arrived, but too late or with no cookie.
};
BOOST_DESCRIBE_STRUCT(Connections, (),
                      (moved, moved_survived, reset, hung, hung_strict, site_failed, site_failed_survived,
                       opened, timed_out_unheard, timed_out_heard))

struct Clients {
  std::uint64_t banned = 0;  ///< Clean addresses that a rule of the mesh's own making covered.
};
BOOST_DESCRIBE_STRUCT(Clients, (), (banned))

struct Refusals {
  std::uint64_t at_syn = 0;
  std::uint64_t after_handshake = 0;
  std::uint64_t with_503 = 0;
  Figure cap_use;  ///< Of the live caps, while demand was above them.
};
BOOST_DESCRIBE_STRUCT(Refusals, (), (at_syn, after_handshake, with_503, cap_use))

struct Steering {
  int changes = 0;
  int max_reversals = 0;  ///< At one site: the most on any one of its links.
  int max_dark_sites = 0;
  int damped_networks = 0;
  int networks_without_route = 0;
};
BOOST_DESCRIBE_STRUCT(Steering, (),
                      (changes, max_reversals, max_dark_sites, damped_networks, networks_without_route))

struct Rules {
  double acked_per_s = 0;
  double enforced_everywhere_ms_p99 = 0;
  double enforced_everywhere_ms_max = 0;
  double acked_ms_p99 = 0;
};
BOOST_DESCRIBE_STRUCT(Rules, (),
                      (acked_per_s, enforced_everywhere_ms_p99, enforced_everywhere_ms_max, acked_ms_p99))

struct Flood {
  double offered_pps = 0;  ///< Means over the time that there was a flood.
  double filtered_pps = 0;
  Figure reached_gateway_packets;
  Figure bot_share_of_origin;
  Figure bot_requests_at_origin;
  Figure delivered_share;  ///< Of what the links would have let through.
};
BOOST_DESCRIBE_STRUCT(Flood, (),
                      (offered_pps, filtered_pps, reached_gateway_packets, bot_share_of_origin,
                       bot_requests_at_origin, delivered_share))

/// The same scenario and seed under another policy.
struct Comparison {
  std::string policy;
  double on_time = 0;
  bool modelled = false;
};
BOOST_DESCRIBE_STRUCT(Comparison, (), (policy, on_time, modelled))

/// What the nodes of one kind used. Each list has the most that any one held in each tenth of the run, so it
/// shows what levels off and what keeps growing. The rates are means for one node.
struct Resources {
  std::string kind;
  std::vector<double> memory_mb;
  std::vector<double> descriptors;
  std::vector<double> disk_mb;
  double cores = 0;
  double received_bytes_per_s = 0;  ///< On the backhaul.
  double sent_bytes_per_s = 0;
  int crashes = 0;  ///< How often one ended by itself.
};
BOOST_DESCRIBE_STRUCT(Resources, (),
                      (kind, memory_mb, descriptors, disk_mb, cores, received_bytes_per_s, sent_bytes_per_s,
                       crashes))

/// Means over the run, summed over its machines.
struct RoleCost {
  std::string owner;  ///< "seawall" or "lab"
  std::string role;
  double cores = 0;
  double us_per_request = 0;
  double waiting_cores = 0;   ///< Threads that were ready to run, and had no core.
  double busiest_thread = 0;  ///< The most of a core that one thread took, over a few seconds.
};
BOOST_DESCRIBE_STRUCT(RoleCost, (), (owner, role, cores, us_per_request, waiting_cores, busiest_thread))

struct MachineLoad {
  int machine = 0;
  int cores = 0;
  double seawall_cores = 0;
  double lab_cores = 0;
  double idle_cores = 0;
};
BOOST_DESCRIBE_STRUCT(MachineLoad, (), (machine, cores, seawall_cores, lab_cores, idle_cores))

struct CpuLimit {
  std::string owner;
  std::string role;
  int machine = 0;
  std::string resource;  ///< "cores" or "one thread"
  double full_s = 0;
};
BOOST_DESCRIBE_STRUCT(CpuLimit, (), (owner, role, machine, resource, full_s))

struct Cpu {
  double requests_per_s = 0;  ///< That applications received, by which the costs are divided.
  double seawall_us_per_request = 0;
  double lab_us_per_request = 0;  ///< Without making the flood.
  std::string limit;              ///< "seawall", "lab", "both" or "neither"
  std::vector<CpuLimit> limits;   ///< The longest first.
  std::vector<RoleCost> roles;
  std::vector<MachineLoad> machines;
};
BOOST_DESCRIBE_STRUCT(Cpu, (),
                      (requests_per_s, seawall_us_per_request, lab_us_per_request, limit, limits, roles,
                       machines))

/// One value for each second from time zero. NaN is a second with no value.
using Series = std::vector<double>;

struct SiteTimeline {
  std::string name;
  Series load;       ///< Offered load over capacity, in bits or in packets, whichever is more.
  Series announced;  ///< The share of its neighbours that hold an announcement.
};
BOOST_DESCRIBE_STRUCT(SiteTimeline, (), (name, load, announced))

struct OriginTimeline {
  std::string name;
  double cap_rps = 0;
  Series rps;
  Series bot_rps;
};
BOOST_DESCRIBE_STRUCT(OriginTimeline, (), (name, cap_rps, rps, bot_rps))

struct Change {
  double at_s = 0;
  int site = 0;
  std::string text;  ///< "neighbour 2: prepend 3"
};
BOOST_DESCRIBE_STRUCT(Change, (), (at_s, site, text))

struct Event {
  double at_s = 0;
  Figure until_s;
  std::string text;
};
BOOST_DESCRIBE_STRUCT(Event, (), (at_s, until_s, text))

/// Of the clean requests that were due from a fault until the next one, or the run's end.
struct FaultCost {
  double at_s = 0;
  std::string fault;
  int impact_s = 0;                 ///< Seconds in which over 2% were not on time.
  std::uint64_t missed = 0;         ///< Not on time.
  std::uint64_t failed = 0;         ///< Of those, never answered.
  std::uint64_t lost_outcomes = 0;  ///< Of those, told `key_outcome_lost`.
};
BOOST_DESCRIBE_STRUCT(FaultCost, (), (at_s, fault, impact_s, missed, failed, lost_outcomes))

struct Timeline {
  Series on_time;
  Series wait_ms_p99;
  Series flood_pps;
  Series moves;
  Series rule_lag_ms;
  std::vector<SiteTimeline> sites;
  std::vector<OriginTimeline> origins;
  std::vector<Change> changes;
  std::vector<Event> events;
};
BOOST_DESCRIBE_STRUCT(Timeline, (),
                      (on_time, wait_ms_p99, flood_pps, moves, rule_lag_ms, sites, origins, changes, events))

struct Report {
  int format = 1;
  std::string scenario;
  bool modelled = false;
  bool valid = true;
  std::vector<std::string> invalid_because;
  double scale = 1;
  Figure flood_scale;
  std::uint64_t seed = 0;
  std::string policy;
  double scored_from_s = 0;
  double scored_until_s = 0;
  Figure clock_error_ms;
  std::optional<std::int64_t> zero_ns;  ///< Time zero on the clock of the history.

  Figure on_time;
  Figure on_time_worst_5s;
  Figure on_time_last_60s;
  Figure answered;
  Figure recovery_s;
  std::optional<Waits> wait_ms;
  std::optional<Waits> added_wait_ms;
  std::optional<std::uint64_t> requests;
  Figure networks_under_90;
  std::optional<Group> new_connections;
  std::optional<Group> established_connections;
  std::optional<Group> without_timestamps;
  std::optional<Group> small_mtu;
  std::optional<Group> merchants;
  std::vector<Comparison> comparisons;
  std::vector<FaultCost> fault_costs;

  std::optional<Promises> promises;
  std::optional<Connections> connections;
  std::optional<Clients> clients;
  std::optional<Refusals> refusals;
  Steering steering;
  std::optional<Rules> rules;
  Flood flood;
  std::vector<Resources> resources;
  std::optional<Cpu> cpu;
  Timeline timeline;
};
BOOST_DESCRIBE_STRUCT(Report, (),
                      (format, scenario, modelled, valid, invalid_because, scale, flood_scale, seed, policy,
                       scored_from_s, scored_until_s, clock_error_ms, zero_ns, on_time, on_time_worst_5s,
                       on_time_last_60s, answered, recovery_s, wait_ms, added_wait_ms, requests,
                       networks_under_90, new_connections, established_connections, without_timestamps,
                       small_mtu, merchants, comparisons, fault_costs, promises, connections, clients,
                       refusals, steering, rules, flood, resources, cpu, timeline))

/// Writes report.json, timeline.json and report.html into the directory.
void write_report(const Report& report, const Path& directory);

/// The verdict for a terminal: the score, a line for each promise, and the evidence of what was broken.
std::string verdict_text(const Report& report);

/// One of those in exit_code.hpp. An invalid run says nothing about the promises.
int exit_code(const Report& report);

}  // namespace seawall::lab::report
