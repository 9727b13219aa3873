#include "config/key_scope.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "config/clients.hpp"

namespace seawall::config {
namespace {

KeyScope make_scope(std::string service, std::vector<std::string> account_fields, bool has_subject) {
  for (std::string& name : account_fields) absl::AsciiStrToLower(&name);
  std::ranges::sort(account_fields);
  return {std::move(service), std::move(account_fields), has_subject};
}

bool serves_any_of(const MeshConfig& mesh, const Clients& clients) {
  return std::ranges::any_of(mesh.services, [&](const Service& service) {
    return overlap(clients_of(mesh, service), clients) == Overlap::certain;
  });
}

bool share_an_application(const MeshConfig& earlier, const Service& service, const MeshConfig& next,
                          const Service& successor) {
  return std::ranges::any_of(earlier.origins, [&](const Origin& was) {
    const Origin* is = next.find_origin(was.name);
    if (is == nullptr || !was.applications.contains(service.name) ||
        !is->applications.contains(successor.name))
      return false;
    const std::vector<Application>& applications = was.applications.at(service.name);
    return std::ranges::find_first_of(applications, is->applications.at(successor.name)) !=
           applications.end();
  });
}

/// Whether `successor` needs former_ lines to know the retries of any clients that it gets from `service`.
bool takes_over(const MeshConfig& earlier, const Service& service, const MeshConfig& next,
                const Service& successor) {
  const Clients before = clients_of(earlier, service);
  const Clients after = clients_of(next, successor);
  const Overlap shared = overlap(before, after);
  if (shared == Overlap::certain) return true;
  const bool is_related = share_an_application(earlier, service, next, successor);
  // A new name, and a new address or hosts at once.
  if (is_related && share_a_host(before, after) && !serves_any_of(next, before) &&
      !serves_any_of(earlier, after))
    return true;
  // Gateways find other keys by themselves. But a retry may get its answer only as the same account.
  const KeyScope was = key_scopes(earlier, service).front();
  const KeyScope is = key_scopes(next, successor).front();
  if (shared == Overlap::by_default)
    return (is_related || !after.is_default()) && was.has_accounts() &&
           (was.account_fields != is.account_fields || was.has_subject != is.has_subject);
  const bool is_new = std::ranges::count(earlier.services, successor.name, &Service::name) == 0;
  return is_new && is_related && !after.is_default() && share_a_host(before, after) &&
         share_a_port(before, after) && was.has_subject && !is.has_subject;
}

bool share_a_gateway(const Origin& one, const Origin& other) {
  return std::ranges::find_first_of(one.gateways, other.gateways, {}, &Gateway::id, &Gateway::id) !=
         one.gateways.end();
}

/// A lost request is repeated at the origin that has the name which its claim recorded.
void check_origin_names(const MeshConfig& earlier, const MeshConfig& next) {
  if (std::ranges::none_of(next.gateway.services,
                           [](const auto& service) { return service.second.keys.repeat_lost; }))
    return;
  for (const Origin& was : earlier.origins) {
    const Origin* heir = next.find_origin(was.name);
    if (heir == nullptr || heir->applications == was.applications || share_a_gateway(was, *heir)) continue;
    for (const Origin& renamed : next.origins) {
      if (renamed.applications != was.applications || !share_a_gateway(was, renamed)) continue;
      throw InputError(
          "the origin {0} becomes {1} and another takes its name, so repeat_lost would send the lost "
          "requests of {0} "
          "there. Leave the name {0} unused until the ledger's retention has passed",
          was.name, renamed.name);
    }
  }
}

/// Whether this edit may give `successor` some host that `service` has had.
bool may_get_a_host(const MeshConfig& earlier, const Service& service, const MeshConfig& next,
                    const Service& successor) {
  const auto has_same_hosts_in = [](const MeshConfig& mesh, const Service& one) {
    const auto found = std::ranges::find(mesh.services, one.name, &Service::name);
    return found != mesh.services.end() && found->hosts == one.hosts;
  };
  const Clients before = clients_of(earlier, service);
  const Clients after = clients_of(next, successor);
  return overlap(before, after) != Overlap::none ||
         (share_a_port(before, after) && share_a_host(before, after) &&
          !(before.is_default() && after.is_default()) &&
          !(has_same_hosts_in(next, service) && has_same_hosts_in(earlier, successor)));
}

/// A request whose key is in no header of its service never reaches the ledger, so no gateway can catch this.
void check_no_key_field_lapses(const std::string& service, const KeySettings& earlier,
                               const KeySettings& next, bool keeps_earlier_order) {
  if (!next.key_fields.empty()) return;
  std::vector<std::string> all = key_fields_of(keeps_earlier_order ? earlier : next);
  for (const std::string& name : key_fields_of(keeps_earlier_order ? next : earlier)) {
    if (std::ranges::count(all, name) == 0) all.push_back(name);
  }
  if (all.size() > kUsualKeyFields.size())
    throw InputError(
        "{0} would not know the keys that its clients may have sent in {1}, so a retry could be charged "
        "twice. "
        "Put this in [gateway.service.{0}], or list only the headers that they use:\nkey_headers = {2}",
        service, fmt::join(earlier.key_fields, " or "), all);
}

/// A request with two key headers must go on having the same key, for as long as its header counts at all.
void check_key_fields(const std::string& service, const KeySettings& earlier, const KeySettings& next) {
  const std::vector<std::string> before = key_fields_of(earlier);
  const std::vector<std::string> after = key_fields_of(next);
  for (auto kept = before.begin(); kept != before.end(); ++kept) {
    const auto place = std::ranges::find(after, *kept);
    if (place == after.end()) continue;
    for (const std::string& ahead : std::span(after.begin(), place)) {
      if (std::find(before.begin(), kept, ahead) != kept) continue;
      throw InputError(
          "key_headers of {} puts {} ahead of {}, so the retry of a request that has both would be charged "
          "twice. Keep "
          "the order {}, and add new headers at the end",
          service, ahead, *kept, before);
    }
  }
}

std::string describe_neighbours(const MeshConfig& mesh, const Service& service) {
  const Clients own = clients_of(mesh, service);
  const HostFilter filter(own);
  std::set<std::string> lines;
  for (const Service& other : mesh.services) {
    if (other.endpoint == service.endpoint || other.endpoint.port != service.endpoint.port ||
        other.hosts.empty() || !uses_ledger(mesh, other) || !filter.may_share_any_of(other.hosts))
      continue;
    const Clients clients = clients_of(mesh, other);
    if (!share_a_host(own, clients)) continue;
    for (const KeyScope& scope : key_scopes(mesh, other))
      lines.insert(fmt::format("\n{} {} {}", clients.hosts, clients.others_hosts, to_string(scope)));
  }
  return fmt::to_string(fmt::join(lines, ""));
}

/// The settings that make `before` the former scope of `now`.
std::string former_lines(const KeyScope& before, const KeyScope& now) {
  std::string lines;
  if (before.service != now.service) lines += fmt::format("former_name = {:?}\n", before.service);
  if (before.has_subject != now.has_subject) {
    lines += before.has_subject
                 ? "former_client_ca = \"FILE\"  # as client_ca was: clients show certificates meanwhile\n"
                 : "former_client_ca = false\n";
  }
  return fmt::format("{}former_account_header = {}", lines, before.account_fields);
}

}  // namespace

std::string to_string(const KeyScope& scope) {
  return fmt::format("name {}, account_header [{}], {}client_ca", scope.service,
                     fmt::join(scope.account_fields, " "), scope.has_subject ? "" : "no ");
}

KeyScope parse_scope(std::string_view text) {
  const auto between = [&](char opening, char closing) {
    const size_t start = text.find(opening) + 1;
    return std::string(text.substr(start, text.find(closing, start) - start));
  };
  return {between(' ', ','), absl::StrSplit(between('[', ']'), ' ', absl::SkipEmpty()),
          !text.ends_with("no client_ca")};
}

KeySettings key_settings(const MeshConfig& mesh, const std::string& service) {
  const auto found = mesh.gateway.services.find(service);
  return found == mesh.gateway.services.end() ? KeySettings() : found->second.keys;
}

bool uses_ledger(const MeshConfig& mesh, const Service& service) {
  return service.protocol != Protocol::tcp && key_settings(mesh, service.name).ledger;
}

std::vector<std::string> key_fields_of(const KeySettings& keys) {
  std::vector<std::string> names = keys.key_fields;
  if (names.empty()) names.assign(kUsualKeyFields.begin(), kUsualKeyFields.end());
  for (std::string& name : names) absl::AsciiStrToLower(&name);
  return names;
}

std::vector<KeyScope> key_scopes(const MeshConfig& mesh, const Service& service) {
  const KeySettings keys = key_settings(mesh, service.name);
  std::vector<std::string> fields;
  if (!mesh.gateway.account_header.empty()) fields = {mesh.gateway.account_header};
  fields = keys.account_fields.value_or(fields);
  KeyScope present = make_scope(service.name, fields, service.tls && service.tls->client_ca);
  KeyScope former = make_scope(keys.former_name.empty() ? service.name : keys.former_name,
                               keys.former_account_fields.value_or(fields),
                               keys.former_client_ca ? !keys.former_client_ca->empty() : present.has_subject);
  if (former == present) return {std::move(present)};
  return {std::move(present), std::move(former)};
}

std::uint64_t digest_of_neighbours(const MeshConfig& mesh, const Service& service) {
  return stable_hash(describe_neighbours(mesh, service)) | 1;
}

std::uint64_t key_edition(const MeshConfig& mesh, const Service& service, const std::string& origin) {
  const Clients clients = clients_of(mesh, service);
  std::string text = fmt::format("{} {} {} {} {}", fmt::join(clients.endpoints, " "), clients.hosts,
                                 clients.others_hosts, origin, key_settings(mesh, service.name).repeat_lost);
  for (const KeyScope& scope : key_scopes(mesh, service)) text += "\n" + to_string(scope);
  for (const std::string& name : key_settings(mesh, service.name).key_fields) text += "\n" + name;
  return stable_hash(text + describe_neighbours(mesh, service)) | 1;
}

void check_families_share_keys(const MeshConfig& mesh) {
  for (const Service& v4 : mesh.services) {
    for (const Service& v6 : mesh.services) {
      if (!v4.endpoints().back().address.is_v4() || v6.endpoint.address.is_v4() ||
          v4.endpoint.port != v6.endpoint.port || !uses_ledger(mesh, v4) || !uses_ledger(mesh, v6) ||
          !share_a_host(clients_of(mesh, v4), clients_of(mesh, v6)) ||
          !share_an_application(mesh, v4, mesh, v6))
        continue;
      throw InputError(
          R"({0} and {1} have the same application but separate idempotency keys, so a retry over the other )"
          R"(family would be charged twice. Remove {1}, and give {0} address = ["{2}", "{3}"])",
          v4.name, v6.name, v4.endpoint.address.to_string(), v6.endpoint.address.to_string());
    }
  }
}

void check_key_scopes(const MeshConfig& earlier, const MeshConfig& next) {
  check_origin_names(earlier, next);
  for (const Service& service : earlier.services) {
    for (const Service& successor : next.services) {
      if (!uses_ledger(earlier, service) || !uses_ledger(next, successor)) continue;
      const bool is_taken_over = takes_over(earlier, service, next, successor);
      const KeySettings had = key_settings(earlier, service.name);
      const KeySettings has = key_settings(next, successor.name);
      if (!is_taken_over && !may_get_a_host(earlier, service, next, successor)) continue;
      // A default service must keep its own order, whatever names fall to it.
      const bool keeps_order = is_taken_over || !successor.hosts.empty();
      check_no_key_field_lapses(successor.name, had, has, keeps_order);
      if (keeps_order) check_key_fields(successor.name, had, has);
      if (!is_taken_over) continue;
      const std::vector<KeyScope> before = key_scopes(earlier, service);
      const std::vector<KeyScope> after = key_scopes(next, successor);
      // A change that is under way may end or be taken back. Any other must keep the scope that has all keys.
      if (after == std::vector{before.front()} || std::ranges::count(after, before.back()) > 0) continue;
      throw InputError(
          "this changes what the idempotency keys of {} are stored under, so a retry could be charged twice. "
          "{}Put these in [gateway.service.{}], and keep them until the ledger's retention has passed since "
          "the "
          "last gateway reloaded:\n{}",
          service.name,
          before.size() > 1
              ? "If its last change is over, first run `seawall init` with only the former_ lines taken out. "
              : "",
          successor.name, former_lines(before.back(), after.front()));
    }
  }
}

}  // namespace seawall::config
