#include "ledger/keys/footprint.hpp"

#include <absl/strings/ascii.h>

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
         std::ranges::none_of(own->others, has_left_it, &OtherScopes::use) &&
         std::ranges::any_of(editions.present_uses(), [&](const KeyUse& use) {
           return has_left_it(use) && !share_a_scope(use, own->use);
         });
}

using IsMeant = std::function<bool(const Trail&)>;

// Under a name that the request still has, it has sought its own account's key already.
IsMeant meant_by(Whose whose, Claimant& claimant, const KeyedRequest& request) {
  const Keyring& keyring = claimant.keyring();
  if (whose == Whose::anyones)
    return [host = host_of(keyring, request)](const Trail& other) { return other.host == host; };
  std::set<Trail::Digest> names;
  for (const KeyHolder& holder : request.holders) names.insert(digest_of(keyring, request.key, holder.name));
  return [names, own = trail_of(keyring, request), is_unique = looks_random(request.key),
          &editions = claimant.editions(), edition = claimant.editions().admit(request)](const Trail& other) {
    return other.host == own.host && !names.contains(other.name) &&
           (is_unique || other.public_key == own.public_key) && !is_a_strangers(other, editions, edition);
  };
}

/// The keys that those footprints lead to, but for the request's own.
std::set<Key> keys_behind(const Attempts& footprints, const std::vector<Key>& own, const IsMeant& is_meant) {
  std::set<Key> keys;
  for (const Attempt& footprint : footprints) {
    std::string_view binding = footprint.binding();
    const std::optional<Trail> trail = take<Trail>(binding);
    if (trail && footprint.holds_key() && is_meant(*trail)) keys.insert(trail->claimed);
  }
  for (const Key& key : own) keys.erase(key);
  return keys;
}

// An operator may have freed them.
void refuse_if_held(Claimant& claimant, std::set<Key> keys, OnFootprints on_verdict) {
  if (keys.empty()) return on_verdict(Verdict::proceed);
  const Key key = keys.extract(keys.begin()).value();
  claimant.look_up(
      key, [&claimant, keys = std::move(keys), on_verdict = std::move(on_verdict)](const Finding& finding) {
        if (!finding.majority_heard) return on_verdict(Verdict::unavailable);
        const Attempt* leading = leading_attempt(finding.rivals);
        if (leading == nullptr) return refuse_if_held(claimant, keys, on_verdict);
        if (!leading->is_open()) return on_verdict(Verdict::answer_withheld);
        on_verdict(claimant.running_at(finding.rivals) ? Verdict::running : Verdict::outcome_lost);
      });
}

bool fits_form(char c, char form) {
  // Versions 3 and 5 are digests of a name.
  const std::string_view allowed = form == 'V'   ? "1467"
                                   : form == 'N' ? "89ab"
                                   : form == 'x' ? "0123456789abcdef"
                                                 : "-";
  return allowed.find(absl::ascii_tolower(c)) != std::string_view::npos;
}

// A counter that is padded to look like a UUID is not.
bool is_varied(std::string_view text) {
  return std::set(text.begin(), text.end()).size() >= 8;
}

}  // namespace

bool looks_random(std::string_view key) {
  const auto is_digit_at = [&](size_t at) { return at < key.size() && absl::ascii_isxdigit(key[at]); };
  for (const std::string_view form :
       {"xxxxxxxx-xxxx-Vxxx-Nxxx-xxxxxxxxxxxx", "xxxxxxxxxxxxVxxxNxxxxxxxxxxxxxxx"}) {
    for (size_t at = 0; at + form.size() <= key.size(); ++at) {
      // Without its dashes, it could be any part of a longer number or digest.
      const bool stands_out = form.find('-') != std::string_view::npos ||
                              ((at == 0 || !is_digit_at(at - 1)) && !is_digit_at(at + form.size()));
      if (stands_out && std::ranges::equal(key.substr(at, form.size()), form, fits_form) &&
          is_varied(key.substr(at, form.size())))
        return true;
    }
  }
  return false;
}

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

  const IsMeant is_renamed = meant_by(Whose::former_names, claimant, request);
  const auto on_finding = [&claimant, keys = std::move(keys), is_renamed,
                           on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.is_stored || !finding.majority_heard) return on_verdict(Verdict::unavailable);
    refuse_if_held(claimant, keys_behind(finding.rivals, keys, is_renamed), on_verdict);
  };
  claimant.owner().settle({footprint}, footprint.state);
  claimant.owner().read_back(footprint, on_finding, Clock::now(), true);
  claimant.flush_soon();
  return footprint;
}

void seek_footprint(Claimant& claimant, Whose whose, const KeyedRequest& request, std::vector<Key> keys,
                    OnFootprints on_verdict) {
  const auto on_finding = [&claimant, keys = std::move(keys), is_meant = meant_by(whose, claimant, request),
                           on_verdict = std::move(on_verdict)](const Finding& finding) {
    if (!finding.majority_heard) return on_verdict(Verdict::unavailable);
    refuse_if_held(claimant, keys_behind(finding.rivals, keys, is_meant), on_verdict);
  };
  claimant.look_up(claimant.keyring().footprint_of(claimant.keyring().binding_of(request)), on_finding);
}

}  // namespace seawall::ledger
