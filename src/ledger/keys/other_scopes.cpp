#include "ledger/keys/other_scopes.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::ledger {
namespace {

/// What shows that a host may have passed between two services that both get it.
enum class Link : std::uint8_t { none, name, endpoint };

Link link_between(const config::Clients& one, const config::Clients& other) {
  if (!share_a_host(one, other) || !share_a_port(one, other)) return Link::none;
  if (share_an_endpoint(one, other)) return Link::endpoint;
  return one.is_default() && other.is_default() ? Link::none : Link::name;
}

std::vector<config::KeyScope> readable_scopes(const KeyUse& other, const KeyUse& use) {
  std::vector<config::KeyScope> scopes = scopes_in(other);
  if (std::ranges::none_of(scopes_in(use), &config::KeyScope::has_subject))
    std::erase_if(scopes, std::mem_fn(&config::KeyScope::has_subject));
  return scopes;
}

}  // namespace

bool OtherScopes::may_hold(const std::string& host) const {
  const auto gets_it = [&](const config::Clients& one) { return one.gets(host); };
  return gets_it(clients) && std::ranges::none_of(successors, gets_it);
}

bool OtherScopes::may_have_footprint(const std::string& host) const {
  return scopes.empty() && (is_near ? clients.gets(host) : may_hold(host));
}

bool OtherScopes::may_hold_any_of(const config::Clients& seeker) const {
  const auto is_shared = [&](const std::string& host) { return seeker.gets(host) && may_hold(host); };
  const auto names_one = [&](const config::Clients& one) {
    return std::ranges::any_of(one.hosts, is_shared) || std::ranges::any_of(one.others_hosts, is_shared);
  };
  const std::string unlisted;
  return is_shared(unlisted) || names_one(seeker) || names_one(clients) ||
         std::ranges::any_of(successors, names_one);
}

bool OtherScopes::refuses(const config::Clients& seeker) const {
  const auto is_refused = [&](const std::string& host) { return may_hold(host) && seeker.gets(host); };
  return scopes.empty() && !seeks_footprints &&
         (successors.empty() || std::ranges::any_of(clients.hosts, is_refused) ||
          std::ranges::any_of(seeker.hosts, is_refused));
}

std::vector<OtherScopes> find_other_scopes(const Uses& record, const Uses& present, const ParsedUse& seeker) {
  const KeyUse& use = seeker.use;
  const config::Clients& own = seeker.clients;
  Uses own_past;
  for (const ParsedUse* entry : record) {
    if (share_a_scope(entry->use, use) && !is_among(*entry, present)) own_past.push_back(entry);
  }
  const bool is_present = is_among(seeker, present);

  std::vector<OtherScopes> found;
  bool is_older = true;
  for (const ParsedUse* entry : record) {
    is_older &= entry->unused_s > 0 || entry->digest != seeker.digest;
    const bool has_same_keys =
        entry->use.key_fields().empty() || std::ranges::equal(entry->use.key_fields(), use.key_fields());
    if ((has_same_keys && share_a_scope(entry->use, use)) || !share_a_host(entry->clients, own)) continue;
    OtherScopes other{.use = entry->use, .clients = entry->clients};
    // Of two services that run side by side, the default claims a name's keys for the one that lists it.
    const bool is_present_default = other.clients.is_default() && is_among(*entry, present);
    const bool claims_for_both = is_present && is_present_default;
    Link link = claims_for_both ? Link::none : link_between(own, other.clients);
    for (const ParsedUse* past : own_past) {
      if (link != Link::endpoint) link = std::max(link, link_between(past->clients, other.clients));
    }
    const bool has_same_port = share_a_port(own, other.clients);
    other.is_beside = link == Link::none && has_same_port && is_present_default;
    other.is_mutual = claims_for_both && (own.is_default() || readable_scopes(use, other.use).empty());
    if (claims_for_both && link == Link::none && !has_same_port) continue;

    other.scopes = readable_scopes(other.use, use);
    // A refusal takes more evidence than a search does.
    const bool is_surely_moved =
        link == Link::endpoint ? !claims_for_both : link == Link::name && !other.clients.is_default();
    other.seeks_footprints = other.scopes.empty() && !is_surely_moved;
    if (!other.is_beside && link < (other.scopes.empty() ? Link::endpoint : Link::name)) {
      for (const ParsedUse* successor : present) {
        if (share_a_scope(successor->use, other.use) && share_a_port(successor->clients, other.clients))
          other.successors.push_back(successor->clients);
      }
    }
    other.is_near = has_same_port || link != Link::none;
    // Keys that are claimed in both scopes can clash. That must not follow from a new service on another
    // port, nor from an upgrade, which ends every use that lacks `neighbours`.
    other.always_claims = entry->unused_s == 0 && !claims_for_both && (has_same_port || is_older) &&
                          (link == Link::endpoint || other.use.neighbours() != 0);
    if (link != Link::endpoint && !share_a_scope(other.use, use))
      other.clash = claims_for_both || other.use.neighbours() == 0 ? Clash::same_host : Clash::other_service;
    found.push_back(std::move(other));
  }
  return found;
}

std::string describe_refusal(const OtherScopes& other, const KeyUse& use) {
  return fmt::format(
      "{0} has taken hosts from {1}, which stored keys by clients' certificates. Give {0} former_name = "
      "{2:?} "
      "and former_client_ca, or wait for a retention",
      use.service(), describe_hosts(other.use), other.use.service());
}

}  // namespace seawall::ledger
