#include "ledger/claim/finding.hpp"

namespace seawall::ledger {

void Testimony::learn(Item rival) {
  Attempt& copy = rival.attempt;
  if (offered_bytes(rival) > 0) copy.state = State::answered_elsewhere;
  copy.request = Request::update;
  copy.blob = 0;
  auto* known = std::ranges::find_if(attempts_, [&](const Attempt& one) { return one.is_same(copy); });
  if (known == attempts_.end()) {
    known = &attempts_.emplace_back(copy);
    answers_.emplace_back();
  }
  // Only a voter that was away overstates an age.
  if (known->state == copy.state) known->time_s = std::min(known->time_s, copy.time_s);
  join_attempt(*known, copy);
  std::string& answer = answers_[known - attempts_.begin()];
  if (copy.state == State::answered && answer.empty()) answer = rival.blob;
}

Attempts Testimony::rivals(Duration retention) const {
  Attempts current;
  for (const Attempt& old : attempts_) {
    const auto follows = [&](const Attempt& later) {
      return reuses_key(later, old, attempts_, (old.time_s - later.time_s) * 1s, retention);
    };
    if (std::ranges::none_of(attempts_, follows)) current.push_back(old);
  }
  return current;
}

std::string Testimony::take_answer(const Attempt* attempt) {
  if (attempt == nullptr || attempt->state != State::answered) return {};
  const auto* known =
      std::ranges::find_if(attempts_, [&](const Attempt& one) { return one.is_same(*attempt); });
  return std::move(answers_.at(known - attempts_.begin()));
}

}  // namespace seawall::ledger
