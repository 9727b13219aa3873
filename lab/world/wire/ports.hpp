// The lab's devices, numbered: each cable's, each station's on the backhaul, the neighbours' routers, the two
// client namespaces, and one for each network's visitor.
#pragma once

#include "lab/world/layout.hpp"

namespace seawall::lab::world {

enum class PortKind : std::uint8_t { link, station, routers, clients, visitor };

struct Port {
  PortKind kind = PortKind::link;
  std::uint32_t index = 0;  ///< A cable, a station or a network.

  bool operator==(const Port&) const = default;
};

/// Between an application and its gateways. Every other path has 1,500 bytes or less.
constexpr size_t kOriginMtu = 9000;

constexpr Port kRoutersPort{PortKind::routers, 0};

constexpr Port clients_port(bool timestamps) {
  return {PortKind::clients, timestamps ? 0U : 1U};
}

/// Something for each port.
template <class Item>
class ByPort {
 public:
  explicit ByPort(const Layout& layout)
      : items_{std::vector<Item>(layout.cable_count()), std::vector<Item>(layout.stations().size()),
               std::vector<Item>(1), std::vector<Item>(2),
               std::vector<Item>(layout.topology.networks.size())} {}

  [[nodiscard]] bool contains(Port port) const {
    return port.kind <= PortKind::visitor && port.index < items_[static_cast<size_t>(port.kind)].size();
  }
  Item& operator[](Port port) { return items_[static_cast<size_t>(port.kind)][port.index]; }

 private:
  std::array<std::vector<Item>, 5> items_;
};

}  // namespace seawall::lab::world
