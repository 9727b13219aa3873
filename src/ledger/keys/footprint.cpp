#include "ledger/keys/footprint.hpp"

#include "ledger/claim/claimant.hpp"

namespace seawall::ledger {
namespace {

/// In place of a binding.
struct Trail {
  using Digest = std::array<std::uint8_t, 5>;

  Key claimed{};
  Digest host{};
  Digest name{};  ///< The certificate's first.
  Digest public_key{};
  std::array<std::uint8_t, 2> service{};
};

auto short_name(std::string_view service) {
  return std::bit_cast<decltype(Trail::service)>(static_cast<std::uint16_t>(stable_hash(service)));
}

Trail::Digest digest_of(const Keyring& keyring, std::string_view key, std::string_view part) {
  Trail::Digest digest;
  std::copy_n(keyring.key_of({.key = key, .account = part}).begin(), digest.size(), digest.begin());
  return digest;
}

Trail::Digest host_of(const Keyring& keyring, const KeyedRequest& request) {
  return digest_of(keyring, request.key, config::host_in(request.host));
}

Trail trail_of(const Keyring& keyring, const KeyedRequest& request, const Key& claimed = {}) {
  const KeyHolder& holder = request.holders.front();
  return {claimed, host_of(keyring, request), digest_of(keyring, request.key, holder.name),
          digest_of(keyring, request.key, holder.public_key.empty() ? holder.name : holder.public_key),
          short_name(request.service)};
}

/// Whether it is from a service that runs beside this one, and whose keys this one never seeks.
bool is_a_strangers(const Trail& trail, const KeyEditions& editions, const KeyEditions::Edition* own) {
  const auto has_left_it = [&](const KeyUse& use) {
    return std::ranges::any_of(scopes_in(use), [&](const config::KeyScope& scope) {
      return short_name(scope.service) == trail.service;
    });
  };
  return own != nullptr && !has_left_it(own->use) &&
         std::ranges::none_of(own->relations().others, has_left_it, &OtherScopes::use) &&
         std::ranges::any_of(editions.present_uses(), [&](const KeyUse& use) {
           return has_left_it(use) && !share_a_scope(use, own->use);
         });
}

/// What a request is told if the attempt behind a footprint was answered. Verdict::proceed passes it over.
using Weigh = std::function<Verdict(const Trail&)>;

// Under a name that the request still has, it has sought its own account's key already. Under any other, only
// an equal key pair shows whose request that was.
Weigh weigher(Whose whose, Claimant& claimant, const KeyedRequest& request) {
  const Keyring& keyring = claimant.keyring();
  if (whose == Whose::anyones) {
    return [host = host_of(keyring, request)](const Trail& other) {
      return other.host == host ? Verdict::answer_withheld : Verdict::proceed;
    };
  }
  std::set<Trail::Digest> names;
  for (const KeyHolder& holder : request.holders) names.insert(digest_of(keyring, request.key, holder.name));
  return [names, own = trail_of(keyring, request), &editions = claimant.editions(),
          edition = claimant.editions().admit(request)](const Trail& other) {
    if (other.host != own.host || names.contains(other.name) || is_a_strangers(other, editions, edition))
      return Verdict::proceed;
    if (other.public_key == own.public_key) return Verdict::answer_withheld;
    return edition != nullptr && edition->stable_certificate_names ? Verdict::proceed : Verdict::in_use;
  };
}

using Leads = std::map<Key, Verdict>;

/// The keys that those footprints lead to, but for the request's own.
Leads keys_behind(const Attempts& footprints, const std::vector<Key>& own, const Weigh& weigh) {
  Leads leads;
  for (const Attempt& footprint : footprints) {
    std::string_view binding = footprint.binding();
    const std::optional<Trail> trail = take<Trail>(binding);
    const Verdict verdict = trail && footprint.holds_key() ? weigh(*trail) : Verdict::proceed;
    if (verdict != Verdict::proceed) leads.emplace(trail->claimed, verdict);
  }
  for (const Key& key : own) leads.erase(key);
  return leads;
}

// An operator may have freed them.
void refuse_if_held(Claimant& claimant, Leads leads, OnFootprints on_verdict) {
  if (leads.empty()) return on_verdict(Verdict::proceed);
  const auto lead = leads.extract(leads.begin());
  claimant.look_up(lead.key(), [&claimant, if_answered = lead.mapped(), leads = std::move(leads),
                                on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.majority_heard) return on_verdict(Verdict::unavailable);
    const Attempt* leading = leading_attempt(finding.rivals);
    if (leading == nullptr) return refuse_if_held(claimant, leads, on_verdict);
    if (!leading->is_open()) return on_verdict(if_answered);
    on_verdict(claimant.running_at(finding.rivals) ? Verdict::running : Verdict::outcome_lost);
  });
}

}  // namespace

bool leads_to(const Attempt& footprint, const Key& key) {
  return footprint.holds_key() && footprint.binding().starts_with(as_text(key));
}

Attempt leave_footprint(Claimant& claimant, const KeyedRequest& request, std::vector<Key> keys,
                        OnFootprints on_verdict) {
  const Keyring& keyring = claimant.keyring();
  std::string binding;
  put(binding, trail_of(keyring, request, keys.front()));
  Attempt footprint = claimant.new_record(keyring.footprint_of(keyring.binding_of(request)));
  footprint.set_binding(binding);

  const Weigh weigh = weigher(Whose::former_names, claimant, request);
  const auto on_finding = [&claimant, keys = std::move(keys), weigh,
                           on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.is_stored || !finding.majority_heard) return on_verdict(Verdict::unavailable);
    refuse_if_held(claimant, keys_behind(finding.rivals, keys, weigh), on_verdict);
  };
  claimant.owner().settle({footprint}, footprint.state);
  claimant.owner().read_back(footprint, on_finding, Clock::now(), true);
  claimant.flush_soon();
  return footprint;
}

void seek_footprint(Claimant& claimant, Whose whose, const KeyedRequest& request, std::vector<Key> keys,
                    OnFootprints on_verdict) {
  const auto on_finding = [&claimant, keys = std::move(keys), weigh = weigher(whose, claimant, request),
                           on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.majority_heard) return on_verdict(Verdict::unavailable);
    refuse_if_held(claimant, keys_behind(finding.rivals, keys, weigh), on_verdict);
  };
  claimant.look_up(claimant.keyring().footprint_of(claimant.keyring().binding_of(request)), on_finding);
}

}  // namespace seawall::ledger
