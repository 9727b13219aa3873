// Reads mesh.toml, and refuses a mesh that could not work.
#include "config/mesh_parser.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <functional>
#include <set>

#include "base/error.hpp"
#include "config/limits.hpp"
#include "config/services.hpp"

namespace seawall::config {
namespace {

constexpr size_t kMaxNameLength = 40;
constexpr size_t kMaxServices = 64;
constexpr size_t kMaxMachines = 1000;
constexpr size_t kMaxMachinesOfSite = 64;
constexpr size_t kMaxControllers = 7;

/// Names end up in file names, certificates, URLs and BIRD's config, so they are kept plain.
std::string read_name(const TomlValue& value, std::string_view punctuation = "-_") {
  std::string name = value.text();
  const auto allowed = [&](char c) {
    return absl::ascii_isalnum(c) || punctuation.find(c) != punctuation.npos;
  };
  if (name.empty() || name.size() > kMaxNameLength || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    value.fail(fmt::format("must be 1 to {} letters, digits or \"{}\", starting with a letter or digit",
                           kMaxNameLength, punctuation));
  }
  return name;
}

/// BIRD would refuse its whole config over one of these, and so end the site's other sessions too.
IpAddress read_session_address(const TomlValue& value) {
  const IpAddress address = value.address();
  for (const char* unusable : {"::/128", "fe80::/10"}) {
    if (Prefix::parse(unusable).value().contains(address))
      value.fail(fmt::format("must not lie in {}", unusable));
  }
  return address;
}

/// One address of either family, or else the IPv4 one and the IPv6 one.
std::pair<IpAddress, std::optional<IpAddress>> read_families(
    const TomlValue& listed, const std::function<IpAddress(const TomlValue&)>& read = read_session_address) {
  std::vector<IpAddress> addresses;
  for (const TomlValue& value : listed.list()) addresses.push_back(read(value));
  std::ranges::sort(addresses);
  if (addresses.size() == 1) return {addresses[0], std::nullopt};
  if (addresses.size() != 2 || !addresses[0].is_v4() || addresses[1].is_v4())
    listed.fail("must be an IPv4 address, an IPv6 one, or one of each");
  return {addresses[0], addresses[1]};
}

Location read_location(TomlTable& table) {
  const auto value = table.find("location");
  if (!value) return {};
  const auto degrees = value->list();
  if (degrees.size() != 2) value->fail("must be [latitude, longitude]");
  return {degrees[0].number(-90, 90), degrees[1].number(-180, 180)};
}

/// Reads each [[key]] table, of which there must be at least one.
template <class Read>
auto read_tables(TomlTable& parent, std::string_view key, Read read) {
  std::vector<std::invoke_result_t<Read, TomlTable&>> items;
  for (const TomlValue& value : parent.require(key).list()) {
    TomlTable table(value);
    items.push_back(read(table));
    table.finish();
    if (std::ranges::count(items, items.back().name, &decltype(items)::value_type::name) > 1) {
      table.require("name").fail(fmt::format("\"{}\" is used twice", items.back().name));
    }
  }
  if (items.empty()) parent.require(key).fail("needs at least one entry");
  return items;
}

class MeshParser {
 public:
  explicit MeshParser(Path folder) : folder_(std::move(folder)) {}

  MeshConfig parse(TomlTable& root) {
    mesh_.name = read_name(root.require("name"));
    mesh_.asn = root.require("asn").integer(1, kMaxAsn);
    for (const TomlValue& value : root.require("prefixes").list())
      mesh_.prefixes.push_back(read_prefix(value));
    read_tables(root, "service", std::bind_front(&MeshParser::read_service, this));
    mesh_.sites = read_tables(root, "site", std::bind_front(&MeshParser::read_site, this));
    mesh_.origins = read_tables(root, "origin", std::bind_front(&MeshParser::read_origin, this));
    mesh_.controllers = read_tables(root, "controller", [this](TomlTable& table) {
      Controller controller{read_member(table, Role::controller)};
      controller.location = read_location(table);
      return controller;
    });
    if (mesh_.machines().size() > kMaxMachines)
      root.require("site").fail(fmt::format("is limited to {} machines in all", kMaxMachines));
    if (mesh_.controllers.size() > kMaxControllers) {
      root.require("controller").fail(fmt::format("is limited to {}", kMaxControllers));
    }
    if (mesh_.gateways().size() > kMaxGateways) {
      root.require("origin").fail(fmt::format("is limited to {} gateways in all", kMaxGateways));
    }
    read_users(root);
    if (const auto ports = root.find("ports")) read_ports(TomlTable(*ports));
    read_settings(root);
    check_filter_limits(root);
    root.finish();
    return std::move(mesh_);
  }

 private:
  void check_filter_limits(TomlTable& root) const {
    const auto limit = [&](const char* key, size_t count, size_t most, std::string_view what = "") {
      if (count > most) root.require(key).fail_unless_record(fmt::format("is limited to {}{}", most, what));
    };
    limit("prefixes", mesh_.prefixes.size(), kMaxPrefixes);
    limit("service", mesh_.services.size(), kMaxServices);
    limit("service", mesh_.endpoints().size(), kMaxServices, " pairs of an address and a port");
    limit("filter", mesh_.filter.host_ports.size(), kMaxHostPorts, " host_ports");
    const size_t trusted = mesh_.filter.trusted.size() + mesh_.gateways().size() + mesh_.controllers.size();
    for (const Site& site : mesh_.sites) {
      limit("site", site.neighbours.size(), kMaxNeighbours, " neighbours each");
      limit("filter", trusted + site.neighbours.size(), kMaxTrusted,
            " trusted prefixes, counting gateways, controllers and a site's neighbours");
    }
  }

  /// The sections that tune one component each.
  void read_settings(TomlTable& root) {
    if (const auto section = root.find("gateway")) {
      size_t most_gateways = 0;
      for (const Origin& origin : mesh_.origins)
        most_gateways = std::max(most_gateways, origin.gateways.size());
      mesh_.gateway = read_gateway_settings(TomlTable(*section), mesh_.services, most_gateways);
    }
    if (const auto section = root.find("steering"))
      mesh_.steering = read_steering_settings(TomlTable(*section));
    if (const auto section = root.find("filter")) mesh_.filter = read_filter_settings(TomlTable(*section));
    if (const auto section = root.find("ledger")) mesh_.ledger = read_ledger_settings(TomlTable(*section));
    if (const auto section = root.find("rules")) mesh_.rules = read_rules_settings(TomlTable(*section));
    if (const auto section = root.find("attacks")) mesh_.attacks = read_attack_settings(TomlTable(*section));
  }

  static Prefix read_prefix(const TomlValue& value) {
    const Prefix prefix = value.prefix();
    if (prefix.length() < 8) value.fail("must be /8 or longer");
    // The first holds the IPv4-mapped addresses.
    for (const char* unusable : {"::/8", "fe00::/7"}) {
      if (Prefix::parse(unusable).value().contains(prefix))
        value.fail(fmt::format("must not lie in {}", unusable));
    }
    return prefix;
  }

  [[nodiscard]] bool is_announced(const IpAddress& address) const {
    return std::ranges::any_of(mesh_.prefixes,
                               [&](const Prefix& prefix) { return prefix.contains(address); });
  }

  Service read_service(TomlTable& table) {
    Service service{.name = read_name(table.require("name"))};
    std::tie(service.endpoint.address, service.second_address) =
        read_families(table.require("address"), [this](const TomlValue& value) {
          if (!is_announced(value.address())) value.fail("must lie within one of the prefixes");
          return value.address();
        });
    service.endpoint.port = 443;
    table.read("port", service.endpoint.port, 1, 65535);
    if (mesh_.services.size() == kMaxServices) table.fail(fmt::format("is limited to {}", kMaxServices));
    read_front(table, service, mesh_.services, folder_);
    return mesh_.services.emplace_back(std::move(service));
  }

  /// Nodes and users share one space of names, because each gets a folder and a certificate.
  std::string claim_name(const TomlValue& value) {
    std::string name = read_name(value);
    const auto [holder, fresh] = names_.emplace(node_id(name), name);
    if (!fresh) value.fail(fmt::format("\"{}\" clashes with \"{}\"; choose another", name, holder->second));
    return name;
  }

  Member read_member(TomlTable& table, Role role) {
    Member member{.name = claim_name(table.require("name")), .role = role};
    member.id = node_id(member.name);
    const TomlValue address = table.require("address");
    member.address = address.address();
    if (is_announced(member.address)) address.fail("must be a backhaul address, outside the prefixes");
    if (role != Role::site && !listeners_.insert(member.address).second) {
      address.fail("belongs to another gateway or controller; each needs its own");
    }
    if (!backhaul_is_v4_) backhaul_is_v4_ = member.address.is_v4();
    if (backhaul_is_v4_ != member.address.is_v4())
      address.fail("must be of the same family as the other nodes'");
    return member;
  }

  /// A site's table that has an address describes one machine itself. Any others have tables of their own.
  Site read_site(TomlTable& table) {
    Site site{.name = read_name(table.require("name")), .location = read_location(table)};
    site.capacity_gbps = table.require("capacity_gbps").number(1e-9, 1e6);
    const bool has_machine_tables = table.find("machine").has_value();
    const bool is_machine = table.find("address") || !has_machine_tables;
    if (is_machine) {
      site.machines.push_back({read_member(table, Role::site), site.name});
    } else {
      claim_name(table.require("name"));
    }
    site.neighbours = read_tables(table, "neighbour", [&](TomlTable& entry) {
      Neighbour neighbour = read_neighbour(entry, site);
      if (is_machine) site.machines[0].neighbours.push_back(read_session(entry, neighbour));
      if (const auto address = entry.find("local_address"); address && !is_machine)
        address->fail("differs for each machine, so it belongs in the `sessions` of each [[site.machine]]");
      return neighbour;
    });
    if (has_machine_tables) {
      read_tables(table, "machine",
                  [&](TomlTable& entry) { return site.machines.emplace_back(read_machine(entry, site)); });
      if (site.machines.size() > kMaxMachinesOfSite)
        table.require("machine").fail(fmt::format("is limited to {} at one site", kMaxMachinesOfSite));
    }
    for (Machine& machine : site.machines) machine.location = site.location;
    read_capacities(table, site);
    return site;
  }

  static void read_capacities(TomlTable& table, Site& site) {
    const auto line_rate_mpps = [](double gbps) { return gbps * 1000 / (84 * 8); };  // the smallest frames
    const auto count = static_cast<double>(site.machines.size());
    site.machine_gbps = site.capacity_gbps / count;
    table.read("machine_gbps", site.machine_gbps, 1e-9, 1e6);
    site.capacity_mpps = line_rate_mpps(site.capacity_gbps);
    site.machine_mpps = line_rate_mpps(site.machine_gbps);
    table.read("capacity_mpps", site.capacity_mpps, 1e-9, 1e6);
    if (table.find("capacity_mpps")) site.machine_mpps = site.capacity_mpps / count;
    table.read("machine_mpps", site.machine_mpps, 1e-9, 1e6);
    site.capacity_gbps = site.gbps_with(site.machines.size());
    site.capacity_mpps = site.mpps_with(site.machines.size());
  }

  Neighbour read_neighbour(TomlTable& table, const Site& site) const {
    Neighbour neighbour{.name = read_name(table.require("name"))};
    neighbour.asn = table.require("asn").integer(1, kMaxAsn);
    neighbour.bgp = read_bgp_settings(table);
    if (neighbour.asn == neighbour.bgp.local_asn.value_or(mesh_.asn))
      table.require("asn").fail("must not be the mesh's own: sessions are eBGP");
    if (const auto address = table.find("address"))
      std::tie(neighbour.address, neighbour.second_address) = read_families(*address);
    if (const auto interface = table.find("interface")) neighbour.interface = read_name(*interface, "-_.");
    if (neighbour.bgp.route_server) neighbour.relation = Relation::peer;
    if (const auto relation = table.find("relation")) {
      neighbour.relation = static_cast<Relation>(relation->one_of({"transit", "peer"}));
    }
    neighbour.capacity_gbps = site.capacity_gbps;
    table.read("capacity_gbps", neighbour.capacity_gbps, 1e-9, 1e6);
    return neighbour;
  }

  /// One machine's session, which may take its far address and its interface from the site's `neighbour`.
  Neighbour read_session(TomlTable& table, Neighbour neighbour) const {
    if (table.find("address") || neighbour.address == IpAddress())
      std::tie(neighbour.address, neighbour.second_address) = read_families(table.require("address"));
    std::tie(neighbour.local_address, neighbour.second_local_address) =
        read_families(table.require("local_address"));
    if (neighbour.local_address.is_v4() != neighbour.address.is_v4() ||
        neighbour.second_local_address.has_value() != neighbour.second_address.has_value())
      table.require("local_address").fail("must be of the same family as address");
    for (const Neighbour& session : neighbour.sessions()) {
      if (is_announced(session.local_address))
        table.require("local_address")
            .fail_unless_record("must lie outside the prefixes, where BGP is dropped");
    }
    if (table.find("interface") || neighbour.interface.empty())
      neighbour.interface = read_name(table.require("interface"), "-_.");
    return neighbour;
  }

  Machine read_machine(TomlTable& table, const Site& site) {
    Machine machine{read_member(table, Role::site), site.name};
    TomlTable sessions(table.require("sessions"));
    for (size_t link = 0; link < site.neighbours.size(); ++link) {
      TomlTable session(sessions.require(site.neighbours[link].name));
      const Neighbour& own = machine.neighbours.emplace_back(read_session(session, site.neighbours[link]));
      session.finish();
      for (const Machine& other : site.machines) {
        const Neighbour& theirs = other.neighbours[link];
        if (theirs.local_address == own.local_address ||
            (own.second_local_address && theirs.second_local_address == own.second_local_address))
          session.require("local_address").fail(fmt::format("belongs to {} already", other.name));
      }
    }
    sessions.finish();
    // It is the BGP identifier too, and a router refuses a second session with the same one.
    const auto twin = std::ranges::find(site.machines, machine.address, &Machine::address);
    if (twin != site.machines.end())
      table.require("address").fail(fmt::format("belongs to {} already", twin->name));
    return machine;
  }

  Origin read_origin(TomlTable& table) {
    Origin origin{.name = read_name(table.require("name")), .location = read_location(table)};
    origin.cap_rps = table.require("cap_rps").integer(1, 100'000'000);
    TomlTable applications(table.require("applications"));
    for (const Service& service : mesh_.services) {
      const TomlValue pool = applications.require(service.name);
      for (const TomlValue& server : pool.list())
        origin.applications[service.name].push_back(read_application_address(server));
      if (pool.list().empty()) pool.fail("needs at least one address and port");
    }
    applications.finish();
    for (const TomlValue& address : table.list("public_applications"))
      origin.public_applications.push_back(address.address());
    origin.gateways = read_tables(table, "gateway", [&](TomlTable& entry) {
      Gateway gateway{read_member(entry, Role::gateway), origin.name};
      gateway.location = origin.location;
      return gateway;
    });
    return origin;
  }

  void read_users(TomlTable& root) {
    if (!root.find("user")) {
      if (names_.contains(node_id("admin"))) root.fail("has a node called admin, the default user's name");
      mesh_.users = {{"admin", Role::writer}};
      return;
    }
    mesh_.users = read_tables(root, "user", [this](TomlTable& table) {
      return User{claim_name(table.require("name")),
                  table.require("role").one_of({"reader", "writer"}) == 0 ? Role::reader : Role::writer};
    });
  }

  void read_ports(TomlTable table) {
    table.read("mesh", mesh_.ports.mesh, 1, 65535);
    table.read("api", mesh_.ports.api, 1, 65535);
    table.read("site_http", mesh_.ports.site_http, 0, 65535);
    table.read("gateway_http", mesh_.ports.gateway_http, 0, 65535);
    table.read("controller_http", mesh_.ports.controller_http, 0, 65535);
    table.finish();
  }

  Path folder_;
  MeshConfig mesh_;
  std::map<NodeId, std::string> names_;
  std::set<IpAddress> listeners_;
  std::optional<bool> backhaul_is_v4_;
};

}  // namespace

MeshConfig parse_mesh_config(std::string_view text, const std::string& file_name) {
  const toml::table document = parse_toml(text, file_name);
  return read_mesh_config(TomlTable(document), Path(file_name).parent_path());
}

MeshConfig parse_recorded_mesh(std::string_view text, const std::string& file_name) {
  const toml::table document = parse_toml(text, file_name);
  return read_mesh_config(TomlTable(TomlValue(document, "", true)), Path(file_name).parent_path());
}

MeshConfig read_mesh_config(TomlTable root, const Path& folder) {
  return MeshParser(folder).parse(root);
}

}  // namespace seawall::config
