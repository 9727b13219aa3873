#include "ledger/resolve/named_views.hpp"

#include "ledger/claim/origins.hpp"

namespace seawall::ledger {
namespace {

const NamedKey::Place& place_of(const NamedKey& named, const KeyView& view) {
  return *std::ranges::find(named.places, view.named_key(), &NamedKey::Place::key);
}

/// Whether it holds a request that the present scope does not.
bool stands_alone(const NamedKey& named, const Views& views, const KeyView& view) {
  return !view.request().empty() &&
         (views.front().named_key() != named.places.front().key || views.front().request() != view.request());
}

bool may_be_for_another_host(const NamedKey& named, const Views& views, const KeyView& view) {
  return place_of(named, view).is_anothers && stands_alone(named, views, view) &&
         std::ranges::none_of(named.host_bindings, [&](const std::string& binding) {
           return Keyring::same_host(binding, leading_attempt(view.attempts())->binding());
         });
}

}  // namespace

Views without_strangers(const NamedKey& named, const Views& views) {
  Views own;
  for (const KeyView& view : views) {
    if (!may_be_for_another_host(named, views, view)) own.push_back(view);
  }
  return own.empty() ? views : own;
}

std::string why_may_be_anothers(const NamedKey& named, const Views& views) {
  for (const KeyView& view : views) {
    if (may_be_for_another_host(named, views, view))
      return fmt::format(
          "this key is stored under {}, so it may be another host's. Add --host with the request's Host",
          place_of(named, view).service);
    if (place_of(named, view).is_shared && stands_alone(named, views, view))
      return "this key was stored before the service had its present accounts, so it may be another's. Look "
             "for it in every account's records, and add --former-account with the account that it had then, "
             "or '' for none";
  }
  return {};
}

http::Response with_context(const http::Response& state, const NamedKey& named, const Views& views,
                            const Claimant& claimant) {
  if (state.status != 200 || views.empty()) return state;
  http::Json fields = http::Json::parse(state.body);
  if (const std::string caution = why_may_be_anothers(named, views); !caution.empty())
    fields["caution"] = caution;
  const config::Origin* origin = find_origin_for_repeat(claimant.config(), views.front().attempts());
  if (fields["state"] == "lost" && place_of(named, views.front()).repeats_lost && origin != nullptr)
    fields["repeated_at"] = origin->name;
  return http::Response::json(fields);
}

}  // namespace seawall::ledger
