#include "ledger/claim/inquiries.hpp"

namespace seawall::ledger {

constexpr Duration kPatience = 4s;

std::optional<mesh::Address> Inquiries::reach(std::uint64_t run) const {
  const auto owner = live_owners_.locate(run);
  return owner && courier_.reaches(*owner) ? owner : std::nullopt;
}

void Inquiries::ask(const Attempt& attempt, Instant now, OnOutcome on_outcome) {
  const std::uint64_t run = attempt.owner_run;
  if (run == run_) return on_outcome(owner_.is_open(attempt.number) ? Outcome::open : Outcome::settled);
  const auto owner = reach(run);
  if (!owner) return on_outcome(Outcome::out_of_reach);

  pending_[++asked_] = {run, now + kPatience, std::move(on_outcome)};
  Inquiry inquiry;
  inquiry.set_id(asked_);
  inquiry.set_owner_run(run);
  inquiry.set_number(attempt.number);
  courier_.send(*owner, wrap(Kind::inquiry, inquiry));
}

void Inquiries::receive(mesh::Address from, ByteView bytes) {
  auto inquiry = mesh::decode<Inquiry>(bytes);
  if (!inquiry) return;
  if (inquiry->standing() != Inquiry::ASKED) {
    const auto pending = pending_.extract(inquiry->id());
    if (pending)
      pending.mapped().on_outcome(inquiry->standing() == Inquiry::OPEN ? Outcome::open : Outcome::settled);
  } else if (inquiry->owner_run() == run_) {
    inquiry->set_standing(owner_.is_open(inquiry->number()) ? Inquiry::OPEN : Inquiry::SETTLED);
    courier_.send(from, wrap(Kind::inquiry, *inquiry));
  }
}

void Inquiries::tick(Instant now) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto here = next++;
    const bool gone = !reach(here->second.run);
    if (gone || now >= here->second.deadline)
      pending_.extract(here).mapped().on_outcome(gone ? Outcome::out_of_reach : Outcome::unanswered);
  }
}

}  // namespace seawall::ledger
