#include "announce/bird_config.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>

#include "announce/flowspec.hpp"
#include "base/error.hpp"

namespace seawall::announce {
namespace {

constexpr size_t kMaxPasswordBytes = 80;  // the kernel's limit
const config::Community kGracefulShutdown = {65535, 0};

bool can_quote(std::string_view text) {
  return std::ranges::all_of(text, [](char c) { return absl::ascii_isprint(c) && c != '"' && c != '\\'; });
}

std::string static_routes(const std::vector<Prefix>& prefixes, Families family) {
  std::string text = fmt::format("protocol static declared_{0} {{\n  {0};\n", name_of_family(family));
  for (const Prefix& prefix : prefixes) {
    if (family_of(prefix.address()) == family)
      text += fmt::format("  route {} blackhole;\n", prefix.to_string());
  }
  return text + "}\n";
}

std::string_view flowspec_of(Families family) {
  return family == kIpv4 ? "flow4" : "flow6";
}

// In the filter, since BIRD takes a channel's own next hop only when the session starts.
std::string set_next_hop(const Abilities& abilities, const std::string& protocol, Families family) {
  for (const auto& [name, address] : abilities.next_hops) {
    if (name == protocol && family_of(address) == family)
      return fmt::format("      bgp_next_hop = {};\n", address.to_string());
  }
  return "";
}

std::string export_filter(const config::BgpSettings& settings, config::Asn asn, Announcement announcement,
                          const std::string& next_hop) {
  if (!announcement.announced) return "none";
  std::string text = "filter {\n      if source != RTS_STATIC then reject;\n" + next_hop;
  std::vector<config::Community> communities = settings.communities;
  size_t prepends = std::min(announcement.prepends, kMaxPrepends);
  if (prepends > 0 && !settings.prepend_communities.empty()) {
    const size_t step = std::min(std::exchange(prepends, 0), settings.prepend_communities.size());
    communities.push_back(settings.prepend_communities[step - 1]);
  }
  if (announcement.leaving) communities.push_back(kGracefulShutdown);
  for (size_t i = 0; i < prepends; ++i) text += fmt::format("      bgp_path.prepend({});\n", asn);
  for (const auto& community : communities) {
    text += fmt::format("      bgp_{}community.add(({}));\n", community.size() == 3 ? "large_" : "",
                        fmt::join(community, ", "));
  }
  return text + "      accept;\n    }";
}

std::string session_options(const config::Neighbour& neighbour, const Passwords& passwords) {
  const config::BgpSettings& settings = neighbour.bgp;
  std::string text = fmt::format("  hold time {};\n", settings.hold_time_s);
  if (const auto password = passwords.find(neighbour.name); password != passwords.end()) {
    text += fmt::format("  password \"{}\";\n", password->second);
  } else if (settings.password_file) {
    text += "  disabled;\n";
  }
  if (settings.multihop > 1) text += fmt::format("  multihop {};\n", settings.multihop);
  if (settings.ttl_security) text += "  ttl security on;\n";
  if (settings.bfd)
    text += fmt::format("  bfd {{ interval {} ms; multiplier 3; }};\n", settings.bfd_interval_ms);
  return text;
}

std::string flow_route(const FlowRule& rule) {
  const Families family = family_of(rule.destination.address());
  std::string text = fmt::format("  route {} {{ dst {};", flowspec_of(family), rule.destination.to_string());
  if (rule.source) text += fmt::format(" src {};", rule.source->to_string());
  const auto match = [&](std::string_view field, const Ranges& ranges) {
    if (!ranges.empty()) text += fmt::format(" {} {};", field, to_string(ranges));
  };
  match(family == kIpv4 ? "proto" : "next header", rule.protocols);
  match("dport", rule.ports);
  match("icmp type", rule.icmp_types);
  match("icmp code", rule.icmp_codes);
  if (rule.only_fragments) text += " fragment is_fragment || first_fragment;";
  if (!rule.bytes_per_s) return text + " };\n";
  // The community is traffic-rate-bytes, whose value is a float.
  return text + fmt::format(" }} {{ bgp_ext_community.add((generic, 0x80060000, {:#x})); }};\n",
                            std::bit_cast<std::uint32_t>(*rule.bytes_per_s));
}

/// Of the session that carries that family if it is the second, and of what is the family's alone.
std::string name_in(Families family, const config::Neighbour& neighbour) {
  return protocol_name(neighbour) + (family == kIpv6 ? "_ipv6" : "");
}

/// A table for one neighbour alone.
std::string flow_table(const config::Neighbour& neighbour, Families family,
                       const std::vector<FlowRule>& rules) {
  std::string text = fmt::format("\n{1} table t{0};\nprotocol static s{0} {{\n  {1} {{ table t{0}; }};\n",
                                 name_in(family, neighbour), flowspec_of(family));
  for (const FlowRule& rule : rules) {
    if (family_of(rule.destination.address()) == family) text += flow_route(rule);
  }
  return text + "}\n";
}

// The rules are for this link, and our other links to the same network have other rates. So they stay at the
// neighbour's router (NO_ADVERTISE) or, if that is a distant one, within its network (NO_EXPORT).
std::string flow_channel(const config::Neighbour& neighbour, Families family) {
  if (neighbour.bgp.flowspec_rules == 0) return "";
  return fmt::format(
      "  {} {{\n    table t{};\n    import none;\n"
      "    export filter {{ bgp_community.add((65535, {})); accept; }};\n  }};\n",
      flowspec_of(family), name_in(family, neighbour), neighbour.bgp.multihop > 1 ? 0xff01 : 0xff02);
}

// The next hop of the other family's prefixes is the interface's address in that family. But for IPv4 it is
// the session's own IPv6 address, if the neighbour takes that (RFC 8950).
std::string unicast_channel(const config::Neighbour& session, Families family, const std::string& filter) {
  return fmt::format("  {} {{\n    extended next hop {};\n    import none;\n    export {};\n  }};\n",
                     name_of_family(family), family == kIpv4 && !session.address.is_v4() ? "on" : "off",
                     filter);
}

/// Neighbours see it, so it is never an address that the site shares with a gateway or a controller.
IpAddress router_id(const config::MeshConfig& mesh, const config::Machine& site) {
  const bool is_hidden = std::ranges::any_of(mesh.members(), [&](const config::Member* member) {
    return member->role != config::Role::site && member->address == site.address;
  });
  return site.address.is_v4() && !is_hidden ? site.address : IpAddress::from_v4(site.id.value);
}

// Graceful restart is off because a neighbour must drop our routes as soon as a session ends.
constexpr std::string_view kSession = R"(
protocol bgp {name} {{
  local {local} as {asn};
  neighbor {remote} as {remote_asn};
  strict bind;
  graceful restart off;
  long lived graceful restart off;
  connect delay time 1;
  connect retry time 2;
  error wait time 1, 4;
{options}{channels}}}
)";

}  // namespace

std::string read_password(const Path& file) {
  std::string password(without_bom(read_file(file)));
  absl::StripAsciiWhitespace(&password);
  if (password.empty() || password.size() > kMaxPasswordBytes || !can_quote(password)) {
    throw InputError("{}: a BGP password is one line of 1 to {} ASCII characters, without \" or \\",
                     file.string(), kMaxPasswordBytes);
  }
  return password;
}

void check_passwords(const config::Machine& site) {
  for (const auto& neighbour : site.neighbours) {
    if (neighbour.bgp.password_file) read_password(*neighbour.bgp.password_file);
  }
}

std::string protocol_name(const config::Neighbour& neighbour) {
  std::string readable = neighbour.name.substr(0, 40);
  std::ranges::replace_if(readable, [](char c) { return !absl::ascii_isalnum(c); }, '_');
  return fmt::format("to_{}_{:08x}", readable, static_cast<std::uint32_t>(stable_hash(neighbour.name)));
}

std::vector<Protocol> protocols_for(const config::Neighbour& neighbour, Families announced) {
  if (!neighbour.second_address) return {{protocol_name(neighbour), neighbour, announced}};
  std::vector<Protocol> protocols;
  for (config::Neighbour& session : neighbour.sessions()) {
    const Families family = family_of(session.address);
    if ((announced & family) != 0)
      protocols.push_back({name_in(family, neighbour), std::move(session), family});
  }
  return protocols;
}

std::string bird_config(const config::MeshConfig& mesh, const config::Machine& site,
                        const Passwords& passwords, const Announcements& announcements,
                        const FiltersByNeighbour& filters, const Abilities& abilities) {
  std::string text = fmt::format(
      "# Written by Seawall, and replaced at every change.\n"
      "router id {};\nlog stderr {{ warning, error, remote, auth, fatal, bug }};\nprotocol device {{}}\n",
      router_id(mesh, site).to_string());
  if (std::ranges::any_of(site.neighbours, [](const auto& neighbour) { return neighbour.bgp.bfd; })) {
    text += kBfdProtocol;
  }
  const Families announced = families_of(mesh.prefixes);
  for (const Families family : kFamilies) {
    if ((announced & family) != 0) text += static_routes(mesh.prefixes, family);
  }
  for (const auto& neighbour : site.neighbours) {
    const auto found = announcements.find(neighbour.name);
    const Announcement announcement = found == announcements.end() ? Announcement{} : found->second;
    const config::Asn asn = neighbour.bgp.local_asn.value_or(mesh.asn);
    std::vector<FlowRule> rules;
    if (neighbour.bgp.flowspec_rules > 0) {
      UpstreamFilter filter =
          filters.contains(neighbour.name) ? filters.at(neighbour.name) : UpstreamFilter{};
      // Without a route through this link, a policer could only catch what is on its way to other sites.
      // So could a rule on ports, and those sites may serve more of them than this one knows.
      if (!announcement.announced) filter.rest_bps.reset();
      rules = flow_rules(mesh, *mesh.find_site(site.site), neighbour, filter);
      if (!announcement.announced)
        std::erase_if(rules, [](const FlowRule& rule) { return !rule.ports.empty(); });
    }
    for (const auto& [name, session, families] : protocols_for(neighbour, announced)) {
      std::string channels;
      for (const Families family : kFamilies) {
        if ((families & family) == 0) continue;
        const bool is_served = (abilities.unserved & family) == 0;
        if (neighbour.bgp.flowspec_rules > 0)
          text += flow_table(neighbour, family, is_served ? rules : std::vector<FlowRule>());
        const std::string filter =
            export_filter(neighbour.bgp, asn, is_served ? announcement : Announcement{.announced = false},
                          set_next_hop(abilities, name, family));
        channels += flow_channel(neighbour, family) + unicast_channel(session, family, filter);
      }
      text += fmt::format(
          kSession, fmt::arg("name", name), fmt::arg("local", session.local_address.to_string()),
          fmt::arg("asn", asn), fmt::arg("remote", session.address.to_string()),
          fmt::arg("remote_asn", neighbour.asn), fmt::arg("options", session_options(neighbour, passwords)),
          fmt::arg("channels", channels));
    }
  }
  return text;
}

}  // namespace seawall::announce
