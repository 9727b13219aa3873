#include "ledger/inquiries.hpp"

namespace seawall::ledger {

constexpr Duration kPatience = 4s;

void Inquiries::ask(const Attempt& attempt, Instant now, OnOutcome on_outcome) {
  const mesh::RunId run{attempt.owner_run};
  if (run == mesh_.run())
    return on_outcome(owner_.is_open(attempt.number) ? Outcome::open : Outcome::settled);
  const std::vector<mesh::Peer> gateways = mesh_.peers(config::Role::gateway);
  const auto owner = std::ranges::find(gateways, run, &mesh::Peer::run);
  if (owner == gateways.end() || !owner->reachable) return on_outcome(Outcome::out_of_reach);

  pending_[++asked_] = {owner->id, run, now + kPatience, std::move(on_outcome)};
  Inquiry inquiry;
  inquiry.set_id(asked_);
  inquiry.set_owner_run(run.value);
  inquiry.set_number(attempt.number);
  station_.send(owner->id, wrap(Kind::inquiry, inquiry));
}

void Inquiries::receive(NodeId from, ByteView bytes) {
  auto inquiry = mesh::decode<Inquiry>(bytes);
  if (!inquiry) return;
  if (inquiry->standing() != Inquiry::ASKED) {
    const auto pending = pending_.extract(inquiry->id());
    if (pending)
      pending.mapped().on_outcome(inquiry->standing() == Inquiry::OPEN ? Outcome::open : Outcome::settled);
  } else if (inquiry->owner_run() == mesh_.run().value) {
    inquiry->set_standing(owner_.is_open(inquiry->number()) ? Inquiry::OPEN : Inquiry::SETTLED);
    station_.send(from, wrap(Kind::inquiry, *inquiry));
  }
}

void Inquiries::tick(Instant now) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto here = next++;
    const mesh::Peer* owner = mesh_.find_peer(here->second.owner);
    const bool gone = owner == nullptr || !owner->reachable || owner->run != here->second.run;
    if (gone || now >= here->second.deadline)
      pending_.extract(here).mapped().on_outcome(gone ? Outcome::out_of_reach : Outcome::unanswered);
  }
}

}  // namespace seawall::ledger
