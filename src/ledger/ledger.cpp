#include "ledger/ledger.hpp"

#include "ledger/key_api.hpp"
#include "ledger/lost_api.hpp"

namespace seawall::ledger {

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

  /// A 409 to the repeat of a lost request says that the first is still running, and a 5xx may not be the
  /// application's. Neither tells what became of the first, so its key stays lost.
  [[nodiscard]] State state_after(int status, std::optional<std::string_view> answer) const {
    const auto is_repeat = [](const Holder* one) {
      return one != nullptr && one->ticket_.attempt.request == Request::repeat;
    };
    if (is_repeat(this) || is_repeat(twin.get())) {
      if (status == 409) return State::released;
      if (status >= 500) return State::lost;
    }
    return answer && answer->size() <= kMaxAnswerBytes ? State::answered : State::done;
  }

  bool sent = false;
  std::unique_ptr<Holder> twin;  ///< The same key in its former scope, which ends as this one does.

 private:
  std::weak_ptr<GatewayEnd> gateway_;
  Ticket ticket_;
};

Claim::Claim(std::unique_ptr<Holder> holder) : holder_(std::move(holder)) {}
Claim::Claim(Claim&&) noexcept = default;
Claim& Claim::operator=(Claim&&) noexcept = default;
Claim::~Claim() = default;

void Claim::join(Claim former) {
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
  KeyedRequest former = request;
  former.service = request.former_service;
  former.account = request.former_account;
  if (former.service.empty() || former == request) return claim_one(request, std::move(on_decision));

  // Both at once, so that the change costs no round trip. A claim that is not passed on is released.
  const auto decisions = std::make_shared<std::array<std::optional<Decision>, 2>>();
  const auto gather = [decisions, on_decision = std::move(on_decision)](size_t index, Decision decision) {
    (*decisions)[index] = std::move(decision);
    if (!(*decisions)[1 - index]) return;
    auto [present, earlier] = std::exchange(*decisions, {});
    // A request that followed a redirect from before the change holds the key itself in the present scope.
    // So does a mere repeat for a moment, and its gateway may die in that.
    const bool earlier_knows_more =
        present->claim || present->verdict == Verdict::mismatch ||
        (present->verdict == Verdict::off_chain && earlier->verdict != Verdict::mismatch) ||
        (earlier->verdict == Verdict::replay && present->verdict != Verdict::replay);
    if (earlier_knows_more && !earlier->claim) return on_decision(std::move(*earlier));
    if (present->claim) present->claim->join(std::move(*earlier->claim));
    on_decision(std::move(*present));
  };
  claim_one(request, std::bind_front(gather, 0));
  claim_one(former, std::bind_front(gather, 1));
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
