// The operator's description of the whole mesh. Every node holds the same one, as mesh.toml.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/location.hpp"
#include "base/random.hpp"
#include "base/tagged.hpp"
#include "config/attack_settings.hpp"
#include "config/bgp_settings.hpp"
#include "config/filter_settings.hpp"
#include "config/gateway_settings.hpp"
#include "config/ledger_settings.hpp"
#include "config/rules_settings.hpp"
#include "config/steering_settings.hpp"

namespace seawall::config {

/// What a certificate lets its holder be: one of the three daemons, or an API user.
enum class Role : std::uint8_t { site, gateway, controller, reader, writer };
std::string_view to_string(Role role);

constexpr bool is_user(Role role) {
  return role == Role::reader || role == Role::writer;
}

/// Derived from the node's name, so it stays the same when other nodes come and go. Never zero.
using NodeId = Tagged<struct NodeIdTag, std::uint32_t>;
constexpr NodeId node_id(std::string_view name) {
  return {static_cast<std::uint32_t>(stable_hash(name) >> 16) | 1U};
}

using Asn = std::uint32_t;

/// As many as a SYN cookie can tell apart.
constexpr size_t kMaxGateways = 32;

/// What sites' machines, gateways and controllers have in common.
struct Member {
  std::string name;
  NodeId id;
  Role role = Role::site;
  IpAddress address;  ///< On the backhaul.
  Location location;
};

struct ServiceTls {
  Path certificate;  ///< These files exist on gateways alone.
  Path key;
  std::optional<Path> client_ca;
};

/// With `tcp`, connections are passed through unopened.
enum class Protocol : std::uint8_t { http, tcp };

struct Service {
  std::string name;
  Endpoint endpoint;              ///< The public address and port. HTTP services may share one.
  std::optional<ServiceTls> tls;  ///< Plain HTTP without it.
  Protocol protocol = Protocol::http;
  /// The names that choose it at its endpoint, in lower case, where "*." stands for one label. With none, it
  /// gets whatever no other service there has named.
  std::vector<std::string> hosts;
  /// The IPv6 address of a service whose `endpoint` is IPv4. Services that share one address share both.
  std::optional<IpAddress> second_address;

  /// One for each of its families, IPv4 first.
  [[nodiscard]] std::vector<Endpoint> endpoints() const;
  [[nodiscard]] bool is_at(const Endpoint& one) const {
    return one.port == endpoint.port && (one.address == endpoint.address || one.address == second_address);
  }
};

/// A server behind a service.
struct Application {
  std::variant<IpAddress, std::string> host;  ///< Gateways resolve a name.
  std::uint16_t port = 0;

  bool operator==(const Application&) const = default;
};

enum class Relation : std::uint8_t { transit, peer };

/// A BGP neighbour of a site, and one machine's session with it.
struct Neighbour {
  std::string name;
  Asn asn = 0;
  IpAddress address;
  IpAddress local_address;
  std::string interface;
  Relation relation = Relation::transit;
  double capacity_gbps = 0;  ///< The site's own, unless the link is smaller.
  BgpSettings bgp;
  /// The ends of an IPv6 session beside an IPv4 one. Each then carries the prefixes of its own family.
  std::optional<IpAddress> second_address;
  std::optional<IpAddress> second_local_address;

  /// Itself as a neighbour with one session, once for each that it has.
  [[nodiscard]] std::vector<Neighbour> sessions() const;
};

/// One host of a site, which runs the daemon with Role::site. A site's only machine has the site's name.
struct Machine : Member {
  std::string site;
  std::vector<Neighbour> neighbours;  ///< The site's, in their order, with this machine's addresses.
};

/// One set of announcements. Its routers spread what arrives evenly over the machines that announce.
struct Site {
  std::string name;
  Location location;
  double capacity_gbps = 0;  ///< With all its machines at work, as is the next.
  double capacity_mpps = 0;
  double machine_gbps = std::numeric_limits<double>::infinity();  ///< What each machine can take.
  double machine_mpps = std::numeric_limits<double>::infinity();
  std::vector<Neighbour> neighbours;  ///< Their addresses and interfaces are for each machine to say.
  std::vector<Machine> machines;

  /// Its capacity while this many of its machines announce, which must be at least one.
  [[nodiscard]] double gbps_with(size_t live) const { return std::min(capacity_gbps, machine_gbps * live); }
  [[nodiscard]] double mpps_with(size_t live) const { return std::min(capacity_mpps, machine_mpps * live); }
};

struct Gateway : Member {
  std::string origin;
};

struct Origin {
  std::string name;
  Location location;
  std::uint32_t cap_rps = 0;
  std::map<std::string, std::vector<Application>> applications;  ///< By service name.
  std::vector<Gateway> gateways;
  std::vector<IpAddress> public_applications;  ///< `seawall init` takes no other public address for one.
};

struct Controller : Member {};

struct User {
  std::string name;
  Role role = Role::reader;
};

struct Ports {
  std::uint16_t mesh = 7400;  ///< UDP, at gateways and controllers: tunnels and all control traffic.
  std::uint16_t api = 7443;   ///< HTTPS, at controllers.
  /// Read-only HTTP on loopback, for metrics and the dashboard. 0 is off.
  std::uint16_t controller_http = 7480;
  std::uint16_t gateway_http = 7481;
  std::uint16_t site_http = 7482;

  bool operator==(const Ports&) const = default;
};

struct MeshConfig {
  std::string name;
  Asn asn = 0;
  std::vector<Prefix> prefixes;  ///< All that may ever be announced.
  std::vector<Service> services;
  std::vector<Site> sites;
  std::vector<Origin> origins;
  std::vector<Controller> controllers;
  std::vector<User> users;
  Ports ports;
  SteeringSettings steering;
  FilterSettings filter;
  GatewaySettings gateway;
  LedgerSettings ledger;
  RulesSettings rules;
  AttackSettings attacks;
  /// Not in the file: gateway_slots() as `seawall init` last recorded it.
  std::vector<std::string> recorded_slots;

  /// Each returns null for a name or id that the mesh does not have.
  [[nodiscard]] const Member* find_member(NodeId id) const;
  [[nodiscard]] const Machine* find_machine(NodeId id) const;
  [[nodiscard]] const Site* find_site(std::string_view site_name) const;
  [[nodiscard]] const Gateway* find_gateway(NodeId id) const;
  [[nodiscard]] const Origin* find_origin(std::string_view origin_name) const;
  /// The first service there, or null.
  [[nodiscard]] const Service* find_service(const Endpoint& endpoint) const;

  /// In the order of the file. An endpoint that services share comes once.
  [[nodiscard]] std::vector<Endpoint> endpoints() const;
  [[nodiscard]] std::vector<const Machine*> machines() const;
  [[nodiscard]] std::vector<const Gateway*> gateways() const;
  [[nodiscard]] std::vector<const Member*> members() const;
  /// The gateways by their number in SYN cookies, with null for a free one. Each keeps the slot that is
  /// recorded for it, and the others take the lowest free ones.
  [[nodiscard]] std::vector<const Gateway*> gateway_slots() const;
};

/// Throws InputError, naming `file_name` and the line.
MeshConfig parse_mesh_config(std::string_view text, const std::string& file_name);
/// For one that is only compared with its successor. It may break limits that came after it was written.
MeshConfig parse_recorded_mesh(std::string_view text, const std::string& file_name);

}  // namespace seawall::config
