#include "ledger/keys/scopes.hpp"

#include "ledger/claim/claimant.hpp"
#include "ledger/kept_request.hpp"

namespace seawall::ledger {
namespace {

/// One request's decisions in two scopes. A claim that is not passed on is released.
Decision combine(Decision present, Decision earlier) {
  // A request that followed a redirect from before the change holds the key itself in the present scope.
  // So does a mere repeat for a moment, and its gateway may die in that.
  const bool earlier_knows_more =
      present.claim || present.verdict == Verdict::mismatch ||
      (present.verdict == Verdict::off_chain && earlier.verdict != Verdict::mismatch) ||
      (earlier.verdict == Verdict::replay && present.verdict != Verdict::replay);
  if (earlier_knows_more && !earlier.claim) return earlier;
  if (present.claim) present.claim->join(std::move(*earlier.claim));
  return present;
}

/// One request's decisions, the present scope's first. A shared scope that lacks the key gives none.
struct Decisions {
  std::vector<std::optional<Decision>> by_scope;
  std::function<void(Decision)> on_all;
  size_t heard = 0;

  void add(size_t index, std::optional<Decision> decision) {
    by_scope[index] = std::move(decision);
    if (++heard < by_scope.size()) return;
    Decision all = std::move(*by_scope.front());
    for (std::optional<Decision>& earlier : std::span(by_scope).subspan(1)) {
      if (earlier) all = combine(std::move(all), std::move(*earlier));
    }
    on_all(std::move(all));
  }
};

void claim_if_used(Claimant& claimant, KeyedRequest request,
                   std::function<void(std::optional<Decision>)> on_decision) {
  const auto kept = std::make_shared<KeptRequest>(request);
  request.only_looks = true;
  claimant.claim(request, [&claimant, kept, on_decision = std::move(on_decision)](Decision found) {
    if (found.verdict == Verdict::mismatch) return on_decision(std::nullopt);
    if (found.verdict == Verdict::unavailable) return on_decision(std::move(found));
    claimant.claim(kept->get(), on_decision);
  });
}

}  // namespace

void claim_in_all_scopes(Claimant& claimant, const KeyedRequest& request,
                         std::function<void(Decision)> on_decision) {
  const KeyEditions::Edition* edition = claimant.editions().admit(request);
  const auto moved =
      edition != nullptr ? edition->moved_hosts.scopes_of(request).value() : std::vector<Scope>();
  if (request.former_service.empty() && request.shared_scopes.empty() && moved.empty())
    return claimant.claim(request, std::move(on_decision));
  std::vector<Scope> scopes{{request.service, request.account}};
  const auto add_scope = [&](const Scope& scope) {
    if (!scope.service.empty() && std::ranges::count(scopes, scope) == 0) scopes.push_back(scope);
  };
  add_scope({request.former_service, request.former_account});
  std::ranges::for_each(request.shared_scopes, add_scope);
  std::ranges::for_each(moved, add_scope);

  // All at once, so that they cost no round trip.
  const auto decisions = std::make_shared<Decisions>(std::vector<std::optional<Decision>>(scopes.size()),
                                                     std::move(on_decision));
  for (size_t i = 0; i < scopes.size(); ++i) {
    KeyedRequest scoped = request;
    scoped.service = scopes[i].service;
    scoped.account = scopes[i].account;
    const auto gather = std::bind_front(&Decisions::add, decisions, i);
    scopes[i].always_claims ? claimant.claim(scoped, gather) : claim_if_used(claimant, scoped, gather);
  }
}

}  // namespace seawall::ledger
