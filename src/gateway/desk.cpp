#include "gateway/desk.hpp"

namespace seawall::gateway {
namespace {

namespace wire = proxy::wire;
using proxy::Refusal;

/// While its key is held, a retry of the request elsewhere gets 409.
constexpr Duration kForecastLife = 1s;
/// A server says 100 a moment before the request reaches the application's own code, and its clock.
constexpr Duration kSlackAfterContinue = 20ms;

ledger::KeyedRequest keyed_request(const wire::Question& question) {
  const wire::Question::Keyed& keyed = question.keyed();
  std::vector<ledger::Scope> shared_scopes;
  for (const wire::Question::Scope& scope : keyed.shared_scopes())
    shared_scopes.push_back({scope.service().empty() ? question.service() : scope.service(), scope.account(),
                             scope.always_claims()});
  return {.service = question.service(),
          .key = keyed.key(),
          .account = keyed.account(),
          .credential = keyed.credential(),
          .method = keyed.method(),
          .target = keyed.target(),
          .body = keyed.body_digest(),
          .host = keyed.host(),
          .former_service = keyed.former_service(),
          .former_account = keyed.former_account(),
          .edition = keyed.edition(),
          .is_partial = question.long_body(),
          .earlier_credentials = {keyed.earlier_credentials().begin(), keyed.earlier_credentials().end()},
          .cookies = keyed.cookies(),
          .may_seek_challenge = keyed.may_seek_challenge(),
          .shared_scopes = std::move(shared_scopes)};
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
    case ledger::Verdict::off_chain:
      return Refusal::key_answer_withheld;
    case ledger::Verdict::in_use:
      return Refusal::key_in_use;
    case ledger::Verdict::mismatch:
      return Refusal::key_mismatch;
    default:
      return Refusal::ledger_unavailable;
  }
}

Refusal refusal_for(admission::Decision decision) {
  switch (decision.kind) {
    case admission::Decision::Kind::slow_down:
      return Refusal::slow_down;
    case admission::Decision::Kind::busy:
      return Refusal::gateway_busy;
    case admission::Decision::Kind::no_application:
      return Refusal::no_application;
    default:
      return Refusal::over_cap;
  }
}

}  // namespace

Desk::Desk(Loop& loop, admission::Admission& admission, ledger::Ledger& ledger, proxy::Limbo& limbo,
           Detours& detours, Outbox outbox)
    : admission_(admission),
      ledger_(ledger),
      limbo_(limbo),
      detours_(detours),
      outbox_(std::move(outbox)),
      next_continued_(loop, [this](Instant now) { release_continued(now); }) {}

void Desk::on_question(proxy::WorkerId worker, const wire::Question& question,
                       const admission::Request& request) {
  const CaseId id(worker, question.ticket());
  const Duration ledger_lag = question.has_keyed() ? ledger_.lag() : Duration();
  const admission::Decision screened =
      admission_.screen(request, Instant(Duration(question.behind_since_ns())), ledger_lag);
  if (screened.is_refusal()) return refuse(id, refusal_for(screened), screened.move_client);
  Case& opened = cases_[id] = {request, screened, question.passage().hops(), question.has_keyed()};
  if (question.has_keyed()) {
    opened.trace = std::make_unique<wire::Question>(question);
    opened.trace->mutable_keyed()->set_key(question.keyed().trace_key());
  }
  // One whose time is up already is admission's to judge, once its key is claimed.
  if (opened.is_claiming && screened.deadline > screened.screened)
    claim_deadlines_.emplace(screened.deadline, id);
  const auto forecast = forecasts_.find(id);
  if (screened.kind == admission::Decision::Kind::detour) {
    // The host would take a claim that is still being made for a running request.
    if (forecast == forecasts_.end() || forecast->second.claim) return detour(id, screened);
    forecast->second.question = question;
    return;
  }
  if (!question.has_keyed()) return ask_permit(id, opened);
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
    const auto found = cases_.find(id);
    if (found == cases_.end()) return;
    const wire::Question& trace = *found->second.trace;
    if (decision.verdict == ledger::Verdict::mismatch || decision.verdict == ledger::Verdict::off_chain ||
        (decision.verdict == ledger::Verdict::in_use && trace.keyed().may_seek_challenge()))
      return look_for_trace(id, trace, decision.verdict);
    on_claim(id, std::move(decision));
  }));
}

// A trace only changes what a request is told. It never lets one run.
void Desk::look_for_trace(CaseId id, const wire::Question& trace, ledger::Verdict otherwise) {
  ledger::KeyedRequest request = keyed_request(trace);
  request.only_looks = true;
  ledger_.claim(request, lifetime_.guard([this, id, otherwise](ledger::Decision decision) {
    if (decision.verdict == ledger::Verdict::mismatch) decision.verdict = otherwise;
    on_claim(id, std::move(decision));
  }));
}

void Desk::on_forecast(proxy::WorkerId worker, const wire::Question& forecast) {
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
  const auto found = cases_.find(id);
  if (found != cases_.end() && found->second.screened.kind == admission::Decision::Kind::detour) {
    found->second.claim = std::move(decision.claim);
    return detour(id, found->second.screened);
  }
  if (question && (decision.claim || decision.verdict == ledger::Verdict::held))
    return on_claim(id, std::move(decision));
  if (question) return claim(id, *question);
  if (!decision.claim) return;
  forecast.mapped().claim = std::move(decision.claim);
  forecasts_.insert(std::move(forecast));
  forecast_deadlines_.emplace_back(Clock::now() + kForecastLife, id);
}

void Desk::tick(Instant now, bool can_free_keys) {
  for (; !claim_deadlines_.empty() && claim_deadlines_.top().first <= now; claim_deadlines_.pop()) {
    const auto found = cases_.find(claim_deadlines_.top().second);
    if (can_free_keys && found != cases_.end() && found->second.is_claiming &&
        admission_.is_crowded(found->second.request.service, found->second.screened.weight))
      refuse(found->first, Refusal::over_cap);  // the claim is released when it comes
  }
  for (; !forecast_deadlines_.empty() && forecast_deadlines_.front().first <= now;
       forecast_deadlines_.pop_front()) {
    forecasts_.erase(forecast_deadlines_.front().second);
  }
}

void Desk::on_claim(CaseId id, ledger::Decision decision) {
  const auto found = cases_.find(id);
  if (found == cases_.end()) return;
  found->second.is_claiming = false;
  if (decision.verdict == ledger::Verdict::proceed) {
    found->second.claim = std::move(decision.claim);
    ask_permit(id, found->second);
  } else if (decision.verdict == ledger::Verdict::replay) {
    cases_.erase(found);
    rule(id).set_replay(std::move(decision.answer));
  } else if (decision.verdict == ledger::Verdict::run_elsewhere) {
    detour(id, detours_.gateway_at(decision.origin), Refusal::key_outcome_lost, false);
  } else {
    refuse(id, refusal_for(decision.verdict));
  }
}

void Desk::ask_permit(CaseId id, const Case& open_case) {
  const admission::Request request = open_case.request;  // the case may be gone before the call returns
  admission_.request(request, open_case.screened,
                     lifetime_.guard([this, id](admission::Decision decision, admission::Grant grant) {
                       on_permit(id, decision, std::move(grant));
                     }));
}

void Desk::on_permit(CaseId id, admission::Decision decision, admission::Grant grant) {
  const auto found = cases_.find(id);
  if (found == cases_.end()) {
    if (grant.permit) grant.permit->return_unused();
    return;
  }
  if (decision.kind == admission::Decision::Kind::detour) return detour(id, decision);
  if (decision.is_refusal()) {
    const bool held = found->second.claim && !found->second.claim->can_release();
    return refuse(id, held ? Refusal::key_held : refusal_for(decision), decision.move_client);
  }
  found->second.permit = std::move(grant.permit);
  places_[id] = std::move(grant.place);
  if (found->second.claim) found->second.claim->mark_sent();
  wire::Ruling& ruling = rule(id);
  ruling.set_proceed(true);
  ruling.set_move_on(decision.move_client);
}

void Desk::detour(CaseId id, admission::Decision decision) {
  detour(id, decision.gateway, Refusal::no_application, decision.move_client);
}

void Desk::detour(CaseId id, std::optional<config::NodeId> gateway, Refusal otherwise, bool move_on) {
  const Case& open_case = cases_.at(id);
  if (open_case.claim && !open_case.claim->can_release()) return refuse(id, Refusal::key_held, move_on);
  const Duration spent = open_case.request.spent + (Clock::now() - open_case.screened.screened);
  auto detour =
      gateway ? detours_.begin(*gateway, open_case.hops, open_case.screened.weight, spent) : std::nullopt;
  if (!detour) return refuse(id, otherwise, true);
  cases_.erase(id);  // which frees its key for the host
  forecasts_.erase(id);
  wire::Ruling& ruling = rule(id);
  *ruling.mutable_detour() = std::move(*detour);
  ruling.set_move_on(move_on);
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

void Desk::release_continued(Instant now) {
  for (; !continued_.empty() && continued_.front().first <= now; continued_.pop_front()) {
    if (const auto found = cases_.find(continued_.front().second); found != cases_.end())
      found->second.permit.reset();
  }
  if (!continued_.empty()) next_continued_.set(continued_.front().first);
}

void Desk::on_report(proxy::WorkerId worker, const wire::Report& report) {
  const CaseId id(worker, report.ticket());
  const Endpoint application = Endpoint::parse(report.application()).value_or(Endpoint());
  forecasts_.erase(id);
  if (auto watched = watched_.extract(id); watched && report.outcome() == wire::Report::LOST)
    limbo_.hold(std::move(watched.mapped()), application);
  const auto found = cases_.find(id);
  if (found == cases_.end()) return;
  if (report.outcome() == wire::Report::CONTINUED) {
    limbo_.on_read(application);
    return next_continued_.set_no_later_than(
        continued_.emplace_back(Clock::now() + kSlackAfterContinue, id).first);
  }
  std::shared_ptr<admission::Permit> permit = std::move(found->second.permit);
  if (report.outcome() == wire::Report::RECEIVED || report.outcome() == wire::Report::ANSWERED)
    limbo_.on_read(application);
  if (report.key_unused() && found->second.claim) {
    if (ledger::sends_elsewhere(report.status()))
      found->second.redirect = std::make_unique<RedirectTrace>(ledger_, keyed_request(*found->second.trace));
    std::exchange(found->second.claim, std::nullopt)->mark_unsent();
  }
  if (report.outcome() == wire::Report::RECEIVED) return;
  std::optional<ledger::Claim> claim = std::move(found->second.claim);
  const admission::SourceId source = found->second.request.source;
  if (found->second.redirect && report.has_answer() && admission_.may_store(source, report.answer().size()))
    found->second.redirect->set_answer(report.answer());
  cases_.erase(found);
  if (report.outcome() == wire::Report::UNSENT) {
    on_ended(worker, report.ticket());
    if (permit) permit->return_unused();
    if (claim) claim->mark_unsent();
  } else if (permit && report.outcome() == wire::Report::LOST) {
    limbo_.hold(std::move(permit), application);
  } else if (report.outcome() == wire::Report::WATCHED) {
    watched_[id] = std::move(permit);
  } else if (claim && report.outcome() == wire::Report::ANSWERED) {
    const bool is_kept = report.has_answer() && admission_.may_store(source, report.answer().size());
    claim->complete(is_kept ? std::optional<std::string_view>(report.answer()) : std::nullopt,
                    report.status());
  }
}

void Desk::on_silence(proxy::WorkerId worker, const wire::Silence& silence) {
  const Endpoint application = Endpoint::parse(silence.application()).value();
  limbo_.on_silence(application);
  const auto found = cases_.find(CaseId(worker, silence.ticket()));
  const std::optional<Endpoint> own_end = Endpoint::parse(silence.own_end());
  if (own_end && found != cases_.end()) limbo_.on_unconfirmed({*own_end, application}, found->second.permit);
}

void Desk::on_uploaded(proxy::WorkerId worker, std::uint64_t ticket) {
  const auto found = places_.find(CaseId(worker, ticket));
  if (found != places_.end()) found->second->mark_uploaded();
}

proxy::WeakPermits Desk::permits() const {
  proxy::WeakPermits permits;
  for (const auto& [id, open_case] : cases_) permits.insert(open_case.permit);
  for (const auto& [id, permit] : watched_) permits.insert(permit);
  return permits;
}

void Desk::on_death(proxy::WorkerId worker) {
  absl::erase_if(watched_, [&](const auto& entry) {
    if (entry.first.first == worker) limbo_.hold_for_all(entry.second);
    return entry.first.first == worker;
  });
  absl::erase_if(places_, [worker](const auto& entry) { return entry.first.first == worker; });
  absl::erase_if(cases_, [&](const auto& entry) {
    if (entry.first.first == worker && entry.second.permit) limbo_.hold_for_all(entry.second.permit);
    return entry.first.first == worker;
  });
}

}  // namespace seawall::gateway
