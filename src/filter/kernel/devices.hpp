// This host's network devices, and how they are stacked.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/address.hpp"

namespace seawall::filter {

struct Device {
  std::string name;
  int mtu = 0;
  bool is_up = false;
  bool has_carrier = false;
  std::string parent;    ///< Of a VLAN.
  std::string master;    ///< Of a bridge's or a bond's port.
  bool is_wire = false;  ///< A card, or a veth that leaves this host: nothing here lies beneath it.
  std::set<IpAddress> addresses;
  std::set<IpAddress> vlan_addresses;  ///< Those of the devices that are built on this one.

  [[nodiscard]] bool is_beneath(const Device& upper) const {
    return name == upper.parent || master == upper.name;
  }
};

std::vector<Device> list_devices();

/// Turns GRO off on all that lies beneath these interfaces, and returns where it was on. For generic XDP,
/// Linux stops merging packets only on the device that has the program.
std::vector<std::string> stop_merging_beneath(const std::set<std::string>& interfaces);

}  // namespace seawall::filter
