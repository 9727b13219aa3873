// Keeps a site's packets for the mesh on its backhaul. When the route to a gateway goes, the host's default
// route takes over, and would show the gateway's address to the outside. So that route is taken only if it
// leaves by the interface that has the site's address, or if that is an uplink, and the backhaul thus public.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::mesh {

class Backhaul {
 public:
  Backhaul(const IpAddress& ours, std::vector<std::string> uplinks);

  /// The index of the interface to which packets for `peer` must be held, or 0 if they need not be. Nothing
  /// if they must not be sent.
  std::optional<std::uint32_t> way_to(const IpAddress& peer, Instant now);

 private:
  struct Route {
    std::uint32_t interface = 0;
    bool is_local = false;
    bool is_default = false;
  };
  struct Way {
    std::optional<std::uint32_t> interface;
    Instant good_until;
    bool is_barred = false;
  };

  /// Asks the kernel. Only an answer for a given interface tells whether it is the default route.
  [[nodiscard]] std::optional<Route> find_route(const IpAddress& to, std::uint32_t interface) const;
  [[nodiscard]] bool may_take_default_by(std::uint32_t interface) const;
  [[nodiscard]] bool has_our_address(std::uint32_t interface) const;

  IpAddress ours_;
  std::vector<std::string> uplinks_;
  UniqueFd netlink_;
  std::map<IpAddress, Way> ways_;
};

}  // namespace seawall::mesh
