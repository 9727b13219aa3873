// Every fact that the lab records about a run. All are seen from outside the product, on CLOCK_MONOTONIC.
// Sites, origins, gateways and controllers are numbered from 0, in the order of Setup.
// Each machine of a site is judged by itself, so `site` is the number of such a machine in all but SiteLoad.
#pragma once

#include <boost/describe.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace seawall::lab::history {

constexpr int kNoSite = -1;
constexpr int kNoGateway = -1;

// ---- The run ----

struct SiteSetup {
  std::string name;
  double capacity_bps = 0;  ///< At the run's scale, like every rate here.
  double capacity_pps = 0;
};
BOOST_DESCRIBE_STRUCT(SiteSetup, (), (name, capacity_bps, capacity_pps))

struct OriginSetup {
  std::string name;
  double cap_rps = 0;  ///< As written into the mesh's configuration.
  int gateways = 0;    ///< Gateways are numbered across origins: first all of origin 0, and so on.
};
BOOST_DESCRIBE_STRUCT(OriginSetup, (), (name, cap_rps, gateways))

struct Setup {
  std::string scenario;
  std::uint64_t seed = 0;
  double scale = 1;
  std::string policy;
  double duration_s = 0;
  std::vector<SiteSetup> sites;
  std::vector<OriginSetup> origins;
  int controllers = 0;
  int machines = 1;        ///< How many histories make up the run.
  int machine = 0;         ///< Which of them this is. All else is the same in each.
  int witnesses = 1;       ///< The first so many run clients, and each judges its own.
  double flood_scale = 0;  ///< Of the flood and the sites' capacities; 0 if it is `scale`.
  double backhaul_loss = 0;
  bool backhaul_shared = false;
  Duration backhaul_round_trip{};  ///< The longest between a site and an origin.
  int site_size = 1;               ///< How many machines each site has. They are numbered site by site.

  [[nodiscard]] int site_machines() const { return static_cast<int>(sites.size()) * site_size; }
};
BOOST_DESCRIBE_STRUCT(Setup, (),
                      (scenario, seed, scale, policy, duration_s, sites, origins, controllers, machines,
                       machine, witnesses, flood_scale, backhaul_loss, backhaul_shared, backhaul_round_trip,
                       site_size))

/// `zero`: all clients are connected. `end`: the scenario's time is up. `finished`: every request has an
/// outcome.
BOOST_DEFINE_ENUM_CLASS(Phase, zero, end, finished)

struct Milestone {
  Instant at;
  Phase phase = Phase::zero;
};
BOOST_DESCRIBE_STRUCT(Milestone, (), (at, phase))

/// On several machines: at this machine's `at`, the first machine's clock read `at + offset`, give or take
/// `error`.
struct ClockReading {
  Instant at;
  Duration offset{};
  Duration error{};
};
BOOST_DESCRIBE_STRUCT(ClockReading, (), (at, offset, error))

/// The lab itself failed at something, which makes the run invalid.
struct LabFailure {
  Instant at;
  std::string what;
};
BOOST_DESCRIBE_STRUCT(LabFailure, (), (at, what))

/// What the model makes of the same scenario and seed under some policy.
struct ModelledScore {
  std::string policy;
  double on_time = 0;
};
BOOST_DESCRIBE_STRUCT(ModelledScore, (), (policy, on_time))

// ---- The world ----

BOOST_DEFINE_ENUM_CLASS(NodeKind, none, site, origin, gateway, controller)

struct Node {
  NodeKind kind = NodeKind::none;
  int index = 0;

  auto operator<=>(const Node&) const = default;
};
BOOST_DESCRIBE_STRUCT(Node, (), (kind, index))

/// `crash` is a node's process ending by itself, and `exit` its ending after a drain. The others are the
/// scenario's events.
BOOST_DEFINE_ENUM_CLASS(Action, kill, power_off, pause, partition, degrade, drain, shift, demand, slow, clock,
                        remove, slow_disk, restart, crash, exit)

/// One event at one node. It is recorded just before it is done, and again, with `undone`, just before the
/// node can run again.
struct Fault {
  Instant at;
  Action action = Action::kill;
  bool undone = false;
  Node target;             ///< `none` for shift and demand.
  std::vector<Node> from;  ///< A partition's other side. Empty means every other node.
  bool one_way = false;
  double loss = 0;          ///< Of `degrade`.
  std::string detail;       ///< For people: "disk = old".
  bool loses_disk = false;  ///< It restarts with an old or empty one.
};
BOOST_DESCRIBE_STRUCT(Fault, (), (at, action, undone, target, from, one_way, loss, detail, loses_disk))

/// What a neighbour now holds from a site's machine. Only changes are recorded, the first announcement
/// included.
struct Announcement {
  Instant at;  ///< When the site sent it, or when the session ended.
  int site = 0;
  int neighbour = 0;
  bool announced = false;
  int prepend = 0;
};
BOOST_DESCRIBE_STRUCT(Announcement, (), (at, site, neighbour, announced, prepend))

/// One site's links over the `span` before `at`, about once a second.
struct SiteLoad {
  Instant at;
  Duration span{};
  int site = 0;
  double offered_bps = 0;  ///< Flood and clean traffic, before any full link.
  double offered_pps = 0;
  double flood_offered = 0;    ///< Packets that the scenario sent this way.
  double flood_due = 0;        ///< Of those, what the links would have let through.
  double flood_delivered = 0;  ///< What the lab did write to the site's devices.
  double flood_upstream = 0;   ///< What neighbours dropped by Flowspec, and so never met a link.
};
BOOST_DESCRIBE_STRUCT(SiteLoad, (),
                      (at, span, site, offered_bps, offered_pps, flood_offered, flood_due, flood_delivered,
                       flood_upstream))

/// The whole internet, about once a second. All three are totals since the start.
struct InternetState {
  Instant at;
  int damped_networks = 0;
  int unrouted_networks = 0;
  double flood_at_gateways = 0;  ///< Flood packets that got through a filter.
};
BOOST_DESCRIBE_STRUCT(InternetState, (), (at, damped_networks, unrouted_networks, flood_at_gateways))

/// What all the processes on one node's host hold, every few seconds. The last three are totals, which a
/// restart may set back.
struct NodeUsage {
  Instant at;
  Node node;
  double memory_bytes = 0;  ///< Resident.
  double descriptors = 0;
  double disk_bytes = 0;
  double cpu_s = 0;
  double received_bytes = 0;  ///< On the backhaul.
  double sent_bytes = 0;
};
BOOST_DESCRIBE_STRUCT(NodeUsage, (),
                      (at, node, memory_bytes, descriptors, disk_bytes, cpu_s, received_bytes, sent_bytes))

/// The first three are Seawall's, with all that their hosts run. The rest are the lab's.
BOOST_DEFINE_ENUM_CLASS(Role, site, gateway, controller, clients, application, wire, flood, recorder, other)

struct RoleCpu {
  Role role = Role::other;
  double cpu_s = 0;
  double busiest_thread_s = 0;  ///< One thread can be the limit while cores are idle.
  double waiting_s = 0;         ///< That its threads spent ready to run, without a core.
};
BOOST_DESCRIBE_STRUCT(RoleCpu, (), (role, cpu_s, busiest_thread_s, waiting_s))

/// The CPU time that one machine spent in the `span` before `at`, every few seconds.
struct CpuUsage {
  Instant at;
  Duration span{};
  int machine = 0;
  int cores = 0;      ///< That the lab may use.
  double idle_s = 0;  ///< Summed over those cores.
  std::vector<RoleCpu> roles;
};
BOOST_DESCRIBE_STRUCT(CpuUsage, (), (at, span, machine, cores, idle_s, roles))

// ---- Packets at the boundary ----

/// `lost`: a full link or a small MTU dropped it. `delivered`: it reached the site's device, dead or alive.
BOOST_DEFINE_ENUM_CLASS(Fate, delivered, lost, no_route)

/// A clean client's SYN or segment with data. Its bare ACKs, and ICMP errors about its path, only if they
/// were lost, or follow a SYN or a loss.
struct ClientPacket {
  Instant at;
  Endpoint client;
  int site = kNoSite;
  Fate fate = Fate::delivered;
  bool syn = false;
  std::uint32_t sequence = 0;
  std::uint32_t bytes = 0;            ///< Of data.
  std::uint32_t acknowledgement = 0;  ///< 0 if it bears none.
  int client_machine = 0;             ///< Where its connection is recorded.
};
BOOST_DESCRIBE_STRUCT(ClientPacket, (),
                      (at, client, site, fate, syn, sequence, bytes, acknowledgement, client_machine))

/// `dictated`: in header bits that the sender cannot choose. `cookie`: the sequence number or timestamp of
/// the service's SYN-ACK. `telling`: anywhere else.
BOOST_DEFINE_ENUM_CLASS(Position, telling, dictated, cookie)

struct Leak {
  Instant at;
  int site = kNoSite;  ///< kNoSite if a client read it after decryption.
  IpAddress address;
  std::string where;     ///< "ICMP payload at byte 40, in binary"
  std::string evidence;  ///< The packet in hex, or the text round the match.
  Position position = Position::telling;
  Endpoint peer;           ///< Whom a cookie was for.
  int client_machine = 0;  ///< Where that peer's connections are recorded, if it is a clean client.
};
BOOST_DESCRIBE_STRUCT(Leak, (), (at, site, address, where, evidence, position, peer, client_machine))

/// How much was scanned for leaks since the last such record.
struct Scanned {
  Instant at;
  std::uint64_t packets = 0;
  std::uint64_t responses = 0;
};
BOOST_DESCRIBE_STRUCT(Scanned, (), (at, packets, responses))

/// A datagram with no valid seal, sent to a gateway.
struct Knock {
  Instant at;
  int gateway = 0;
  bool answered = false;
};
BOOST_DESCRIBE_STRUCT(Knock, (), (at, gateway, answered))

// ---- Clients and the application ----

/// Only `scheduled` requests are scored. `opening` ones come before time zero, and `closing` ones after the
/// end. A `borrowed` one is a stranger's, with the key and the bytes of a request that has had its answer.
BOOST_DEFINE_ENUM_CLASS(Purpose, opening, scheduled, closing, borrowed)

struct Request {
  Instant at;       ///< When it was due.
  Duration late{};  ///< How long after that the lab got to it.
  std::uint64_t id = 0;
  Purpose purpose = Purpose::scheduled;
  std::uint64_t hash = 0;  ///< Of method, path and body.
  bool keyed = false;
  int network = 0;
  bool timestamps = true;
  bool small_mtu = false;
  Duration direct{};  ///< The round trip from its network to the nearest origin, were there no mesh.
  bool merchant = false;
  std::uint64_t lender = 0;  ///< Whose key it borrowed. The same machine recorded that request.
};
BOOST_DESCRIBE_STRUCT(Request, (),
                      (at, late, id, purpose, hash, keyed, network, timestamps, small_mtu, direct, merchant,
                       lender))

/// How an attempt or a connection ended. `answered` is any whole response. `closed` is the client's own
/// choice, `hung_up` the server's FIN, and `garbled` bytes that were not HTTP. Over HTTP/2 an attempt can be
/// `refused` or `reset` by itself. A connection on which one was reset takes no more, and ends as `reset`
/// too.
BOOST_DEFINE_ENUM_CLASS(Ending, answered, closed, refused, reset, hung_up, timeout, tls_failure, garbled,
                        unreachable)

/// One try of a request on one connection.
struct Attempt {
  Instant at;    ///< When it ended.
  Instant sent;  ///< When it was written, or handed to a connection that never opened.
  std::uint64_t request = 0;
  int number = 0;  ///< 0 for the first.
  std::uint64_t connection = 0;
  int position = -1;  ///< Among the requests written on that connection; -1 if it never was.
  bool new_connection = false;
  Ending ending = Ending::answered;
  int status = 0;
  bool retry_after = false;
  std::uint64_t answer_for = 0;  ///< The request hash that the answer names, or 0.
  std::uint64_t nonce = 0;       ///< The answer's fresh value, or 0.
  std::uint32_t body_bytes = 0;
  bool intact = true;          ///< The body read is a prefix of the one that belongs to `nonce`.
  std::string reason;          ///< The Seawall-Status header, of an answer that the mesh made.
  bool fields_intact = true;   ///< The application's end-to-end fields came as it wrote them for `nonce`.
  std::uint64_t end_byte = 0;  ///< Over HTTP/2, how much its client had written with it, if that is known.
};
BOOST_DESCRIBE_STRUCT(Attempt, (),
                      (at, sent, request, number, connection, position, new_connection, ending, status,
                       retry_after, answer_for, nonce, body_bytes, intact, reason, fields_intact, end_byte))

struct Connection {
  Instant at;  ///< When it ended.
  Instant dialled;
  Instant established;  ///< When TCP's handshake finished; zero if it never did.
  std::uint64_t id = 0;
  Endpoint client;
  Ending ending = Ending::closed;
  std::uint64_t bytes_acked = 0;  ///< Of what the client wrote.
  std::string detail;
  bool http2 = false;
};
BOOST_DESCRIBE_STRUCT(Connection, (),
                      (at, dialled, established, id, client, ending, bytes_acked, detail, http2))

/// `other` is whatever bears no number of the lab's, such as a health check.
BOOST_DEFINE_ENUM_CLASS(Sender, client, bot, other)
/// Where an answer names the application's own address. A gateway may change that part, and no other; an
/// error page it may replace whole. The last two are in a 2xx, on a last line that `intact` and `body_bytes`
/// leave out.
BOOST_DEFINE_ENUM_CLASS(Leakiness, none, redirect, header, error_page, body, compressed_body)

struct Receipt {
  Instant at;
  int origin = 0;
  Sender sender = Sender::other;
  std::uint64_t request = 0;
  int attempt = 0;
  std::uint64_t hash = 0;
  std::uint64_t nonce = 0;
  int status = 0;
  std::uint32_t body_bytes = 0;
  Duration service{};
  Leakiness leak = Leakiness::none;
  int gateway = kNoGateway;  ///< Known by the address that the request came from.
  bool declined = false;     ///< Answered with 429, and not run.
  bool look_alike = false;   ///< The answer holds what looks like an address, but is none of the origins'.
  int client_machine = 0;    ///< Where the request was sent and recorded, as the request says.
};
BOOST_DESCRIBE_STRUCT(Receipt, (),
                      (at, origin, sender, request, attempt, hash, nonce, status, body_bytes, service, leak,
                       gateway, declined, look_alike, client_machine))

/// What one worker's bots did in one attack.
struct BotActivity {
  Instant at;  ///< When they opened their last connection.
  Instant first;
  std::uint64_t connections = 0;
  std::uint64_t requests = 0;
};
BOOST_DESCRIBE_STRUCT(BotActivity, (), (at, first, connections, requests))

// ---- Rules ----

BOOST_DEFINE_ENUM_CLASS(Edit, add, replace, remove)

/// A change to the rule of a marker: a source that probes come from.
struct MarkerChange {
  IpAddress marker;
  Edit edit = Edit::add;
  bool drops = false;  ///< From this version on. Before its first change a marker passes.
};
BOOST_DESCRIBE_STRUCT(MarkerChange, (), (marker, edit, drops))

struct RuleWrite {
  Instant at;  ///< When it was acknowledged, or when the lab stopped waiting.
  Instant submitted;
  bool acknowledged = false;
  std::uint64_t version = 0;  ///< 0 if unknown.
  std::uint32_t changes = 0;
  std::vector<MarkerChange> markers;
  bool timed = false;  ///< Every site was probed until it let this write's first passing marker through.
};
BOOST_DESCRIBE_STRUCT(RuleWrite, (), (at, submitted, acknowledged, version, changes, markers, timed))

/// One look at the operator's list of rules.
struct Bans {
  Instant at;
  std::vector<Prefix> sources;  ///< Of the rules that the lab did not write, and had not seen before.
};
BOOST_DESCRIBE_STRUCT(Bans, (), (at, sources))

struct Probe {
  IpAddress marker;
  bool established = false;  ///< A segment of an open connection, and not a SYN.
  Instant answered;          ///< Zero if it never was.
};
BOOST_DESCRIBE_STRUCT(Probe, (), (marker, established, answered))

/// Probes handed to one site in this order, between `at` and `sent`. The first and the last come from a
/// source that no rule ever covers.
struct ProbeRound {
  Instant at;
  Instant sent;
  int site = 0;
  std::vector<Probe> probes;
};
BOOST_DESCRIBE_STRUCT(ProbeRound, (), (at, sent, site, probes))

// ---- Made from the records above, to tell each part of the judge what concerns the whole run ----

/// What one machine saw in a few milliseconds from `at`.
struct Demand {
  Instant at;
  std::uint32_t sent = 0;  ///< By clients, and what arrived from anyone else.
  std::uint32_t refused = 0;
  std::vector<std::uint32_t> received;  ///< By origin.
  std::vector<std::uint32_t> slow;      ///< Of those, the ones whose answers took over 2 s.
};
BOOST_DESCRIBE_STRUCT(Demand, (), (at, sent, refused, received, slow))

/// All that the cap needs of a receipt.
struct Arrival {
  Instant at;
  std::uint64_t request = 0;
  int origin = 0;
};
BOOST_DESCRIBE_STRUCT(Arrival, (), (at, request, origin))

/// How far one machine's records can be trusted.
struct Coverage {
  Duration clock_error{};  ///< Against the first machine's clock.
  std::vector<std::string> gaps;
};
BOOST_DESCRIBE_STRUCT(Coverage, (), (clock_error, gaps))

}  // namespace seawall::lab::history
