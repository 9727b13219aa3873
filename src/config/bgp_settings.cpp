#include "config/bgp_settings.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "config/toml_table.hpp"

namespace seawall::config {
namespace {

Community read_community(const TomlValue& value) {
  const std::vector<std::string> parts = absl::StrSplit(value.text(), ':');
  Community community(parts.size());
  bool good = parts.size() == 2 || parts.size() == 3;
  for (size_t i = 0; good && i < parts.size(); ++i) {
    good = absl::SimpleAtoi(parts[i], &community[i]) && (parts.size() == 3 || community[i] <= 0xffff);
  }
  if (!good) value.fail(R"(must be a community such as "64500:120", or a large one such as "64500:1:120")");
  return community;
}

std::vector<Community> read_communities(TomlTable& table, std::string_view key) {
  std::vector<Community> communities;
  for (const auto& value : table.list(key)) communities.push_back(read_community(value));
  return communities;
}

}  // namespace

BgpSettings read_bgp_settings(TomlTable& neighbour) {
  BgpSettings settings;
  if (const auto file = neighbour.find("password_file")) {
    settings.password_file = file->text();
    if (!settings.password_file->is_absolute()) file->fail("must be an absolute path");
  }
  neighbour.read("ttl_security", settings.ttl_security);
  neighbour.read("multihop", settings.multihop, 1, 255);
  if (const auto asn = neighbour.find("local_asn")) settings.local_asn = asn->integer(1, kMaxAsn);
  neighbour.read("route_server", settings.route_server);
  neighbour.read("hold_time_s", settings.hold_time_s, 3, 600);
  neighbour.read("bfd", settings.bfd);
  neighbour.read("bfd_interval_ms", settings.bfd_interval_ms, 10, 10'000);
  neighbour.read("graceful_shutdown_s", settings.graceful_shutdown_s, 0, 30);
  settings.communities = read_communities(neighbour, "communities");
  settings.prepend_communities = read_communities(neighbour, "prepend_communities");
  neighbour.read("flowspec_rules", settings.flowspec_rules, 0, 1000);
  return settings;
}

}  // namespace seawall::config
