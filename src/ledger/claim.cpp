#include "ledger/claim.hpp"

#include "ledger/claimant.hpp"

namespace seawall::ledger {

class Claim::Holder {
 public:
  Holder(std::weak_ptr<Claimant> claimant, Ticket ticket)
      : claimant_(std::move(claimant)), ticket_(std::move(ticket)) {}
  Holder(const Holder&) = delete;
  Holder& operator=(const Holder&) = delete;
  ~Holder() { settle(sent ? State::lost : State::released); }

  /// Only the first call has any effect.
  void settle(State state, std::string_view answer = {}) {
    if (const auto claimant = std::exchange(claimant_, {}).lock()) claimant->settle(ticket_, state, answer);
    if (twin) twin->settle(state, answer);
  }

  void mark_sent() {
    sent = true;
    if (const auto claimant = claimant_.lock()) claimant->mark_sent(ticket_);
    if (twin) twin->mark_sent();
  }

  [[nodiscard]] bool can_release() const {
    const auto claimant = claimant_.lock();
    return claimant && claimant->owner().can_release(ticket_) && (!twin || twin->can_release());
  }

  bool sent = false;
  std::unique_ptr<Holder> twin;  ///< The same key in its former scope, which ends as this one does.

 private:
  std::weak_ptr<Claimant> claimant_;
  Ticket ticket_;
};

Claim::Claim(std::weak_ptr<Claimant> claimant, Ticket ticket)
    : holder_(std::make_unique<Holder>(std::move(claimant), std::move(ticket))) {}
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
void Claim::complete_without_answer() {
  holder_->settle(State::done);
}

void Claim::complete(std::string_view answer) {
  holder_->settle(answer.size() <= kMaxAnswerBytes ? State::answered : State::done, answer);
}

}  // namespace seawall::ledger
