#include "gateway/desk.hpp"

namespace seawall::gateway {
namespace {

namespace wire = proxy::wire;
using proxy::Refusal;

/// Slow uploads must not hold all the permits, or all the connections to the application.
constexpr long kMinUploads = 4;
constexpr long kMaxUploads = 500;

Refusal refusal_for(ledger::Verdict verdict) {
  switch (verdict) {
    case ledger::Verdict::running:
      return Refusal::key_running;
    case ledger::Verdict::outcome_lost:
      return Refusal::key_outcome_lost;
    case ledger::Verdict::answer_withheld:
      return Refusal::key_answer_withheld;
    case ledger::Verdict::mismatch:
      return Refusal::key_mismatch;
    default:
      return Refusal::ledger_unavailable;
  }
}

}  // namespace

Desk::Desk(admission::Admission& admission, ledger::Ledger& ledger, Outbox outbox)
    : admission_(admission), ledger_(ledger), outbox_(std::move(outbox)) {}

void Desk::on_question(proxy::WorkerId worker, const wire::Question& question, admission::Standing standing) {
  const CaseId id(worker, question.ticket());
  const long most_uploads = std::clamp<long>(admission_.share_rps() / 4, kMinUploads, kMaxUploads);
  if (question.long_body() && uploads_.use_count() > most_uploads) return refuse(id, Refusal::gateway_busy);
  const Case& opened = cases_[id] = {IpAddress::from_bytes(as_bytes(question.client_address())), standing,
                                     question.long_body() ? uploads_ : nullptr};
  if (!question.has_keyed()) return ask_permit(id, opened);
  const wire::Question::Keyed& keyed = question.keyed();
  ledger_.claim(
      {.service = question.service(),
       .key = keyed.key(),
       .account = keyed.account(),
       .credential = keyed.credential(),
       .method = keyed.method(),
       .target = keyed.target(),
       .body = keyed.body_digest()},
      lifetime_.guard([this, id](ledger::Decision decision) { on_claim(id, std::move(decision)); }));
}

void Desk::on_claim(CaseId id, ledger::Decision decision) {
  const auto found = cases_.find(id);
  if (found == cases_.end()) return;
  if (decision.verdict == ledger::Verdict::proceed) {
    found->second.claim = std::move(decision.claim);
    ask_permit(id, found->second);
  } else if (decision.verdict == ledger::Verdict::replay) {
    cases_.erase(found);
    rule(id).set_replay(std::move(decision.answer));
  } else {
    refuse(id, refusal_for(decision.verdict));
  }
}

void Desk::ask_permit(CaseId id, const Case& open_case) {
  const IpAddress source = open_case.source;  // the case may be gone before the call returns
  admission_.request(source, open_case.standing,
                     lifetime_.guard([this, id](std::optional<admission::Permit> permit) {
                       on_permit(id, std::move(permit));
                     }));
}

void Desk::on_permit(CaseId id, std::optional<admission::Permit> permit) {
  const auto found = cases_.find(id);
  if (found == cases_.end()) {
    if (permit) permit->return_unused();
    return;
  }
  if (!permit) return refuse(id, Refusal::over_cap);
  found->second.permit = std::move(permit);
  if (found->second.claim) found->second.claim->mark_sent();
  wire::Ruling& ruling = rule(id);
  ruling.set_proceed(true);
  ruling.set_move_on(found->second.standing == admission::Standing::established &&
                     admission_.should_move_client());
}

void Desk::refuse(proxy::WorkerId worker, const wire::Question& question, Refusal refusal) {
  refuse({worker, question.ticket()}, refusal);
}

void Desk::refuse(CaseId id, Refusal refusal) {
  cases_.erase(id);  // which frees its key
  rule(id).set_refusal(static_cast<std::uint32_t>(refusal));
}

wire::Ruling& Desk::rule(CaseId id) {
  wire::Ruling& ruling = *outbox_(id.first)->add_rulings();
  ruling.set_ticket(id.second);
  return ruling;
}

// Giving a permit up can call on_permit for another case, so it happens outside the table.
void Desk::on_report(proxy::WorkerId worker, const wire::Report& report) {
  const auto found = cases_.find(CaseId(worker, report.ticket()));
  if (found == cases_.end()) return;
  std::optional<admission::Permit> permit = std::exchange(found->second.permit, std::nullopt);
  if (report.outcome() == wire::Report::RECEIVED) return;
  std::optional<ledger::Claim> claim = std::move(found->second.claim);
  cases_.erase(found);
  if (report.outcome() == wire::Report::UNSENT) {
    if (permit) permit->return_unused();
    if (claim) claim->mark_unsent();
  } else if (claim && report.has_answer()) {
    claim->complete(report.answer());
  } else if (claim && report.outcome() == wire::Report::ANSWERED) {
    claim->complete_without_answer();
  }
}

void Desk::on_death(proxy::WorkerId worker) {
  std::vector<Case> orphans;
  for (auto entry = cases_.begin(); entry != cases_.end();) {
    const auto here = entry++;
    if (here->first.first == worker) orphans.push_back(std::move(cases_.extract(here).mapped()));
  }
}

}  // namespace seawall::gateway
