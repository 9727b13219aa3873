#include "ledger/claim/claim.hpp"

#include "ledger/claim/claimant.hpp"

namespace seawall::ledger {
namespace {

/// Whether a proxy, a limiter or a login may have given it, with no look at the key. 499 is a cancellation.
bool is_inconclusive(int status) {
  constexpr std::array kTurnedAway{401, 403, 407, 408, 421, 423, 425, 429};
  return status >= 499 || std::ranges::count(kTurnedAway, status) > 0;
}

}  // namespace

class Claim::Holder {
 public:
  Holder(std::weak_ptr<Claimant> claimant, Ticket ticket)
      : claimant_(std::move(claimant)), ticket_(std::move(ticket)) {
    if (const auto live = claimant_.lock()) live->renewals().add(renewal_, ticket_);
  }
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() { settle(sent ? State::lost : State::released); }

  /// Only the first call has any effect.
  void settle(State state, std::string_view answer = {}, std::optional<std::uint64_t> source = {}) {
    renewal_.unlink();
    if (const auto claimant = std::exchange(claimant_, {}).lock())
      claimant->settle(ticket_, state, answer, source);
    if (twin) twin->settle(state, answer, source);
  }

  [[nodiscard]] const Key& key() const { return ticket_.attempt.key; }
  void keep(const Attempt& record) { ticket_.records.push_back(record); }
  void keep_use(std::uint64_t use) { ticket_.ended_uses.push_back(use); }

  void mark_sent() {
    sent = true;
    if (const auto claimant = claimant_.lock()) claimant->mark_sent(ticket_);
    if (twin) twin->mark_sent();
  }

  void mark_unsent() {
    sent = false;
    if (const auto claimant = claimant_.lock()) claimant->mark_unsent(ticket_);
    if (twin) twin->mark_unsent();
  }

  void mark_failed() {
    ticket_.attempt.set_failed(true);
    if (twin) twin->mark_failed();
  }

  [[nodiscard]] bool is_repeat() const {
    return ticket_.attempt.request == Request::repeat || (twin && twin->is_repeat());
  }

  /// A 409 to the repeat of a lost request says that the first is still running. Like an inconclusive
  /// status, it does not tell what became of the first, so its key stays lost.
  [[nodiscard]] State state_after(int status, std::optional<std::string_view> answer) const {
    if (is_repeat() && status == 409) return State::freed;  // unlike a release, that counts as a repeat
    if (is_repeat() && is_inconclusive(status)) return State::lost;
    return answer && answer->size() <= kMaxAnswerBytes ? State::answered : State::done;
  }

  bool sent = false;
  std::unique_ptr<Holder> twin;  ///< The same key in another scope, which ends as this one does.

 private:
  std::weak_ptr<Claimant> claimant_;
  Ticket ticket_;
  Renewals::Entry renewal_;
};

Claim::Claim(std::weak_ptr<Claimant> claimant, Ticket ticket)
    : holder_(std::make_unique<Holder>(std::move(claimant), std::move(ticket))) {}
Claim::Claim(Claim&&) noexcept = default;
Claim& Claim::operator=(Claim&&) noexcept = default;
Claim::~Claim() = default;

void Claim::join(Claim former) {
  former.holder_->twin = std::move(holder_->twin);
  holder_->twin = std::move(former.holder_);
}
const Key& Claim::key() const {
  return holder_->key();
}
void Claim::keep(const Attempt& record) {
  holder_->keep(record);
}
void Claim::keep_use(std::uint64_t use) {
  holder_->keep_use(use);
}
void Claim::mark_sent() {
  holder_->mark_sent();
}
void Claim::mark_unsent() {
  holder_->mark_unsent();
}

void Claim::complete(std::optional<std::string_view> answer, int status,
                     std::optional<std::uint64_t> source) {
  const State state = holder_->state_after(status, answer);
  if (state >= State::done && is_failure(status)) holder_->mark_failed();
  holder_->settle(state, answer.value_or(""), source);
}

}  // namespace seawall::ledger
