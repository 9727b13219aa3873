#include "filter/kernel/devices.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>

#include "base/process.hpp"

namespace seawall::filter {
namespace {

void stop_merging(const Device& upper, const std::vector<Device>& devices,
                  std::vector<std::string>& changed) {
  for (const Device& lower : devices) {
    if (!lower.is_beneath(upper)) continue;
    const std::string features = run({{"ethtool", "--show-features", lower.name}}).output;
    if (absl::StrContains(features, "\ngeneric-receive-offload: on")) {
      run_checked({{"ethtool", "--features", lower.name, "gro", "off"}});
      changed.push_back(lower.name);
    }
    stop_merging(lower, devices, changed);
  }
}

}  // namespace

std::vector<Device> list_devices() {
  std::vector<Device> devices;
  std::map<std::string, std::set<IpAddress>> by_parent;
  std::string listing = run_checked({{"ip", "-json", "-details", "address", "show"}});
  // `ip` prints an alias as it was given, in any encoding.
  std::ranges::replace_if(listing, std::not_fn(absl::ascii_isprint), ' ');
  for (const auto& entry : nlohmann::json::parse(listing)) {
    const auto flags = entry.at("flags").get<std::set<std::string>>();
    const std::string kind = entry.value("/linkinfo/info_kind"_json_pointer, "");
    const auto link = entry.value("link", nlohmann::json());  // null for a tunnel that is bound to no device
    const bool is_wire =
        kind.empty() ? entry.value("link_type", "") == "ether" : kind == "veth" && link.is_null();
    Device& device = devices.emplace_back(Device{
        entry.at("ifname"), entry.at("mtu"), flags.contains("UP"), flags.contains("LOWER_UP"),
        kind == "veth" || link.is_null() ? "" : link.get<std::string>(), entry.value("master", ""), is_wire});
    for (const auto& address : entry.at("addr_info")) {
      if (const auto parsed = IpAddress::parse(address.value("local", ""))) device.addresses.insert(*parsed);
    }
    by_parent[device.parent].insert(device.addresses.begin(), device.addresses.end());
  }
  for (Device& device : devices) device.vlan_addresses = by_parent[device.name];
  return devices;
}

std::vector<std::string> stop_merging_beneath(const std::set<std::string>& interfaces) {
  const std::vector<Device> devices = list_devices();
  std::vector<std::string> changed;
  for (const Device& device : devices) {
    if (interfaces.contains(device.name)) stop_merging(device, devices, changed);
  }
  return changed;
}

}  // namespace seawall::filter
