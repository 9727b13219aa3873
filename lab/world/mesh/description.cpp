#include "lab/world/mesh/description.hpp"

#include <fmt/ranges.h>

#include <sstream>

#include "base/process.hpp"
#include "config/mesh_parser.hpp"
#include "lab/internet/public_map.hpp"

namespace seawall::lab::world {
namespace {

std::string file(std::string_view name) {
  return mesh_directory() / name;
}

std::string located(Location location) {
  return fmt::format("location = [{:.3f}, {:.3f}]\n", location.latitude, location.longitude);
}

std::string member(std::string_view table, const Station& station) {
  return fmt::format("\n[[{}]]\nname = \"{}\"\naddress = \"{}\"\n", table, station.name,
                     station.address.to_string());
}

/// An address or a prefix, and its twin if the lab has IPv6.
std::vector<std::string> in_each_family(const Layout& layout, const auto& ipv4) {
  std::vector<std::string> texts{ipv4.to_string()};
  if (layout.scenario.has_ipv6()) texts.push_back(internet::twin_of(ipv4).to_string());
  return texts;
}

std::string describe_service(const Layout& layout) {
  const std::vector<std::string> addresses = in_each_family(layout, layout.service().address);
  std::string text =
      fmt::format("\n[[service]]\nname = \"payments\"\naddress = {}\nport = {}\n",
                  addresses.size() == 1 ? fmt::format("{:?}", addresses[0]) : fmt::format("{}", addresses),
                  layout.service().port);
  if (layout.scenario.clients.tls) {
    text += fmt::format("certificate = \"{}\"\nkey = \"{}\"\n", file("service.pem"), file("service.key"));
  }
  return text;
}

/// Gateways reach the applications by IPv4, so the operator must name their other addresses.
std::string describe_hidden_twins(const Layout& layout) {
  if (!layout.scenario.has_ipv6()) return "";
  std::vector<std::string> twins;
  for (const StationIndex index : layout.with_role(Role::application))
    twins.push_back(internet::twin_of(layout.stations()[index].address).to_string());
  return fmt::format("\n[gateway]\nhidden_addresses = {}\n", twins);
}

/// Clients' HTTP/2 needs an early confirmation from the application.
std::string describe_http2(const scenario::Scenario& scenario) {
  const bool for_clients = scenario.clients.http2_share > 0;
  if (!for_clients && !scenario.origins.http2) return "";
  return fmt::format("\n[gateway.service.payments]\nhttp2 = {}\n{} = true\n", for_clients,
                     scenario.origins.http2 ? "application_http2" : "expect_continue");
}

std::string session_keys(CableIndex cable, std::string_view separator) {
  return fmt::format(R"(address = "{}"{}local_address = "{}")", Layout::neighbour_address(cable).to_string(),
                     separator, Layout::site_address(cable).to_string());
}

std::string describe_machine(const Layout& layout, StationIndex station) {
  std::string text = member("site.machine", layout.stations()[station]);
  for (const CableIndex cable : layout.cables_at(station)) {
    text += fmt::format("sessions.{} = {{ {} }}\n", layout.topology.links[layout.link_of(cable)].name,
                        session_keys(cable, ", "));
  }
  return text;
}

/// Several machines share the filter's capacity. The bits are limited by the site's links alone.
std::string describe_site(const Layout& layout, SiteIndex index) {
  const internet::Site& site = layout.topology.sites[index];
  const bool is_alone = layout.site_size() == 1;
  const double gbps = site.capacity_gbps / layout.flood_scale;
  std::string text = is_alone
                         ? member("site", layout.stations()[index])
                         : fmt::format("\n[[site]]\nname = \"{}\"\nmachine_gbps = {:.6g}\n", site.name, gbps);
  text += located(site.location) + fmt::format("capacity_gbps = {:.6g}\ncapacity_mpps = {:.6g}\n", gbps,
                                               site.capacity_mpps / layout.flood_scale);
  for (const LinkIndex number : site.links) {
    const internet::Link& link = layout.topology.links[number];
    text += fmt::format(
        "\n[[site.neighbour]]\nname = \"{}\"\nasn = {}\ninterface = \"{}\"\nrelation = \"{}\"\ncapacity_gbps "
        "= {:.6g}\n",
        link.name, layout.topology.networks[link.neighbour].asn, layout.device_of(number),
        link.transit ? "transit" : "peer", link.capacity_gbps / layout.flood_scale);
    // The operator is not told which transits enforce their rules.
    if (const auto& internet = layout.scenario.internet; link.transit && internet.flowspec_share > 0)
      text += fmt::format("flowspec_rules = {}\n", internet.flowspec_rules);
    if (is_alone) text += session_keys(layout.first_cable(number), "\n") + "\n";
  }
  for (std::uint32_t place = 0; !is_alone && place < layout.site_size(); ++place)
    text += describe_machine(layout, index * layout.site_size() + place);
  return text;
}

std::string describe_origin(const Layout& layout, const Station& application,
                            const std::set<StationIndex>& removed) {
  std::string gateways;
  for (const StationIndex index : layout.with_role(Role::gateway)) {
    const Station& gateway = layout.stations()[index];
    if (gateway.origin == application.origin && !removed.contains(index))
      gateways += member("origin.gateway", gateway);
  }
  if (gateways.empty()) return "";
  return fmt::format(
      "\n[[origin]]\nname = \"{}\"\n{}cap_rps = {}\napplications = {{ payments = [\"{}\"] }}\n{}",
      origin_name(application.origin), located(application.location), layout.cap_rps(),
      Endpoint{application.address, kApplicationPort}.to_string(), gateways);
}

/// Nodes are moved, because a copy forgets where it came from.
void overlay(toml::table& base, toml::table& top) {
  for (auto&& [key, value] : top) {
    if (toml::table* below = base[key].as_table(); below != nullptr && value.is_table()) {
      overlay(*below, *value.as_table());
    } else {
      value.visit([&](auto& node) { base.insert_or_assign(key, std::move(node)); });
    }
  }
}

void make_certificate(const std::string& name, const std::string& subject, std::vector<std::string> options) {
  options.insert(
      options.begin(),
      {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-days",
       "30", "-subj", "/CN=" + subject, "-keyout", file(name + ".key"), "-out", file(name + ".pem")});
  run_checked({.arguments = std::move(options)});
}

}  // namespace

std::string describe_mesh(const Layout& layout, const std::set<StationIndex>& removed) {
  std::string text = fmt::format("name = \"harborline\"\nasn = {}\nprefixes = {}\n", kMeshAsn,
                                 in_each_family(layout, Prefix::parse(kAnycastPrefix).value()));
  text += describe_service(layout);
  for (SiteIndex site = 0; site < layout.topology.sites.size(); ++site) text += describe_site(layout, site);
  for (const Station& station : layout.stations()) {
    if (station.role == Role::application) text += describe_origin(layout, station, removed);
    if (station.role == Role::controller) text += member("controller", station) + located(station.location);
  }
  return text + describe_hidden_twins(layout) + describe_http2(layout.scenario);
}

Settings scaled_limits(double scale) {
  constexpr double kLeastFlows = 1000;  // that the product takes
  const config::MeshConfig defaults;
  return {fmt::format("filter.flows = {:.0f}\ngateway.max_connections = {:.0f}\n",
                      std::max(kLeastFlows, defaults.filter.flows / scale),
                      std::ceil(defaults.gateway.max_connections / scale))};
}

std::string with_settings(const std::string& description, const std::vector<Settings>& settings) {
  toml::table mesh = config::parse_toml(description, "the lab's description");
  for (const auto& [text, file] : settings) {
    toml::table top = config::parse_toml(text, file);
    overlay(mesh, top);
  }
  config::read_mesh_config(config::TomlTable(mesh), mesh_directory());
  return (std::ostringstream() << mesh << '\n').str();
}

std::vector<std::string> init_arguments() {
  return {"init", mesh_file(), "--out", config_of("admin").parent_path()};
}

void initialise_mesh(const Layout& layout, const Path& program, const std::vector<Settings>& settings) {
  const scenario::Scenario& scenario = layout.scenario;
  std::filesystem::create_directories(mesh_directory());
  make_certificate("service-ca", "Seawall lab CA", {"-addext", "keyUsage=critical,keyCertSign"});
  make_certificate("service", std::string(kServerName),
                   {"-CA", service_ca(), "-CAkey", file("service-ca.key"), "-addext",
                    "basicConstraints=critical,CA:FALSE", "-addext",
                    fmt::format("subjectAltName=DNS:{},IP:{}", kServerName,
                                fmt::join(in_each_family(layout, layout.service().address), ",IP:"))});
  write_file(public_links_file(), asmap::format_relationships(internet::public_links(
                                      layout.topology, scenario.internet.map_error, scenario.seed)));
  write_file(public_prefixes_file(), internet::public_prefixes(layout.topology));
  write_file(mesh_file(), with_settings(describe_mesh(layout), settings));
  Command init{.arguments = init_arguments()};
  init.arguments.insert(init.arguments.begin(), program);
  run_checked(init);
}

}  // namespace seawall::lab::world
