#include "ledger/keys/key_editions.hpp"

#include <utility>

#include "base/error.hpp"
#include "config/key_scope.hpp"
#include "ledger/membership/roster.hpp"

namespace seawall::ledger {

/// Long enough for a report to tell of a single request.
constexpr Duration kUseSpan = 1s;
constexpr const char* kNoEvidence =
    "this gateway refuses keyed requests, as nothing shows that the keys on the gateways' disks were stored "
    "with its ledger.key. To prove it, run `seawall ledger show` on one of them. Or wait until they have "
    "expired, or run `seawall ledger force-keys`, which lets their retries run again if ledger.key has "
    "changed";

KeyUse KeyEditions::use_of(const config::MeshConfig& mesh, const config::Service& service) const {
  KeyUse use;
  use.set_secret(secret_);
  set_clients(use, config::clients_of(mesh, service));
  for (const config::KeyScope& scope : config::key_scopes(mesh, service)) use.add_scopes(to_string(scope));
  return use;
}

void KeyEditions::check(const config::MeshConfig& mesh) const {
  for (const config::Service& service : mesh.services) {
    const KeyUse use = use_of(mesh, service);
    const KeyRecord::Entry* conflict = find_conflict(record_, use);
    if (conflict != nullptr && objection_.empty() && config::uses_ledger(mesh, service))
      throw Error("this gateway would refuse keyed requests, as {}", describe_conflict(conflict->use(), use));
  }
}

void KeyEditions::configure(const config::MeshConfig& mesh, const std::string& origin) {
  for (auto& [number, edition] : editions_) edition.is_present = false;
  for (const config::Service& service : mesh.services) {
    if (!config::uses_ledger(mesh, service)) continue;
    Edition& edition = editions_[config::key_edition(mesh, service, origin)];
    edition = {.use = use_of(mesh, service),
               .scope = config::key_scopes(mesh, service).front(),
               .origin = origin_id(origin),
               .repeat_lost = config::key_settings(mesh, service.name).repeat_lost,
               .is_present = true};
  }
  review();
}

void KeyEditions::follow(const KeyRecord& record) {
  record_ = record;
  review();
}

void KeyEditions::weigh(Evidence evidence) {
  if (evidence_ != Evidence::enough && std::exchange(evidence_, evidence) != evidence) review();
}

void KeyEditions::review() {
  objection_.clear();
  for (auto& [number, edition] : editions_) {
    const KeyRecord::Entry* conflict = find_conflict(record_, edition.use);
    edition.moved_hosts = MovedHosts(record_, edition.use, edition.scope);
    edition.conflicts = conflict != nullptr || is_in_doubt();
    if (edition.conflicts && edition.is_present && (conflict != nullptr || evidence_ == Evidence::against)) {
      objection_ = "this gateway refuses keyed requests, as " +
                   describe_conflict(conflict != nullptr ? conflict->use() : KeyUse(), edition.use);
    }
  }
  if (lacks_evidence()) objection_ = kNoEvidence;
}

const KeyEditions::Edition* KeyEditions::admit(const KeyedRequest& request) {
  const auto is_present = [&](const auto& entry) {
    return entry.second.is_present && entry.second.use.service() == request.service;
  };
  const auto found =
      request.edition != 0 ? editions_.find(request.edition) : std::ranges::find_if(editions_, is_present);
  if (found == editions_.end() || found->second.conflicts || !found->second.moved_hosts.scopes_of(request))
    return nullptr;
  found->second.was_used = true;
  return &found->second;
}

std::vector<std::uint64_t> KeyEditions::take_used() {
  std::vector<std::uint64_t> used;
  for (auto& [number, edition] : editions_) {
    if (std::exchange(edition.was_used, false)) used.push_back(number);
  }
  return used;
}

void KeyEditions::note_use(std::uint64_t edition, Instant now) {
  if (const auto found = editions_.find(edition); found != editions_.end())
    found->second.in_use_until = now + kUseSpan;
}

std::vector<KeyUse> KeyEditions::in_use(Instant now) const {
  std::vector<KeyUse> uses;
  for (const auto& [number, edition] : editions_) {
    if (edition.is_present || now < edition.in_use_until) uses.push_back(edition.use);
  }
  return uses;
}

bool KeyEditions::has_other_secret() const {
  return !objection_.empty() && !lacks_evidence() &&
         (is_in_doubt() || record_.entries(0).use().secret() != secret_);
}

}  // namespace seawall::ledger
