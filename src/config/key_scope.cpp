#include "config/key_scope.hpp"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"

namespace seawall::config {
namespace {

KeySettings keys_of(const MeshConfig& mesh, const std::string& service) {
  const auto found = mesh.gateway.services.find(service);
  return found == mesh.gateway.services.end() ? KeySettings() : found->second.keys;
}

KeyScope make_scope(std::string service, std::vector<std::string> account_fields) {
  for (std::string& name : account_fields) absl::AsciiStrToLower(&name);
  std::ranges::sort(account_fields);
  return {std::move(service), std::move(account_fields)};
}

/// The one of that name, or else the one at that address.
const Service* find_successor(const MeshConfig& mesh, const Service& service) {
  auto found = std::ranges::find(mesh.services, service.name, &Service::name);
  if (found == mesh.services.end())
    found = std::ranges::find(mesh.services, service.endpoint, &Service::endpoint);
  return found == mesh.services.end() ? nullptr : &*found;
}

}  // namespace

std::vector<KeyScope> key_scopes(const MeshConfig& mesh, const std::string& service) {
  const KeySettings keys = keys_of(mesh, service);
  std::vector<std::string> fields;
  if (!mesh.gateway.account_header.empty()) fields = {mesh.gateway.account_header};
  fields = keys.account_fields.value_or(fields);
  KeyScope present = make_scope(service, fields);
  KeyScope former = make_scope(keys.former_name.empty() ? service : keys.former_name,
                               keys.former_account_fields.value_or(fields));
  if (former == present) return {std::move(present)};
  return {std::move(present), std::move(former)};
}

void check_key_scopes(const MeshConfig& earlier, const MeshConfig& next) {
  for (const Service& service : earlier.services) {
    const Service* successor = find_successor(next, service);
    if (successor == nullptr || !keys_of(earlier, service.name).ledger ||
        !keys_of(next, successor->name).ledger)
      continue;
    const std::vector<KeyScope> before = key_scopes(earlier, service.name);
    const std::vector<KeyScope> after = key_scopes(next, successor->name);
    if (std::ranges::find_first_of(before, after) != before.end()) continue;
    throw InputError(
        "this changes what the idempotency keys of {} are stored under, so a retry could be charged twice. "
        "Add these to [gateway.service.{}], and keep them until the ledger's retention has passed since the "
        "last gateway reloaded:\n{}former_account_header = {}",
        service.name, successor->name,
        service.name == successor->name ? "" : fmt::format("former_name = {:?}\n", service.name),
        before.front().account_fields);
  }
}

}  // namespace seawall::config
