#include "filter/preflight.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <set>

#include "base/error.hpp"
#include "base/process.hpp"
#include "filter/kernel/devices.hpp"
#include "filter/kernel/interface.hpp"
#include "filter/kernel/xdp_filter.hpp"

namespace seawall::filter {
namespace {

using Level = Finding::Level;
using Findings = std::vector<Finding>;

constexpr int kNeededMtu = 1500;

void check_mtu(const Device& device, Findings& out) {
  if (device.mtu >= kNeededMtu) return;
  out.push_back({Level::error, device.name,
                 fmt::format("its MTU is {}, so full-size packets would be lost", device.mtu),
                 fmt::format("ip link set {} mtu {}", device.name, kNeededMtu)});
}

std::string features_of(const std::string& name) {
  return run({{"ethtool", "--show-features", name}}).output;
}

void check_offloads(const Device& device, Findings& out) {
  const std::string& name = device.name;
  struct Offload {
    const char* listed_as;
    const char* switched_as;
    bool only_with_vlans;
    const char* harm;
  };
  static constexpr Offload kHarmful[] = {
      {"large-receive-offload", "lro", false, "it merges packets, and drivers refuse XDP with it"},
      {"rx-gro-hw", "rx-gro-hw", false, "it merges packets, and drivers refuse XDP with it"},
      {"rx-vlan-offload", "rxvlan", true, "the answer to a SYN on a VLAN would lose its tag"}};
  const std::string features = features_of(name);
  for (const Offload& offload : kHarmful) {
    if (!absl::StrContains(features, fmt::format("\n{}: on", offload.listed_as))) continue;
    if (offload.only_with_vlans && device.vlan_addresses.empty()) continue;
    out.push_back({Level::error, name, fmt::format("{} is on: {}", offload.listed_as, offload.harm),
                   fmt::format("ethtool -K {} {} off", name, offload.switched_as)});
  }
}

std::string driver_of(const std::string& name) {
  constexpr std::string_view kLead = "driver: ";
  const std::string info = run({{"ethtool", "--driver", name}}).output;
  return info.starts_with(kLead) ? info.substr(kLead.size(), info.find('\n') - kLead.size()) : "none";
}

/// Trying to attach would tell for sure, but on many cards that resets the link.
bool has_native_xdp(const std::string& driver) {
  static const std::set<std::string> kWithXdp = {
      "atlantic", "bnxt_en", "bonding", "ena",   "enetc",   "gve",  "hv_netvsc",  "i40e",      "ice",
      "idpf",     "igb",     "igc",     "ixgbe", "ixgbevf", "mana", "mlx4_en",    "mlx5_core", "mvneta",
      "mvpp2",    "nfp",     "qede",    "sfc",   "tun",     "veth", "virtio_net", "vmxnet3"};
  return kWithXdp.contains(driver);
}

/// With a large MTU and a striding queue, mlx5 leaves XDP's first buffer empty, and the headers out of reach.
void check_first_buffer(const Device& device, Findings& out) {
  constexpr int kLargestLinearMtu = 3498;
  if (device.mtu <= kLargestLinearMtu || driver_of(device.name) != "mlx5_core") return;
  const std::string flags = run({{"ethtool", "--show-priv-flags", device.name}}).output;
  if (!absl::StrContains(absl::StrReplaceAll(flags, {{" ", ""}}), "rx_striding_rq:on")) return;
  out.push_back({Level::error, device.name,
                 fmt::format("at an MTU of {} its driver hides the headers from XDP, so every frame would be "
                             "dropped as malformed",
                             device.mtu),
                 fmt::format("ethtool --set-priv-flags {} rx_striding_rq off", device.name)});
}

/// In a bond it is the members' drivers that run the filter, if all of them can.
void check_cards(const Device& device, const std::vector<Device>& devices, Findings& out) {
  const std::string driver = driver_of(device.name);
  check_offloads(device, out);
  check_first_buffer(device, out);
  for (Device member : devices) {
    if (!has_native_xdp(driver) || member.master != device.name) continue;
    member.vlan_addresses = device.vlan_addresses;
    check_offloads(member, out);
    check_first_buffer(member, out);
  }
}

void check_driver(const std::string& name, Findings& out) {
  const std::string driver = driver_of(name);
  if (has_native_xdp(driver)) {
    out.push_back({Level::ok, name, fmt::format("its driver, {}, has native XDP", driver)});
  } else {
    out.push_back(
        {Level::warning, name,
         fmt::format("its driver, {}, is not known to have XDP, so the filter may run in the slower "
                     "generic mode",
                     driver),
         "name the physical interface or bond, and not a VLAN or bridge on it"});
  }
}

void check_program(const std::string& name, bool daemon_is_running, Findings& out) {
  const std::optional<AttachedProgram> program = Interface(name).attached();
  if (!program) {
    if (daemon_is_running) {
      out.push_back(
          {Level::error, name, "the site is running, but its filter is not attached", "restart the site"});
    }
    check_driver(name, out);
    return;
  }
  const std::string removal =
      fmt::format("ip link set {} {} off", name, program->mode == XdpMode::native ? "xdpdrv" : "xdpgeneric");
  if (program->name != kProgramName) {
    out.push_back(
        {Level::error, name, fmt::format("another XDP program, {}, is attached", program->name), removal});
  } else if (!daemon_is_running) {
    out.push_back({Level::warning, name,
                   "a filter is left from an earlier run, and drops all but the host's traffic",
                   "start the site, which replaces it, or: " + removal});
  } else if (program->mode == XdpMode::generic) {
    out.push_back({Level::warning, name, "the filter runs in the slower generic mode",
                   "the site's log has the driver's reason; mend that, then stop and start the site"});
  } else {
    out.push_back({Level::ok, name, "the filter runs in native mode"});
  }
}

/// A multihop session may run from any of the host's addresses.
bool has_local_address(const config::Neighbour& neighbour, const Device& device,
                       const std::vector<Device>& devices) {
  const auto has_it = [&](const Device& some) { return some.addresses.contains(neighbour.local_address); };
  return has_it(device) || device.vlan_addresses.contains(neighbour.local_address) ||
         (neighbour.bgp.multihop > 1 && std::ranges::any_of(devices, has_it));
}

/// Whether all that `device` receives comes by wires, and passes no interface called `name`. A program may
/// feed a tap or a switch's port from anywhere.
bool bypasses(const Device& device, const std::string& name, const std::vector<Device>& devices) {
  if (device.name == name) return false;
  bool is_known = device.is_wire;
  for (const Device& lower : devices) {
    if (!lower.is_beneath(device)) continue;
    if (!bypasses(lower, name, devices)) return false;
    is_known = true;
  }
  return is_known;
}

void check_route(const config::Neighbour& neighbour, Findings& out) {
  const std::string address = neighbour.address.to_string();
  const Finished route = run({{"ip", "route", "get", address}});
  if (route.exit_code != 0) {
    out.push_back({Level::error, neighbour.name, fmt::format("this host has no route to {}", address),
                   fmt::format("correct the address, or: ip route add {} via ROUTER", address)});
  } else if (neighbour.bgp.multihop == 1 && absl::StrContains(route.output, " via ")) {
    out.push_back({Level::error, neighbour.name,
                   fmt::format("{} is behind a router, so the session would stay idle", address),
                   "set multihop = 2, or as many hops as it is away, for this neighbour in mesh.toml"});
  }
}

void check_uplink(const Device& device, const std::vector<Device>& devices, const config::Machine& site,
                  bool daemon_is_running, Findings& out) {
  if (!device.is_up) {
    out.push_back({Level::error, device.name, "it is down", fmt::format("ip link set {} up", device.name)});
  } else if (!device.has_carrier) {
    out.push_back(
        {Level::warning, device.name, "it has no carrier", "check the cable and the neighbour's port"});
  }
  for (const auto& neighbour : site.neighbours) {
    if (neighbour.interface != device.name) continue;
    for (const auto& session : neighbour.sessions()) {
      if (has_local_address(session, device, devices)) {
        if (device.is_up) check_route(session, out);
        continue;
      }
      const std::string address = session.local_address.to_string();
      out.push_back({Level::error, device.name,
                     fmt::format("it lacks {}, the local address for {}", address, neighbour.name),
                     fmt::format("ip address add {}/LENGTH dev {}", address, device.name)});
    }
  }
  check_mtu(device, out);
  try {
    check_cards(device, devices, out);
    check_program(device.name, daemon_is_running, out);
  } catch (const Error& error) {
    out.push_back({Level::error, device.name, error.what(),
                   "run as root, with ethtool installed, on a kernel with BPF"});
  }
}

/// While no filter is attached, the kernel would answer for such an address and reset every connection.
void check_services_are_not_local(const config::MeshConfig& mesh, const Device& device, Findings& out) {
  for (const auto& service : mesh.services) {
    for (const Endpoint& endpoint : service.endpoints()) {
      if (!device.addresses.contains(endpoint.address)) continue;
      const std::string address = endpoint.address.to_string();
      out.push_back(
          {Level::error, device.name,
           fmt::format("it holds {}, so this kernel could reset clients of {}", address, service.name),
           fmt::format("ip address del {} dev {}", address, device.name)});
    }
  }
}

Finding check_kernel(const config::MeshConfig& mesh, const config::Machine& site) {
  try {
    XdpFilter filter({.flows = 1, .rules = {1, 1}});
    filter.tables().configure(mesh, site, kMaxForwardedBytes);
  } catch (const InputError& error) {
    return {Level::error, "config", error.what(), "shorten that list in mesh.toml"};
  } catch (const Error& error) {
    const std::string text = error.what();  // "cannot ...: REASON: REMEDY"
    const size_t colon = text.rfind(": ");
    return {Level::error, "kernel", text.substr(0, colon), colon == text.npos ? "" : text.substr(colon + 2)};
  }
  const size_t bytes = line_count(plan_geometry(table_sizes(mesh, site))) * sizeof(Line) + sizeof(State) +
                       kCleanRingBytes + kSampleRingBytes;
  return {Level::ok, "kernel",
          fmt::format("it loads the filter, whose tables will take {} MiB", bytes >> 20)};
}

}  // namespace

Findings check_backhaul(const config::Member& member) {
  const std::string address = member.address.to_string();
  for (const Device& device : list_devices()) {
    if (!device.addresses.contains(member.address)) continue;
    Findings out = {{Level::ok, "backhaul", fmt::format("{} is on {}", address, device.name)}};
    check_mtu(device, out);
    return out;
  }
  return {{Level::warning, "backhaul", fmt::format("no interface of this machine has {}", address),
           fmt::format("add it, or correct the address of {} in mesh.toml", member.name)}};
}

void check_interface_of(const config::Neighbour& neighbour) {
  const std::vector<Device> devices = list_devices();
  const auto named = std::ranges::find(devices, neighbour.interface, &Device::name);
  if (named != devices.end() && has_local_address(neighbour, *named, devices)) return;
  std::string elsewhere;
  for (const Device& device : devices) {
    if (!device.addresses.contains(neighbour.local_address)) continue;
    if (!bypasses(device, neighbour.interface, devices)) return;
    elsewhere = device.name;
  }
  if (elsewhere.empty()) return;
  throw InputError("the interface of {} is given as {}, but its local address {} is on {}", neighbour.name,
                   neighbour.interface, neighbour.local_address.to_string(), elsewhere);
}

Findings check_site(const config::MeshConfig& mesh, const config::Machine& site, bool daemon_is_running) {
  Findings out = {check_kernel(mesh, site)};
  std::set<std::string> missing;
  for (const auto& neighbour : site.neighbours) missing.insert(neighbour.interface);
  const std::vector<Device> devices = list_devices();
  for (const Device& device : devices) {
    if (missing.erase(device.name) != 0) check_uplink(device, devices, site, daemon_is_running, out);
    check_services_are_not_local(mesh, device, out);
  }
  for (const std::string& name : missing) {
    out.push_back({Level::error, name, "this machine has no such interface",
                   "correct the neighbour's interface in mesh.toml; `ip link` lists them"});
  }
  if (std::ranges::count(site.neighbours, config::Relation::transit, &config::Neighbour::relation) == 0) {
    out.push_back({Level::warning, "bgp",
                   "the site has no transit, so it cannot stand in for a failed site, whose clients' replies "
                   "it would lose",
                   "add a neighbour with relation = \"transit\""});
  }
  if (read_file("/proc/sys/net/ipv4/ip_forward").starts_with('1')) {
    out.push_back({Level::warning, "kernel",
                   "it forwards IPv4, so without the filter it would route the flood back",
                   "sysctl net.ipv4.ip_forward=0"});
  }
  if (table_sizes(mesh, site).ipv6 && std::ifstream("/proc/sys/net/ipv6/conf/all/forwarding").get() == '1') {
    out.push_back({Level::warning, "kernel",
                   "it forwards IPv6, so without the filter it would route the flood back",
                   "sysctl net.ipv6.conf.all.forwarding=0"});
  }
  return out;
}

}  // namespace seawall::filter
