#include "ledger/keys/scopes.hpp"

#include <ranges>

#include "ledger/claim/claimant.hpp"
#include "ledger/kept_request.hpp"
#include "ledger/keys/footprint.hpp"
#include "ledger/keys/key_account.hpp"
#include "ledger/keys/use_marks.hpp"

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
  present.follows_redirect |= earlier.follows_redirect;
  return present;
}

std::string account_in(const config::KeyScope& rule, const std::string& holder, std::string_view fields) {
  AccountFields found;
  for (const auto part : std::views::split(rule.account_fields.empty() ? "" : fields, '\n')) {
    const std::string_view line(part.begin(), part.end());
    const std::string_view name = line.substr(0, line.find(':'));
    if (std::ranges::count(rule.account_fields, name) > 0)
      found.emplace_back(name, line.substr(name.size() + 1));
  }
  return account_text(rule.has_subject ? holder : "", found, rule.account_fields.size());
}

/// Empty if the request has none of that use's key headers.
std::string_view key_in(const KeyUse& use, std::string_view fields) {
  for (const std::string& name : use.key_fields()) {
    for (const auto part : std::views::split(fields, '\n')) {
      const std::string_view line(part.begin(), part.end());
      if (line.substr(0, line.find(':')) == name) return without_quotes(line.substr(name.size() + 1));
    }
  }
  return {};
}

void add_scope(std::vector<Scope>& scopes, Scope scope) {
  const auto equal = std::ranges::find(scopes, scope);
  if (equal == scopes.end()) return scopes.push_back(std::move(scope));
  equal->always_claims |= scope.always_claims;
  equal->is_read_last |= scope.is_read_last;
  equal->clash = std::max(equal->clash, scope.clash);
}

/// Whether what holds the key in that scope is no earlier attempt that only this scope knows.
bool may_pass(const Scope& scope, const Decision& decision) {
  if (!scope.is_anothers || !decision.rivals || decision.claim || decision.verdict == Verdict::unavailable)
    return false;
  const Rivals& rivals = *decision.rivals;
  if (rivals.are_twins && decision.verdict != Verdict::running && scope.clash != Clash::any &&
      scope.other_key.empty())
    return true;
  return !scope.always_claims &&
         (scope.clash == Clash::same_host ? rivals.have_other_host : rivals.are_unrelated);
}

/// The request's key under another use, if another header gives it there. Otherwise empty.
std::string_view other_key_in(const KeyUse& other, const KeyUse& own, const KeyedRequest& request) {
  const std::string_view key = key_in(other, request.fields);
  // The trace of a redirect has a key that is in no header.
  return key != request.key && key_in(own, request.fields) == request.key ? key.substr(0, kMaxKeyBytes) : "";
}

/// Those under which the request may have left a footprint.
std::set<std::string_view> footprint_keys(const KeyEditions::Edition& edition, const KeyedRequest& request) {
  std::set<std::string_view> keys;
  for (const OtherScopes& other : edition.relations().others) {
    if (!other.may_have_footprint(config::host_in(request.host))) continue;
    const std::string_view other_key = other_key_in(other.use, edition.use, request);
    keys.insert(other_key.empty() ? request.key : other_key);
  }
  return keys;
}

/// One request's claims in all its scopes.
class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(Claimant& claimant, const KeyEditions::Edition& edition, const KeyedRequest& request,
         std::function<void(Decision)> on_decision)
      : claimant_(claimant), edition_(edition), request_(request), on_decision_(std::move(on_decision)) {}

  /// All at once, so that further scopes cost no round trip.
  void try_new_scopes() {
    version_ = claimant_.editions().version();
    auto scopes = scopes_of(edition_, request_.get(), request_.get().host);
    if (!scopes) return claimant_.refuse(std::move(on_decision_));
    for (Scope& scope : *scopes) {
      reads_last_ |= scope.is_read_last;
      const auto tried = std::ranges::find(tries_, scope, &Try::scope);
      const size_t index = tried - tries_.begin();
      if (scope.is_read_last && !scope.always_claims && stage_ != Stage::reading) continue;
      if (tried == tries_.end()) {
        tries_.push_back({std::move(scope)});
      } else if (tried->scope.always_claims || tried->decision || !scope.always_claims) {
        continue;
      } else {
        tried->scope.always_claims = true;
      }
      ++awaited_;
      tries_[index].scope.always_claims ? claim(index) : claim_if_used(index);
    }
    if (awaited_ == 0) go_on();
  }

 private:
  enum class Stage : std::uint8_t { claiming, leaving_footprint, reading };

  struct Try {
    Scope scope;
    std::optional<Decision> decision;  ///< None from a scope that is only read, and lacks the request.
  };

  [[nodiscard]] KeyedRequest request_in(size_t index) const {
    KeyedRequest request = request_.get();
    request.service = tries_[index].scope.rule.service;
    request.extends_chain = index == 0 && extends_chain_;
    request.account = tries_[index].scope.account;
    if (!tries_[index].scope.other_key.empty()) request.key = tries_[index].scope.other_key;
    return request;
  }

  [[nodiscard]] std::vector<Key> claimed_keys() const {
    std::vector<Key> keys;
    for (const Try& one : tries_) {
      if (one.decision && one.decision->claim) keys.push_back(one.decision->claim->key());
    }
    return keys;
  }

  void claim(size_t index) {
    claimant_.claim(request_in(index), [self = shared_from_this(), index](Decision decision) {
      if (may_pass(self->tries_[index].scope, decision)) return self->hear(index, {});
      self->hear(index, std::move(decision));
    });
  }

  void claim_if_used(size_t index) {
    KeyedRequest request = request_in(index);
    request.only_looks = true;
    claimant_.claim(request, [self = shared_from_this(), index](Decision found) {
      if (found.verdict == Verdict::mismatch) return self->hear(index, {});
      if (found.verdict == Verdict::unavailable) return self->hear(index, std::move(found));
      self->claim(index);
    });
  }

  void hear(size_t index, std::optional<Decision> decision) {
    tries_[index].decision = std::move(decision);
    if (--awaited_ == 0) go_on();
  }

  void go_on() {
    std::optional<Claim>& own = tries_.front().decision->claim;
    // A gateway with an old roster hears the record only on the way to its votes.
    if (own && version_ != claimant_.editions().version()) return try_new_scopes();
    if (std::ranges::any_of(tries_, [](const Try& one) { return one.decision && !one.decision->claim; }))
      return weigh_refusal();
    if (stage_ == Stage::claiming && !request_.get().holders.empty()) {
      stage_ = Stage::leaving_footprint;
      return own->keep(leave_footprint(claimant_, request_.get(), claimed_keys(), hear_of_footprints()));
    }
    if (std::exchange(stage_, Stage::reading) != Stage::reading && reads_last_) return try_new_scopes();
    seek_footprints();
  }

  void seek_footprints() {
    for (const std::string_view key : footprint_keys(edition_, request_.get())) {
      if (!sought_footprints_.insert(key).second) continue;
      KeyedRequest request = request_.get();
      request.key = key;
      return seek_footprint(claimant_, Whose::anyones, request, claimed_keys(), hear_of_footprints());
    }
    conclude();
  }

  void weigh_refusal() {
    const Verdict verdict = tries_.front().decision->verdict;
    // The present scope lacks the steps that gateways with the former settings have stored.
    const auto has_followed = [](const Try& one) {
      return !one.scope.is_anothers && one.decision && one.decision->claim && one.decision->follows_redirect;
    };
    if (verdict == Verdict::off_chain && std::ranges::any_of(tries_, has_followed) &&
        !std::exchange(extends_chain_, true)) {
      ++awaited_;
      return claim(0);
    }
    // What holds the key here may have followed this request's redirect in a scope that has yet to be read.
    const bool may_be_known =
        verdict != Verdict::proceed && verdict != Verdict::replay && verdict != Verdict::unavailable;
    if (may_be_known && reads_last_ && std::exchange(stage_, Stage::reading) != Stage::reading)
      return try_new_scopes();
    // A mismatch advises a new key, so it must not go to a client that has paid.
    const auto mismatches = [](const Try& one) {
      return one.decision && one.decision->verdict == Verdict::mismatch;
    };
    if (std::ranges::none_of(tries_, mismatches)) return conclude();
    if (request_.get().holders.empty() || std::exchange(has_sought_former_names_, true))
      return seek_footprints();
    seek_footprint(claimant_, Whose::former_names, request_.get(), claimed_keys(), hear_of_footprints());
  }

  OnFootprints hear_of_footprints() {
    return [self = shared_from_this()](Verdict verdict) {
      if (verdict != Verdict::proceed) self->tries_.push_back({.decision = Decision{verdict}});
      self->go_on();
    };
  }

  /// A client that starts again finds a redirect from before an edit only while the record has its use.
  void keep_uses_of_redirects() {
    Decision& own = *tries_.front().decision;
    if (!own.claim || (own.follows_redirect && !extends_chain_)) return;
    for (const Try& one : tries_ | std::views::drop(1)) {
      if (!one.decision || !one.decision->claim || !one.decision->follows_redirect) continue;
      // Another service may go on sending its own clients here, and its use would never end.
      if (one.scope.is_anothers && one.decision->rivals.value_or(Rivals()).have_other_host) continue;
      const std::vector<KeyUse> present = claimant_.editions().present_uses();
      for (const KeyRecord::Entry& entry : claimant_.editions().record().entries()) {
        const KeyUse& use = entry.use();
        if (!is_among(use, present) && std::ranges::count(use.scopes(), to_string(one.scope.rule)) > 0)
          own.claim->keep_use(digest_of(use));
      }
    }
  }

  void conclude() {
    keep_uses_of_redirects();
    Decision all = *std::exchange(tries_.front().decision, {});
    for (Try& earlier : tries_) {
      if (earlier.decision) all = combine(std::move(all), *std::exchange(earlier.decision, {}));
    }
    on_decision_(std::move(all));
  }

  Claimant& claimant_;
  const KeyEditions::Edition& edition_;
  KeptRequest request_;
  std::function<void(Decision)> on_decision_;
  std::vector<Try> tries_;
  size_t awaited_ = 0;
  std::uint64_t version_ = 0;
  Stage stage_ = Stage::claiming;
  bool reads_last_ = false;
  bool extends_chain_ = false;
  bool has_sought_former_names_ = false;
  std::set<std::string_view> sought_footprints_;
};

}  // namespace

std::optional<std::vector<Scope>> scopes_of(const KeyEditions::Edition& edition, const KeyedRequest& request,
                                            std::optional<std::string_view> host) {
  static const std::vector<KeyHolder> no_certificate(1);
  std::vector<Scope> scopes;
  scopes.push_back({edition.scopes.front(), std::string(request.account)});
  const std::span holders(request.holders.empty() ? no_certificate : request.holders);
  const auto add = [&](const config::KeyScope& rule, size_t first_holder, bool always_claims,
                       const OtherScopes* other = nullptr, std::string_view other_key = {}) {
    const bool is_anothers = other != nullptr;
    for (const KeyHolder& holder : holders.subspan(first_holder))
      add_scope(scopes, {rule, account_in(rule, holder.name, request.fields),
                         always_claims && holder.always_claims, is_anothers, std::string(other_key),
                         is_anothers ? other->clash : Clash::any, is_anothers && other->is_mutual});
  };
  add(edition.scopes.front(), 1, true);
  if (edition.scopes.size() > 1) add(edition.scopes.back(), 0, true);
  const auto& [others, recorded, own_recorded] = edition.relations();
  if (others.empty() && recorded.empty()) return scopes;

  const std::string name = config::host_in(host.value_or(""));
  const auto gets_host = [&](const ParsedUse* use) { return use->clients.gets(name); };
  if (host && !recorded.empty() && std::ranges::none_of(recorded, gets_host)) return std::nullopt;
  // Until it is recorded, a gateway that has not reloaded finds only what is claimed in the scopes that it
  // knows.
  const bool is_unknown = host && !recorded.empty() && std::ranges::none_of(own_recorded, gets_host);
  for (const OtherScopes& other : others) {
    if (is_unknown && other.is_near && other.may_have_footprint(name)) return std::nullopt;
    if (other.seeks_footprints || (other.is_beside && !host)) continue;
    if (!(host ? other.may_hold(name) : other.may_hold_any_of(edition.clients))) continue;
    if (host && other.scopes.empty()) return std::nullopt;
    for (const config::KeyScope& rule : other.scopes)
      add(rule, 0, other.always_claims || (is_unknown && other.is_near), &other,
          other_key_in(other.use, edition.use, request));
  }
  return scopes;
}

void claim_in_all_scopes(Claimant& claimant, const KeyedRequest& request,
                         std::function<void(Decision)> on_decision) {
  const KeyEditions::Edition* edition = claimant.editions().admit(request);
  if (edition == nullptr) return claimant.claim(request, std::move(on_decision));
  std::make_shared<Search>(claimant, *edition, request, std::move(on_decision))->try_new_scopes();
}

}  // namespace seawall::ledger
