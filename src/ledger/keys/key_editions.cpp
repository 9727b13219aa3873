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

const OtherScopes* find_refusal(const std::vector<OtherScopes>& others, const ParsedUse& use) {
  const auto found =
      std::ranges::find_if(others, [&](const OtherScopes& other) { return other.refuses(use.clients); });
  return found == others.end() ? nullptr : &*found;
}

}  // namespace

const KeyEditions::Relations& KeyEditions::Edition::relations() const {
  if (!known_relations) known_relations = editions->relate(*this);
  return *known_relations;
}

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
  std::vector<ParsedUse> parsed;
  for (const config::Service& service : mesh.services) {
    if (config::uses_ledger(mesh, service)) parsed.emplace_back(use_of(mesh, service));
  }
  const Uses uses = pointers_to(parsed);
  const Uses record = whole_record();
  const Uses present = present_editions();
  for (const ParsedUse& next : parsed) {
    const KeyUse& use = next.use;
    if (const ParsedUse* conflict = find_conflict(record, next))
      throw Error("this gateway would refuse keyed requests, as {}", describe_conflict(conflict->use, use));
    // A name that falls to the default service has mostly been given up.
    if (use.hosts().empty() || is_among(next, present)) continue;
    const std::vector<OtherScopes> others = find_other_scopes(record, uses, next);
    if (const OtherScopes* refusal = find_refusal(others, next))
      throw Error("this gateway would refuse keyed requests, as {}", describe_refusal(*refusal, use));
  }
}

void KeyEditions::configure(const config::MeshConfig& mesh, const std::string& origin) {
  for (auto& [number, edition] : editions_) edition.is_present = false;
  for (const config::Service& service : mesh.services) {
    if (!config::uses_ledger(mesh, service)) continue;
    Edition& edition = editions_[config::key_edition(mesh, service, origin)];
    const config::KeySettings settings = config::key_settings(mesh, service.name);
    edition = {ParsedUse(use_of(mesh, service)), this, config::key_scopes(mesh, service)};
    edition.own_names = {service.name};
    edition.origin = origin_id(origin);
    edition.repeat_lost = settings.repeat_lost;
    edition.stable_certificate_names = settings.stable_certificate_names;
    edition.is_present = true;
    const std::string& former_name = edition.scopes.back().service;
    if (std::ranges::count(mesh.services, former_name, &config::Service::name) == 0)
      edition.own_names.insert(former_name);
  }
  review();
}

void KeyEditions::follow(const KeyRecord& record) {
  if (record.SerializeAsString() == record_.SerializeAsString()) return;
  record_ = record;
  std::map<std::uint64_t, ParsedUse> known;
  for (ParsedUse& entry : std::exchange(entries_, {})) known.try_emplace(entry.digest, std::move(entry));
  entries_.reserve(record.entries_size());  // for the pointers
  Uses added;
  for (const KeyRecord::Entry& entry : record.entries()) {
    if (auto old = known.extract(digest_of(entry.use()))) {
      entries_.emplace_back(std::move(old.mapped())).unused_s = entry.unused_s();
    } else {
      added.push_back(&entries_.emplace_back(entry.use(), entry.unused_s()));
    }
  }
  review(added);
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

Uses KeyEditions::present_editions() const {
  Uses uses;
  for (const auto& [number, edition] : editions_) {
    if (edition.is_present) uses.push_back(&edition);
  }
  return uses;
}

Uses KeyEditions::whole_record() const {
  Uses record = pointers_to(entries_);
  for (const bool is_present : {false, true}) {
    for (const auto& [number, edition] : editions_) {
      if (edition.awaits_record && edition.is_present == is_present) record.push_back(&edition);
    }
  }
  return record;
}

// It runs at each change of the record, on loops that must not pause, and old editions only grow in number.
// So it compares no pair of uses twice.
void KeyEditions::review(const Uses& added) {
  ++version_;
  objection_.clear();
  const Uses entries = pointers_to(entries_);
  std::set<std::uint64_t> in_use;
  for (const ParsedUse& entry : entries_) {
    if (entry.unused_s == 0) in_use.insert(entry.digest);
  }
  for (auto& [number, edition] : editions_) {
    const ParsedUse* conflict = find_conflict(edition.fits_record ? added : entries, edition);
    edition.fits_record = conflict == nullptr;
    edition.conflicts = conflict != nullptr || is_in_doubt();
    const bool is_recorded = in_use.contains(edition.digest);
    edition.awaits_record =
        (edition.awaits_record || edition.is_present) && !edition.conflicts && !is_recorded;
    edition.mark = {edition.digest, !edition.is_present || !is_recorded};
    edition.known_relations.reset();
    if (edition.conflicts && edition.is_present && (conflict != nullptr || evidence_ == Evidence::against)) {
      objection_ = "this gateway refuses keyed requests, as " +
                   describe_conflict(conflict != nullptr ? conflict->use : KeyUse(), edition.use);
    }
  }
  if (lacks_evidence()) objection_ = kNoEvidence;
}

KeyEditions::Relations KeyEditions::relate(const Edition& edition) const {
  Relations relations{find_other_scopes(whole_record(), present_editions(), edition)};
  for (const ParsedUse& entry : entries_) {
    if (!edition.awaits_record || entry.unused_s > 0) continue;
    relations.recorded.push_back(&entry);
    if (share_a_scope(entry.use, edition.use) && share_a_port(entry.clients, edition.clients))
      relations.own_recorded.push_back(&entry);
  }
  return relations;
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
    if (!edition.is_present) continue;
    if (const OtherScopes* refusal = find_refusal(edition.relations().others, edition))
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
