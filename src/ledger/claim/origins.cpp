#include "ledger/claim/origins.hpp"

#include "ledger/membership/roster.hpp"
#include "mesh/run_id.hpp"

namespace seawall::ledger {
namespace {

const config::Origin* find_with_owner(const config::MeshConfig& mesh, OriginId id, const Attempt& attempt) {
  const auto is_owner = [&](const config::Gateway& one) {
    return mesh::is_run_of(one.id, {attempt.owner_run});
  };
  for (const config::Origin& origin : mesh.origins) {
    if (origin_id(origin.name) == id && std::ranges::any_of(origin.gateways, is_owner)) return &origin;
  }
  return nullptr;
}

}  // namespace

const config::Origin* find_origin_of(const config::MeshConfig& mesh, const Attempt& attempt) {
  return find_with_owner(mesh, attempt.sent_from(), attempt);
}

bool are_all_from(const config::MeshConfig& mesh, OriginId origin, const Attempts& attempts) {
  return std::ranges::all_of(attempts, [&](const Attempt& attempt) {
    return !attempt.holds_key() || find_with_owner(mesh, origin, attempt) != nullptr;
  });
}

const config::Origin* find_origin_for_repeat(const config::MeshConfig& mesh, const Attempts& attempts) {
  const std::optional<OriginId> origin = origin_for_repeat(attempts);
  return origin && are_all_from(mesh, *origin, attempts) ? find_origin_of(mesh, *leading_attempt(attempts))
                                                         : nullptr;
}

}  // namespace seawall::ledger
