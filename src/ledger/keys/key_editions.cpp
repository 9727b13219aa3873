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

namespace {

const OtherScopes* find_refusal(const std::vector<OtherScopes>& others, const KeyUse& use) {
  const auto found =
      std::ranges::find_if(others, [&](const OtherScopes& other) { return other.refuses(use); });
  return found == others.end() ? nullptr : &*found;
}

}  // namespace

OriginId KeyEditions::Edition::origin_under(std::string_view service) const {
  return own_names.contains(service) ? origin : guest_at(origin);
}

OriginId KeyEditions::Edition::guest_at(OriginId sender) const {
  return origin_id(fmt::format("{} {}", sender.value, use.service()));
}

KeyUse KeyEditions::use_of(const config::MeshConfig& mesh, const config::Service& service) const {
  KeyUse use;
  use.set_secret(secret_);
  use.set_neighbours(config::digest_of_neighbours(mesh, service));
  for (const std::string& name : config::key_fields_of(config::key_settings(mesh, service.name)))
    use.add_key_fields(name);
  set_clients(use, config::clients_of(mesh, service));
  for (const config::KeyScope& scope : config::key_scopes(mesh, service)) use.add_scopes(to_string(scope));
  return use;
}

void KeyEditions::check(const config::MeshConfig& mesh) const {
  if (!objection_.empty()) return;
  std::vector<KeyUse> uses;
  for (const config::Service& service : mesh.services) {
    if (config::uses_ledger(mesh, service)) uses.push_back(use_of(mesh, service));
  }
  const KeyRecord record = whole_record();
  const std::vector<KeyUse> present = present_uses();
  for (const KeyUse& use : uses) {
    if (const KeyRecord::Entry* conflict = find_conflict(record, use))
      throw Error("this gateway would refuse keyed requests, as {}", describe_conflict(conflict->use(), use));
    // A name that falls to the default service has mostly been given up.
    if (use.hosts().empty() || is_among(use, present)) continue;
    const std::vector<OtherScopes> others = find_other_scopes(record, uses, use);
    if (const OtherScopes* refusal = find_refusal(others, use))
      throw Error("this gateway would refuse keyed requests, as {}", describe_refusal(*refusal, use));
  }
}

void KeyEditions::configure(const config::MeshConfig& mesh, const std::string& origin) {
  for (auto& [number, edition] : editions_) edition.is_present = false;
  for (const config::Service& service : mesh.services) {
    if (!config::uses_ledger(mesh, service)) continue;
    Edition& edition = editions_[config::key_edition(mesh, service, origin)];
    edition = {.use = use_of(mesh, service),
               .scopes = config::key_scopes(mesh, service),
               .own_names = {service.name},
               .origin = origin_id(origin),
               .repeat_lost = config::key_settings(mesh, service.name).repeat_lost,
               .stable_certificate_names = config::key_settings(mesh, service.name).stable_certificate_names,
               .is_present = true};
    const std::string& former_name = edition.scopes.back().service;
    if (std::ranges::count(mesh.services, former_name, &config::Service::name) == 0)
      edition.own_names.insert(former_name);
  }
  review();
}

void KeyEditions::follow(const KeyRecord& record) {
  if (record.SerializeAsString() == record_.SerializeAsString()) return;
  record_ = record;
  review();
}

void KeyEditions::weigh(Evidence evidence) {
  if (evidence_ != Evidence::enough && std::exchange(evidence_, evidence) != evidence) review();
}

std::vector<KeyUse> KeyEditions::present_uses() const {
  std::vector<KeyUse> uses;
  for (const auto& [number, edition] : editions_) {
    if (edition.is_present) uses.push_back(edition.use);
  }
  return uses;
}

KeyRecord KeyEditions::whole_record() const {
  KeyRecord record = record_;
  for (const bool is_present : {false, true}) {
    for (const auto& [number, edition] : editions_) {
      if (edition.awaits_record && edition.is_present == is_present)
        *record.add_entries()->mutable_use() = edition.use;
    }
  }
  return record;
}

void KeyEditions::review() {
  ++version_;
  objection_.clear();
  for (auto& [number, edition] : editions_) {
    const KeyRecord::Entry* conflict = find_conflict(record_, edition.use);
    edition.conflicts = conflict != nullptr || is_in_doubt();
    const bool is_recorded = std::ranges::any_of(record_.entries(), [&](const KeyRecord::Entry& entry) {
      return entry.unused_s() == 0 && is_same(entry.use(), edition.use);
    });
    edition.awaits_record =
        (edition.awaits_record || edition.is_present) && !edition.conflicts && !is_recorded;
    edition.mark = {digest_of(edition.use), !edition.is_present || !is_recorded};
    edition.recorded_clients.clear();
    edition.own_recorded_clients.clear();
    for (const KeyRecord::Entry& entry : record_.entries()) {
      if (!edition.awaits_record || entry.unused_s() > 0) continue;
      const config::Clients& clients = edition.recorded_clients.emplace_back(clients_in(entry.use()));
      if (share_a_scope(entry.use(), edition.use) && share_a_port(clients, clients_in(edition.use)))
        edition.own_recorded_clients.push_back(clients);
    }
    if (edition.conflicts && edition.is_present && (conflict != nullptr || evidence_ == Evidence::against)) {
      objection_ = "this gateway refuses keyed requests, as " +
                   describe_conflict(conflict != nullptr ? conflict->use() : KeyUse(), edition.use);
    }
  }
  if (lacks_evidence()) objection_ = kNoEvidence;
  const KeyRecord record = whole_record();
  const std::vector<KeyUse> present = present_uses();
  for (auto& [number, edition] : editions_) edition.others = find_other_scopes(record, present, edition.use);
}

const KeyEditions::Edition* KeyEditions::find_present(std::string_view service) const {
  for (const auto& [number, edition] : editions_) {
    if (edition.is_present && edition.use.service() == service) return &edition;
  }
  return nullptr;
}

bool KeyEditions::is_behind(const Edition& edition) const {
  const std::vector<KeyUse> present = present_uses();
  return std::ranges::any_of(record_.entries(), [&](const KeyRecord::Entry& entry) {
    return entry.unused_s() == 0 && share_a_scope(entry.use(), edition.use) &&
           std::ranges::none_of(present, [&](const KeyUse& own) {
             return std::ranges::count(own.scopes(), entry.use().scopes(0)) > 0;
           });
  });
}

std::string KeyEditions::refused_hosts() const {
  for (const auto& [number, edition] : editions_) {
    if (const OtherScopes* refusal = edition.is_present ? find_refusal(edition.others, edition.use) : nullptr)
      return "this gateway refuses some keyed requests, as " + describe_refusal(*refusal, edition.use);
  }
  return {};
}

const KeyEditions::Edition* KeyEditions::admit(const KeyedRequest& request) {
  const auto is_present = [&](const auto& entry) {
    return entry.second.is_present && entry.second.use.service() == request.service;
  };
  const auto found =
      request.edition != 0 ? editions_.find(request.edition) : std::ranges::find_if(editions_, is_present);
  if (found == editions_.end() || found->second.conflicts) return nullptr;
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
    if (edition.is_present || edition.awaits_record || now < edition.in_use_until)
      uses.push_back(edition.use);
  }
  return uses;
}

bool KeyEditions::has_other_secret() const {
  return !objection_.empty() && !lacks_evidence() &&
         (is_in_doubt() || record_.entries(0).use().secret() != secret_);
}

}  // namespace seawall::ledger
