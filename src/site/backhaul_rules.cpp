#include "site/backhaul_rules.hpp"

#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include <algorithm>

#include "base/error.hpp"
#include "netlink/netlink.hpp"
#include "site/routes.hpp"

namespace seawall::site {
namespace {

// The priority puts the chain behind source NAT. BGP must pass even if an application's private address is
// also in use on an uplink.
constexpr std::string_view kScript = R"(table inet seawall {{
  set hidden4 {{ type ipv4_addr; }}
  set hidden6 {{ type ipv6_addr; }}
  set routed4 {{ type ipv4_addr . ifname; }}
  set routed6 {{ type ipv6_addr . ifname; }}
  set local4 {{ type ipv4_addr . ifname; }}
  set local6 {{ type ipv6_addr . ifname; }}
  set bgp4 {{ type ipv4_addr . ipv4_addr; }}
  set bgp6 {{ type ipv6_addr . ipv6_addr; }}
  set backhaul {{ type ifname; }}
  set uplinks {{ type ifname; }}
  chain leaving {{ type filter hook postrouting priority 300; }}
}}
flush table inet seawall
flush set inet seawall routed4
flush set inet seawall routed6
flush set inet seawall local4
flush set inet seawall local6
flush set inet seawall bgp4
flush set inet seawall bgp6
flush set inet seawall backhaul
flush set inet seawall uplinks
table inet seawall {{
  chain leaving {{
    {}accept
    ip saddr . ip daddr @bgp4 accept
    ip daddr @hidden4 ip daddr . oifname != @routed4 counter drop
    ip saddr @hidden4 oifname @uplinks ip saddr . oifname != @local4 counter drop
    ip6 saddr . ip6 daddr @bgp6 accept
    ip6 daddr @hidden6 ip6 daddr . oifname != @routed6 counter drop
    ip6 saddr @hidden6 oifname @uplinks ip6 saddr . oifname != @local6 counter drop
  }}
}}
)";

// No router passes on a TTL of 255, so any other is forged (RFC 5881). BIRD would log each, and miss the real
// ones meanwhile. Unlike the filter, this chain also sees a packet that came in fragments.
constexpr std::string_view kBfdScript = R"(table inet seawall {
  chain arriving {
    type filter hook input priority 0;
    udp dport 3784 ip ttl != 255 counter drop
    udp dport 3784 ip6 hoplimit != 255 counter drop
  }
}
)";

std::string quote(const std::string& interface) {
  if (interface.find_first_of("\"*\\") != std::string::npos)
    throw Error("nftables cannot name the interface {}; rename it", interface);
  return '"' + interface + '"';
}

std::string element(std::string_view set, std::string_view value) {
  return fmt::format("add element inet seawall {} {{ {} }}\n", set, value);
}

std::string element(const std::string& set, const IpAddress& address, const std::string& rest = "") {
  return element(set + (address.is_v4() ? '4' : '6'), address.to_string() + rest);
}

/// Whether the interface, which has the session's local address, faces the neighbour. A loopback does not.
bool faces(const std::string& interface, const config::Neighbour& session) {
  return interface != "lo" &&
         (session.bgp.multihop <= 1 ||
          find_route(session.local_address, session.address).interfaces.contains(interface));
}

}  // namespace

Backhaul::Backhaul(const config::MeshConfig& mesh, const config::Machine& self) : site(self) {
  for (const config::Member* member : mesh.members()) {
    if (member->role != config::Role::site) nodes.insert(member->address);
  }
  hidden = nodes;
  for (const config::Origin& origin : mesh.origins) {
    for (const auto& [service, applications] : origin.applications) {
      for (const config::Application& application : applications) {
        if (const auto* address = std::get_if<IpAddress>(&application.host)) hidden.insert(*address);
      }
    }
  }
  for (const config::Neighbour& neighbour : site.neighbours) {
    for (const config::Neighbour& session : neighbour.sessions()) hidden.erase(session.local_address);
  }
  hidden.erase(site.address);
}

BackhaulRules make_rules(const Backhaul& backhaul) {
  std::map<IpAddress, Interfaces> holders = list_addresses();
  std::string elements;
  Interfaces own = holders[backhaul.site.address];
  own.insert("lo");
  Interfaces uplinks;
  for (const config::Neighbour& neighbour : backhaul.site.neighbours) {
    uplinks.insert(neighbour.interface);
    for (const config::Neighbour& session : neighbour.sessions()) {
      // The holder may be a VLAN of that interface.
      for (const std::string& holder : holders[session.local_address]) {
        if (!own.contains(holder) || faces(holder, session)) uplinks.insert(holder);
      }
      elements += element("bgp", session.local_address, " . " + session.address.to_string());
    }
  }
  const bool is_public = std::ranges::any_of(own, [&](const auto& name) { return uplinks.contains(name); });
  for (const std::string& name : uplinks) elements += element("uplinks", quote(name));
  for (const std::string& name : own) elements += element("backhaul", quote(name));

  BackhaulRules rules;
  Interfaces allowed_uplinks;
  for (const IpAddress& address : backhaul.hidden) {
    elements += element("hidden", address);
    const Route route = find_route(backhaul.site.address, address);
    bool is_cut_off = !is_public && !route.interfaces.empty() && backhaul.nodes.contains(address);
    for (const std::string& name : route.interfaces) {
      const int shortest_prefix = own.contains(name) ? 0 : uplinks.contains(name) ? address.bit_count() : 1;
      if (route.prefix_length < shortest_prefix) continue;
      is_cut_off = false;
      if (uplinks.contains(name) && backhaul.nodes.contains(address)) allowed_uplinks.insert(name);
      if (!own.contains(name)) elements += element("routed", address, " . " + quote(name));
    }
    if (is_cut_off) rules.cut_off.insert(address);
  }
  // A node on this host has no other way to the mesh than the site's.
  for (const IpAddress& address : backhaul.nodes) {
    if (holders[address].empty()) continue;
    for (const std::string& name : allowed_uplinks)
      elements += element("local", address, " . " + quote(name));
  }
  rules.script = fmt::format(kScript, is_public ? "" : "oifname @backhaul ") + elements;
  if (std::ranges::any_of(backhaul.site.neighbours, [](const auto& neighbour) { return neighbour.bgp.bfd; }))
    rules.script += kBfdScript;
  rules.elements = std::move(elements);
  return rules;
}

bool has_backhaul_rules() {
  netlink::Request request(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE, NLM_F_DUMP,
                           nfgenmsg{.nfgen_family = NFPROTO_INET});
  request.add(NFTA_RULE_TABLE, as_bytes("seawall"));
  bool has_any = false;
  request.send(NETLINK_NETFILTER, [&](const nlmsghdr&) { has_any = true; });
  return has_any;
}

}  // namespace seawall::site
