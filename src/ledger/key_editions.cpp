#include "ledger/key_editions.hpp"

#include <spdlog/spdlog.h>

#include "config/key_scope.hpp"
#include "ledger/roster.hpp"

namespace seawall::ledger {

/// Long enough for a report to tell of a single request.
constexpr Duration kUseSpan = 1s;

void KeyEditions::configure(const config::MeshConfig& mesh, const std::string& origin) {
  for (auto& [number, edition] : editions_) edition.is_present = false;
  for (const config::Service& service : mesh.services) {
    const config::KeySettings keys = config::key_settings(mesh, service.name);
    if (!keys.ledger) continue;
    Edition& edition = editions_[config::key_edition(mesh, service, origin)];
    edition = {.origin = origin_id(origin), .repeat_lost = keys.repeat_lost, .is_present = true};
    edition.use.set_secret(secret_);
    edition.use.set_service(service.name);
    edition.use.set_endpoint(service.endpoint.to_string());
    for (const config::KeyScope& scope : config::key_scopes(mesh, service))
      edition.use.add_scopes(to_string(scope));
  }
  review();
}

void KeyEditions::follow(const KeyRecord& record) {
  record_ = record;
  review();
}

void KeyEditions::review() {
  const std::string earlier = std::exchange(objection_, {});
  for (auto& [number, edition] : editions_) {
    const KeyRecord::Entry* conflict = find_conflict(record_, edition.use);
    edition.conflicts = conflict != nullptr;
    if (conflict != nullptr && edition.is_present)
      objection_ =
          "this gateway refuses keyed requests, as " + describe_conflict(conflict->use(), edition.use);
  }
  if (objection_ == earlier) return;
  objection_.empty() ? spdlog::info("this gateway takes keyed requests again")
                     : spdlog::error("{}", objection_);
}

const KeyEditions::Edition* KeyEditions::admit(const KeyedRequest& request, Instant now) {
  const auto is_present = [&](const auto& entry) {
    return entry.second.is_present && entry.second.use.service() == request.service;
  };
  const auto found =
      request.edition != 0 ? editions_.find(request.edition) : std::ranges::find_if(editions_, is_present);
  if (found == editions_.end() || found->second.conflicts) return nullptr;
  found->second.in_use_until = now + kUseSpan;
  return &found->second;
}

std::vector<KeyUse> KeyEditions::in_use(Instant now) const {
  std::vector<KeyUse> uses;
  for (const auto& [number, edition] : editions_) {
    if (edition.is_present || now < edition.in_use_until) uses.push_back(edition.use);
  }
  return uses;
}

bool KeyEditions::has_other_secret() const {
  return !objection_.empty() && record_.entries(0).use().secret() != secret_;
}

}  // namespace seawall::ledger
