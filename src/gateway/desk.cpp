#include "gateway/desk.hpp"

namespace seawall::gateway {
namespace {

namespace wire = proxy::wire;
using proxy::Refusal;

/// Slow uploads must not hold all the permits, or all the connections to the application.
constexpr long kMinUploads = 4;
constexpr long kMaxUploads = 500;

/// While its key is held, a retry of the request elsewhere gets 409.
constexpr Duration kForecastLife = 1s;

ledger::KeyedRequest keyed_request(const wire::Question& question) {
  const wire::Question::Keyed& keyed = question.keyed();
  return {.service = question.service(),
          .key = keyed.key(),
          .account = keyed.account(),
          .credential = keyed.credential(),
          .method = keyed.method(),
          .target = keyed.target(),
          .body = keyed.body_digest(),
          .host = keyed.host()};
}

Refusal refusal_for(ledger::Verdict verdict) {
  switch (verdict) {
    case ledger::Verdict::running:
      return Refusal::key_running;
    case ledger::Verdict::held:
      return Refusal::key_held;
    case ledger::Verdict::outcome_lost:
      return Refusal::key_outcome_lost;
    case ledger::Verdict::answer_withheld:
      return Refusal::key_answer_withheld;
    case ledger::Verdict::in_use:
      return Refusal::key_in_use;
    case ledger::Verdict::mismatch:
      return Refusal::key_mismatch;
    default:
      return Refusal::ledger_unavailable;
  }
}

}  // namespace

Desk::Desk(admission::Admission& admission, ledger::Ledger& ledger, proxy::Limbo& limbo, Outbox outbox)
    : admission_(admission), ledger_(ledger), limbo_(limbo), outbox_(std::move(outbox)) {}

void Desk::on_question(proxy::WorkerId worker, const wire::Question& question, admission::Standing standing) {
  const CaseId id(worker, question.ticket());
  const Duration ledger_lag = question.has_keyed() ? ledger_.lag() : Duration();
  const admission::Relief relief =
      admission_.relieve(Instant(Duration(question.behind_since_ns())), ledger_lag);
  if (relief.refuse) return refuse(id, relief.close ? Refusal::gateway_busy : Refusal::over_cap);
  const long most_uploads = std::clamp<long>(admission_.share_rps() / 4, kMinUploads, kMaxUploads);
  if (question.long_body() && uploads_.use_count() > most_uploads) return refuse(id, Refusal::gateway_busy);
  const Case& opened = cases_[id] = {IpAddress::from_bytes(as_bytes(question.client_address())), standing,
                                     relief.close, question.long_body() ? uploads_ : nullptr};
  if (!question.has_keyed()) return ask_permit(id, opened);
  const auto forecast = forecasts_.find(id);
  if (forecast == forecasts_.end() || keyed_request(forecast->second.foretold) != keyed_request(question)) {
    forecasts_.erase(id);
    claim(id, question);
  } else if (forecast->second.claim) {
    on_claim(id, {ledger::Verdict::proceed, std::move(forecasts_.extract(forecast).mapped().claim)});
  } else {
    forecast->second.question = question;
  }
}

void Desk::claim(CaseId id, const wire::Question& question) {
  ledger_.claim(keyed_request(question), lifetime_.guard([this, id](ledger::Decision decision) {
    on_claim(id, std::move(decision));
  }));
}

void Desk::on_forecast(proxy::WorkerId worker, const wire::Question& forecast) {
  if (admission_.room().bearable < 1) return;  // it may well be refused
  const CaseId id(worker, forecast.ticket());
  forecasts_[id].foretold = forecast;
  ledger_.claim(keyed_request(forecast), lifetime_.guard([this, id](ledger::Decision decision) {
    on_early_claim(id, std::move(decision));
  }));
}

// Any verdict but a yes may be out of date by the request's turn, so then it asks again.
void Desk::on_early_claim(CaseId id, ledger::Decision decision) {
  auto forecast = forecasts_.extract(id);
  if (!forecast) return;
  const std::optional<wire::Question>& question = forecast.mapped().question;
  if (question && (decision.claim || decision.verdict == ledger::Verdict::held))
    return on_claim(id, std::move(decision));
  if (question) return claim(id, *question);
  if (!decision.claim) return;
  forecast.mapped().claim = std::move(decision.claim);
  forecasts_.insert(std::move(forecast));
  forecast_deadlines_.emplace_back(Clock::now() + kForecastLife, id);
}

void Desk::tick(Instant now) {
  for (; !forecast_deadlines_.empty() && forecast_deadlines_.front().first <= now;
       forecast_deadlines_.pop_front()) {
    forecasts_.erase(forecast_deadlines_.front().second);
  }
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
  if (!permit) {
    const bool held = found->second.claim && !found->second.claim->can_release();
    const bool room_elsewhere =
        !admission_.mesh_is_busy() && found->second.standing != admission::Standing::suspect;
    return refuse(id, held ? Refusal::key_held : Refusal::over_cap, room_elsewhere);
  }
  found->second.permit = std::move(permit);
  if (found->second.claim) found->second.claim->mark_sent();
  wire::Ruling& ruling = rule(id);
  ruling.set_proceed(true);
  ruling.set_move_on(found->second.closes || (found->second.standing == admission::Standing::established &&
                                              admission_.should_move_client()));
}

void Desk::refuse(proxy::WorkerId worker, const wire::Question& question, Refusal refusal) {
  refuse({worker, question.ticket()}, refusal);
}

void Desk::refuse(CaseId id, Refusal refusal, bool move_on) {
  cases_.erase(id);  // which frees its key
  forecasts_.erase(id);
  wire::Ruling& ruling = rule(id);
  ruling.set_refusal(static_cast<std::uint32_t>(refusal));
  ruling.set_move_on(move_on);
}

wire::Ruling& Desk::rule(CaseId id) {
  wire::Ruling& ruling = *outbox_(id.first)->add_rulings();
  ruling.set_ticket(id.second);
  return ruling;
}

// Giving a permit up can call on_permit for another case, so it happens outside the table.
void Desk::on_report(proxy::WorkerId worker, const wire::Report& report) {
  forecasts_.erase(CaseId(worker, report.ticket()));
  const auto found = cases_.find(CaseId(worker, report.ticket()));
  if (found == cases_.end()) return;
  std::optional<admission::Permit> permit = std::exchange(found->second.permit, std::nullopt);
  if (report.key_unused() && found->second.claim)
    std::exchange(found->second.claim, std::nullopt)->mark_unsent();
  if (report.outcome() == wire::Report::RECEIVED) return;
  std::optional<ledger::Claim> claim = std::move(found->second.claim);
  cases_.erase(found);
  if (report.outcome() == wire::Report::UNSENT) {
    if (permit) permit->return_unused();
    if (claim) claim->mark_unsent();
  } else if (permit && report.outcome() == wire::Report::LOST) {
    limbo_.hold(std::move(*permit).shared(), Endpoint::parse(report.application()).value());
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
  for (Case& orphan : orphans) {
    if (orphan.permit) limbo_.hold_for_all(std::move(*orphan.permit).shared());
  }
}

}  // namespace seawall::gateway
