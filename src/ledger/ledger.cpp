#include "ledger/ledger.hpp"

#include "ledger/kept_request.hpp"
#include "ledger/key_api.hpp"
#include "ledger/lost_api.hpp"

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

}  // namespace

class Claim::Holder {
 public:
  Holder(std::weak_ptr<GatewayEnd> gateway, Ticket ticket)
      : gateway_(std::move(gateway)), ticket_(std::move(ticket)) {}
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() { settle(sent ? State::lost : State::released); }

  /// Only the first call has any effect.
  void settle(State state, std::string_view answer = {}) {
    if (const auto gateway = std::exchange(gateway_, {}).lock()) gateway->settle(ticket_, state, answer);
    if (twin) twin->settle(state, answer);
  }

  void mark_sent() {
    sent = true;
    if (const auto gateway = gateway_.lock()) gateway->mark_sent(ticket_);
    if (twin) twin->mark_sent();
  }

  [[nodiscard]] bool can_release() const {
    const auto gateway = gateway_.lock();
    return gateway && gateway->owner().can_release(ticket_) && (!twin || twin->can_release());
  }

  [[nodiscard]] bool is_repeat() const {
    return ticket_.attempt.request == Request::repeat || (twin && twin->is_repeat());
  }

  /// A 409 to the repeat of a lost request says that the first is still running, and a 5xx may not be the
  /// application's. Neither tells what became of the first, so its key stays lost.
  [[nodiscard]] State state_after(int status, std::optional<std::string_view> answer) const {
    if (is_repeat()) {
      if (status == 409) return State::released;
      if (status >= 500) return State::lost;
    }
    return answer && answer->size() <= kMaxAnswerBytes ? State::answered : State::done;
  }

  bool sent = false;
  std::unique_ptr<Holder> twin;  ///< The same key in another scope, which ends as this one does.

 private:
  std::weak_ptr<GatewayEnd> gateway_;
  Ticket ticket_;
};

Claim::Claim(std::unique_ptr<Holder> holder) : holder_(std::move(holder)) {}
Claim::Claim(Claim&&) noexcept = default;
Claim& Claim::operator=(Claim&&) noexcept = default;
Claim::~Claim() = default;

void Claim::join(Claim former) {
  former.holder_->twin = std::move(holder_->twin);
  holder_->twin = std::move(former.holder_);
}
bool Claim::can_release() const {
  return holder_->can_release();
}
void Claim::mark_sent() {
  holder_->mark_sent();
}
void Claim::mark_unsent() {
  holder_->sent = false;
}

void Claim::complete(std::optional<std::string_view> answer, int status) {
  holder_->settle(holder_->state_after(status, answer), answer.value_or(""));
}

Ledger::Ledger(node::Node& node, EncodeAnswer encode_answer, ReadStatus read_status,
               ReadRedirect read_redirect)
    : gateway_(std::make_shared<GatewayEnd>(node, read_status, std::move(read_redirect))) {
  add_key_api(node, *gateway_, encode_answer, std::move(read_status));
  add_lost_api(node, *gateway_, std::move(encode_answer));
}

Ledger::~Ledger() = default;

void Ledger::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  if (request.former_service.empty() && request.shared_scopes.empty())
    return claim_one(request, std::move(on_decision));
  std::vector<Scope> scopes{{request.service, request.account}};
  const auto add_scope = [&](const Scope& scope) {
    if (!scope.service.empty() && std::ranges::count(scopes, scope) == 0) scopes.push_back(scope);
  };
  add_scope({request.former_service, request.former_account});
  std::ranges::for_each(request.shared_scopes, add_scope);

  // All at once, so that they cost no round trip.
  const auto decisions = std::make_shared<Decisions>(std::vector<std::optional<Decision>>(scopes.size()),
                                                     std::move(on_decision));
  for (size_t i = 0; i < scopes.size(); ++i) {
    KeyedRequest scoped = request;
    scoped.service = scopes[i].service;
    scoped.account = scopes[i].account;
    const auto gather = std::bind_front(&Decisions::add, decisions, i);
    scopes[i].always_claims ? claim_one(scoped, gather) : claim_if_used(scoped, gather);
  }
}

void Ledger::claim_if_used(KeyedRequest request, std::function<void(std::optional<Decision>)> on_decision) {
  const auto kept = std::make_shared<KeptRequest>(request);
  request.only_looks = true;
  claim_one(request, [this, kept, on_decision = std::move(on_decision)](Decision found) {
    if (found.verdict == Verdict::mismatch) return on_decision(std::nullopt);
    if (found.verdict == Verdict::unavailable) return on_decision(std::move(found));
    claim_one(kept->get(), on_decision);
  });
}

void Ledger::claim_one(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  gateway_->claim(request, [this, on_decision = std::move(on_decision)](Verdict verdict, Finding finding) {
    Decision decision{.verdict = verdict};
    if (finding.won)
      decision.claim.emplace(std::make_unique<Claim::Holder>(gateway_, std::move(*finding.won)));
    if (verdict == Verdict::replay) decision.answer = std::move(finding.answer);
    if (verdict == Verdict::run_elsewhere)
      decision.origin = gateway_->name_of(leading_attempt(finding.rivals)->origin);
    on_decision(std::move(decision));
  });
}

void Ledger::resign() {
  gateway_->resign();
}

bool Ledger::has_unstored_outcomes() const {
  return gateway_->owner().has_unstored_updates();
}

Duration Ledger::lag() const {
  return gateway_->owner().lag(Clock::now());
}

bool Ledger::available() const {
  return gateway_->available();
}

}  // namespace seawall::ledger
