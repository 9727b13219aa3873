#include "ledger/gateway_end.hpp"

#include "identity/profile.hpp"
#include "ledger/roster.hpp"
#include "mesh/run_id.hpp"

namespace seawall::ledger {

/// Under load, all of this long goes to each voter as one message.
constexpr Duration kFlushPeriod = 1ms;
constexpr const char* kUnknownGateway = "unknown";

GatewayEnd::GatewayEnd(node::Node& node, ReadStatus read_status, ReadRedirect read_redirect)
    : node_(node),
      read_status_(std::move(read_status)),
      read_redirect_(std::move(read_redirect)),
      keyring_(Keyring::load(node.directories().config / identity::files::kLedgerKey)),
      station_(node,
               {.on_message = [this](NodeId from, const Envelope& envelope) { receive(from, envelope); },
                .on_session =
                    [this](NodeId peer) {
                      owner_.handle_session(peer);
                      owners_.handle_session();
                      flush_.request();
                    },
                .on_roster = [this] { follow_roster(); },
                .on_report =
                    [this](Health& health) {
                      check_secret();
                      health.set_doubts_key_uses(editions_.is_in_doubt());
                      for (KeyUse& use : editions_.in_use(Clock::now()))
                        *health.add_key_uses() = std::move(use);
                    }}),
      unsent_(node.directories().runtime / "ledger-unsent", node.mesh().run().value),
      owner_(node.mesh().run().value,
             {.reachable = [this](NodeId id) { return station_.reachable(id); },
              .send = [this](NodeId to, std::string_view batch) { station_.send(to, batch); },
              .on_attempt = [this](const Attempt& attempt) { unsent_.add(attempt); },
              .reaches_most_seats = [this] { return reaches_most_seats(); }}),
      inquiries_(node.mesh(), station_, owner_),
      flush_(node.loop(), kFlushPeriod, [this] { owner_.flush(); }),
      ticker_(node.loop(), kOwnerTick, [this](Instant now) {
        owner_.tick(now);
        availability_.tick(now);
        inquiries_.tick(now);
        owners_.tick(now);
        surveys_.tick(now);
        flush_.request();
      }) {
  configure();
  follow_roster();
  node.before_reload([this] { check_reload(); });
  node.on_reload([this] { configure(); });
  node.add_need("a majority of the ledger", [this] { return availability_.available(); });
  node.add_need("the ledger.key that the ledger's keys are stored with, so it refuses keyed requests",
                [this] { return !editions_.has_other_secret(); });
  node.add_need(
      "former_ lines for keys that the ledger still holds, so it refuses keyed requests (see `seawall ledger "
      "status`)",
      [this] { return editions_.objection().empty() || editions_.has_other_secret() || doubts_secret(); });
  node.add_need(
      "proof of its ledger.key, so it refuses keyed requests (see `seawall ledger status`)",
      [this] { return !doubts_secret() || editions_.has_other_secret() || !availability_.available(); });
  node.add_status("ledger", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

void GatewayEnd::configure() {
  editions_.configure(node_.config(), node_.config().find_gateway(node_.self().id)->origin);
}

void GatewayEnd::check_reload() const {
  if (Keyring::load(node_.directories().config / identity::files::kLedgerKey).fingerprint() !=
      keyring_.fingerprint())
    throw Error("its ledger.key is not the one that it started with, and a restart would take that up");
  editions_.check(node_.config());
}

// A disk from another ledger says nothing of this one's secret. The first release's names no ledger.
void GatewayEnd::check_secret() {
  using enum KeyEditions::Evidence;
  if (!station_.roster().key_record().entries().empty()) return;
  const VoterThread::Status voter = *station_.voter_status();
  const Book::Specimen* specimen = voter.specimen.get();
  const std::uint64_t ledger = station_.roster().ledger();
  const bool opens = specimen != nullptr &&
                     (keyring_.open(specimen->attempt.key, specimen->attempt.binding(), specimen->blob) ||
                      keyring_.open_note(specimen->attempt.key, specimen->blob));
  if (opens || (ledger != 0 && voter.found_ledger != 0 && voter.found_ledger != ledger))
    return editions_.weigh(enough);
  if (ledger == 0 || !voter.holds_keys) return editions_.weigh(awaited);
  if (specimen != nullptr) return editions_.weigh(against);
  // The answers that it has yet to copy may be the only evidence.
  if (voter.ranges.any() && voter.lacking_answers.none()) editions_.weigh(lacking);
}

// The request may be a retry, and only the right secret would find its key.
void GatewayEnd::seek_evidence(const KeyedRequest& request) {
  constexpr size_t kMaxLookUps = 1000;
  if (!editions_.is_in_doubt() || owner_.pending() >= kMaxLookUps) return;
  const auto on_finding = [this](const Finding& finding) {
    if (!finding.rivals.empty()) note_found_key();
  };
  owner_.look_up(keyring_.key_of(request), on_finding, Clock::now());
  flush_.request();
}

bool GatewayEnd::reaches_most_seats() const {
  const Seats seats(station_.roster());
  return seats.count() == 0 ||
         seats.place(0, [this](NodeId id) { return station_.reachable(id); }).size() >= seats.majority();
}

void GatewayEnd::follow_roster() {
  editions_.follow(station_.roster().key_record());
  check_secret();
  owner_.set_layout(Layout(station_.roster()));
  if (owner_.layout().all_voters().empty()) return;
  for (const Attempt& orphan : unsent_.take_orphans()) owner_.settle({orphan}, State::released);
  flush_.request();
}

void GatewayEnd::claim(const KeyedRequest& request, OnVerdict on_verdict) {
  const Instant now = Clock::now();
  const KeyEditions::Edition* edition = editions_.admit(request, now);
  if (edition == nullptr) {
    seek_evidence(request);
    return post(node_.loop(), lifetime_.guard([this, claim = Case{.on_verdict = std::move(on_verdict)}] {
      conclude(claim, Verdict::unavailable, {});
    }));
  }
  Attempt attempt{.key = keyring_.key_of(request),
                  .origin = edition->origin,
                  .request = request.only_looks ? Request::look : Request::claim};
  attempt.set_binding(keyring_.binding_of(request));
  std::vector<std::string> earlier_bindings;
  for (const std::string_view credential : request.earlier_credentials) {
    KeyedRequest earlier = request;
    earlier.credential = credential;
    earlier_bindings.push_back(keyring_.binding_of(earlier));
  }
  try_claim({.attempt = attempt,
             .note = keyring_.seal_note(attempt.key, request, static_cast<std::uint32_t>(std::time(nullptr))),
             .start = now,
             .on_verdict = std::move(on_verdict),
             .edition = edition,
             // The rest of a long body goes to the application before it can be compared.
             .is_repeatable = edition->repeat_lost && !request.is_partial && !request.only_looks,
             .earlier_bindings = std::move(earlier_bindings),
             .walk = {{std::string(request.host), std::string(request.target), std::string(request.cookies)}},
             .may_seek_challenge = request.may_seek_challenge});
}

std::string_view GatewayEnd::Case::binding_beside(const Attempt* rival) const {
  const auto earlier =
      rival != nullptr ? std::ranges::find(earlier_bindings, rival->binding()) : earlier_bindings.end();
  return earlier != earlier_bindings.end() ? *earlier : attempt.binding();
}

void GatewayEnd::try_claim(Case claim) {
  const Attempt attempt = claim.attempt;
  std::string note = claim.note;
  const Owner::Answers answers = claim.answers;
  owner_.claim(
      attempt, std::move(note),
      [this, claim = std::move(claim)](Finding finding) mutable {
        weigh(std::move(claim), std::move(finding));
      },
      Clock::now(), answers);
  flush_.request();
}

// Voters that are behind may still show the claim of a request that was refused or declined. Only its owner
// can tell.
void GatewayEnd::weigh(Case claim, Finding finding) {
  // A gateway with an old roster, or none, hears the record only on the way to its votes.
  if (claim.edition->conflicts) {
    if (finding.won) settle(*finding.won, State::released);
    return conclude(claim, Verdict::unavailable, {});
  }
  if (finding.won && !claim.walk.may_run && claim.attempt.request == Request::claim) {
    settle(*finding.won, State::released);
    return conclude(claim, Verdict::mismatch, {});
  }
  const auto is_alive = [this](std::uint64_t run) { return owners_.is_live(run); };
  const Attempt* rival = leading_attempt(finding.rivals);
  if (claim.attempt.request == Request::look) {
    if (rival == nullptr && finding.majority_heard) return conclude(claim, Verdict::mismatch, {});
    if (claim.walk.as_misfit == Verdict::mismatch) claim.walk.as_misfit = Verdict::off_chain;
  }
  const Verdict verdict = judge(finding, claim.attempt.key, claim.binding_beside(rival), keyring_, is_alive);
  // Its client may have paid behind the challenge, and be starting again.
  if (verdict == Verdict::mismatch && claim.may_seek_challenge &&
      !Keyring::same_credential(rival->binding(), claim.attempt.binding()))
    claim.walk.as_misfit = Verdict::in_use;
  if (verdict == Verdict::outcome_lost && claim.is_repeatable)
    return repeat(std::move(claim), std::move(finding));
  const bool may_be_stale =
      (verdict == Verdict::running || verdict == Verdict::mismatch) && is_running(*rival, is_alive);
  Move move = differs_from_step(verdict) ? walk_on(claim.walk, verdict, finding, may_be_stale) : Move();
  // One voter's word is enough only for an answer that nobody can have set aside since.
  if (move.kind == Move::Kind::ask_majority ||
      (!finding.majority_heard && verdict == Verdict::replay &&
       (rival->is_supplied() || (read_status_ && is_failure(read_status_(finding.answer)))))) {
    if (claim.answers == Owner::Answers::of_a_majority) return conclude(claim, Verdict::unavailable, {});
    claim.answers = Owner::Answers::of_a_majority;
    return try_claim(std::move(claim));
  }
  if (move.kind == Move::Kind::follow) return follow_redirect(std::move(claim), finding.rivals);
  if (move.kind == Move::Kind::replay)
    return conclude(claim, Verdict::replay, {.answer = std::move(move.answer)});
  if (move.kind == Move::Kind::look_further)
    return look_for_follower(std::move(claim), finding.rivals, stored_status(finding).has_value());
  if (!may_be_stale) return conclude(claim, verdict, std::move(finding));
  inquiries_.ask(*rival, Clock::now(), [this, claim = std::move(claim)](Inquiries::Outcome outcome) mutable {
    using enum Inquiries::Outcome;
    if (outcome == settled && !std::exchange(claim.asked_again, true)) return try_claim(std::move(claim));
    // Even one that differs must wait, since it may follow a redirect that is still being sent.
    conclude(claim, outcome == open || outcome == out_of_reach ? Verdict::running : Verdict::unavailable, {});
  });
}

Move GatewayEnd::walk_on(Walk& walk, Verdict verdict, const Finding& finding, bool is_running) const {
  const auto read_redirect = [&](const Destination& destination) {
    return read_redirect_(stored_answer(finding).value(), destination);
  };
  return judge_step(walk,
                    {verdict, stored_status(finding), is_running, finding.majority_heard, read_redirect});
}

std::optional<std::string> GatewayEnd::stored_answer(const Finding& finding) const {
  const Attempt* leading = leading_attempt(finding.rivals);
  if (leading == nullptr) return std::nullopt;
  return keyring_.open(leading->key, leading->binding(), finding.answer);
}

std::optional<int> GatewayEnd::stored_status(const Finding& finding) const {
  const auto answer = read_status_ ? stored_answer(finding) : std::nullopt;
  return answer ? read_status_(*answer) : std::nullopt;
}

// The request may belong further down a chain of redirects.
void GatewayEnd::look_for_follower(Case claim, Attempts rivals, bool is_readable) {
  const Key next = keyring_.key_after_redirect(claim.attempt.key);
  owner_.look_up(
      next,
      [this, claim = std::move(claim), rivals = std::move(rivals),
       is_readable](const Finding& finding) mutable {
        const State state = leading_attempt(rivals)->state;
        if (leading_attempt(finding.rivals) == nullptr)
          return conclude(
              claim, finding.majority_heard ? verdict_at_end(claim.walk, state) : Verdict::unavailable, {});
        pass_step(claim.walk, state, is_readable);
        follow_redirect(std::move(claim), rivals);
      },
      Clock::now());
  flush_.request();
}

// The application may have acted before it redirected, so that request keeps its key and its answer.
void GatewayEnd::follow_redirect(Case claim, const Attempts& rivals) {
  const Keyring::Note note = keyring_.open_note(claim.attempt.key, claim.note).value();
  claim.attempt.key = keyring_.key_after_redirect(claim.attempt.key);
  claim.note = keyring_.seal_note(
      claim.attempt.key, {.service = note.service, .key = note.key, .account = note.account}, note.unix_s);
  claim.asked_again = false;
  claim.answers = Owner::Answers::of_any_voter;
  claim.redirects.push_back(successor_of(rivals));
  try_claim(std::move(claim));
}

// The repeat is a claim of its own, so the key stays with that origin even if the lost attempt never won.
void GatewayEnd::repeat(Case claim, Finding finding) {
  if (running_at(finding.rivals)) return conclude(claim, Verdict::running, {});
  const bool is_same_request = std::ranges::all_of(finding.rivals, [&](const Attempt& rival) {
    return !rival.is_open() || rival.binding() == claim.binding_beside(&rival);
  });
  const std::optional<OriginId> origin =
      finding.majority_heard && is_same_request ? origin_for_repeat(finding.rivals) : std::nullopt;
  if (!origin || name_of(*origin).empty() || claim.attempt.request == Request::repeat)
    return conclude(claim, Verdict::outcome_lost, {});
  if (origin != claim.attempt.origin) return conclude(claim, Verdict::run_elsewhere, std::move(finding));
  claim.attempt.request = Request::repeat;
  try_claim(std::move(claim));
}

void GatewayEnd::conclude(const Case& claim, Verdict verdict, Finding finding) {
  if (verdict == Verdict::mismatch) verdict = claim.walk.as_misfit;
  if (claim.attempt.request != Request::look) ++verdicts_[static_cast<size_t>(verdict)];
  if (verdict == Verdict::proceed) claim_time_ += Clock::now() - claim.start;
  if (finding.won) {
    // Only they lead to this key, so they must not expire before its claim, nor before its outcome.
    finding.won->redirects = claim.redirects;
    for (Attempt& redirect : finding.won->redirects) {
      redirect.number += 2 * finding.won->attempt.number;  // unlike the copies of an earlier follower
      owner_.settle({redirect}, State::done);
    }
    flush_.request();
  }
  claim.on_verdict(verdict, std::move(finding));
}

void GatewayEnd::look_up_all(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings) {
  if (keys.empty()) return on_findings({});
  const auto shared =
      std::make_shared<std::pair<Findings, decltype(on_findings)>>(Findings(), std::move(on_findings));
  for (const Key& key : keys) {
    const auto gather = [shared, key, count = keys.size()](Finding finding) {
      shared->first[key] = std::move(finding);
      if (shared->first.size() == count) shared->second(shared->first);
    };
    owner_.look_up(key, gather, Clock::now());
  }
  flush_.request();
}

// An answer that cannot be read may have been a redirect too.
void GatewayEnd::look_up_latest(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings) {
  if (keys.empty()) return on_findings({});
  look_up_all(keys, [this, on_findings = std::move(on_findings)](const Findings& own) {
    std::set<Key> next;
    for (const auto& [key, finding] : own) {
      const Attempt* leading = leading_attempt(finding.rivals);
      if (leading == nullptr || leading->is_open()) continue;
      if (const auto status = stored_status(finding); !status || may_be_followed(status))
        next.insert(keyring_.key_after_redirect(key));
    }
    look_up_latest(next, [this, findings = own, on_findings](const Findings& later) mutable {
      for (auto& [key, finding] : findings) {
        const auto found = later.find(keyring_.key_after_redirect(key));
        if (found == later.end()) continue;
        if (!found->second.majority_heard || leading_attempt(found->second.rivals) != nullptr)
          finding = found->second;
      }
      on_findings(findings);
    });
  });
}

void GatewayEnd::settle(const Ticket& ticket, State state, std::string_view answer) {
  const std::string sealed =
      state == State::answered ? keyring_.seal(ticket.attempt.key, ticket.attempt.binding(), answer) : "";
  owner_.settle(ticket, state, sealed);
  // A copy that is freed makes room for the next follower's, and only a new one starts a new retention.
  for (Attempt redirect : ticket.redirects) {
    if (state != State::released) ++redirect.number;
    owner_.settle({redirect}, state == State::released ? State::freed : State::done);
  }
  flush_.request();
}

void GatewayEnd::resolve(const Attempts& attempts, State state, std::string_view answer) {
  for (const Attempt& attempt : attempts) {
    const bool is_meant = state == State::released || &attempt == leading_attempt(attempts);
    if (is_meant && attempt.holds_key() && attempt.state < state) settle({attempt}, state, answer);
  }
}

void GatewayEnd::survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result) {
  Survey survey;
  if (after) survey.set_after(std::string(as_text(*after)));
  survey.set_limit(limit);
  for (const auto& [run, gateway] : owners_.live()) survey.add_live_runs(run);
  surveys_.ask(std::move(survey), owner_.layout().all_voters(), Clock::now(), std::move(on_result));
}

void GatewayEnd::receive(NodeId from, const Envelope& envelope) {
  if (envelope.kind == Kind::inquiry) inquiries_.receive(from, as_bytes(envelope.body));
  if (envelope.kind == Kind::sightings) owners_.receive(envelope.body);
  if (envelope.kind == Kind::survey_reply) surveys_.receive(from, envelope.body);
  if (envelope.kind != Kind::reply) return;
  owner_.handle_reply(from, envelope.body, Clock::now());
  flush_.request();
}

std::optional<std::string> GatewayEnd::running_at(const Attempts& attempts) const {
  for (const Attempt& attempt : attempts) {
    if (attempt.state == State::claimed && owners_.is_live(attempt.owner_run))
      return owners_.live()[attempt.owner_run];
  }
  return std::nullopt;
}

std::set<std::string> GatewayEnd::silent_owners(const Attempts& attempts) const {
  std::set<std::string> names;
  for (const Attempt& attempt : attempts) {
    if (attempt.state != State::claimed) continue;
    if (const KeyOwners::Run* run = owners_.find(attempt.owner_run)) {
      if (!run->is_over()) names.insert(run->gateway);
      continue;
    }
    // A run from before this one's time is over if its gateway is in another.
    const auto gateways = node_.config().gateways();
    const auto owner = std::ranges::find_if(gateways, [&](const config::Gateway* gateway) {
      return mesh::is_run_of(gateway->id, {attempt.owner_run});
    });
    if (owner == gateways.end()) {
      names.insert(kUnknownGateway);
    } else if (!station_.reachable((*owner)->id)) {
      names.insert((*owner)->name);
    }
  }
  return names;
}

std::string GatewayEnd::who_may_send(const Attempts& attempts, const std::set<std::string>& stopped) const {
  for (const std::string& name : silent_owners(attempts)) {
    if (stopped.contains(name)) continue;
    if (name == kUnknownGateway) {
      return fmt::format(
          "its gateway is not in mesh.toml, or ran an earlier release, and may yet send the request. Make "
          "sure "
          "that it has ended, look in the application's records once more, and add --stopped {}",
          name);
    }
    return fmt::format(
        "{0} is out of reach and may yet send the request. Start it again, or make sure that it has ended, "
        "look in "
        "the application's records once more, and add --stopped {0}",
        name);
  }
  return {};
}

std::string GatewayEnd::name_of(OriginId origin) const {
  for (const config::Origin& known : node_.config().origins) {
    if (origin_id(known.name) == origin) return known.name;
  }
  return {};
}

size_t GatewayEnd::lost_outcomes() const {
  const auto runs = owners_.live();
  size_t lost = 0;
  for (const VoterThread::Status voter = *station_.voter_status(); const auto& [run, keys] : voter.open_keys)
    lost += runs.contains(run) ? 0 : keys;
  return lost;
}

http::Json GatewayEnd::status() const {
  http::Json status = station_.status();
  status["available"] = available();
  const std::string voter = status["voter"];
  const bool does_its_part = voter == "voting" || voter == "no seat";
  const bool is_at_fault = voter == "disk failed" || voter == "full" || voter == "opening";
  status["state"] = !available() && !is_at_fault ? "no majority" : does_its_part ? "ready" : voter;
  if (!editions_.objection().empty()) {
    status["state"] = "refuses keys";
    status.emplace("error", editions_.objection());
  }
  if (editions_.lacks_evidence()) status["lacks_proof"] = true;
  status["lost_outcomes"] = lost_outcomes();
  status["claims"] = verdicts_[static_cast<size_t>(Verdict::proceed)];
  status["claim_seconds"] = to_seconds(claim_time_);
  return status;
}

void GatewayEnd::collect(node::Metrics& metrics) const {
  for (size_t i = 0; i < kVerdictCount; ++i) {
    metrics.counter("ledger_claims_total", "Keyed requests, by the ledger's verdict.", verdicts_[i],
                    {{"verdict", std::string(to_string(static_cast<Verdict>(i)))}});
  }
  metrics.counter("ledger_claim_seconds_total", "Time that winning claims waited for their majority.",
                  to_seconds(claim_time_));
  metrics.gauge("ledger_lost_outcomes", "Keys in this voter's ranges whose outcome is lost and not resolved.",
                lost_outcomes());
  metrics.gauge("ledger_pending_claims", "Claims that are waiting for votes.", owner_.pending());
  metrics.gauge("ledger_available", "1 while every key has enough voters within reach to decide a claim.",
                available() ? 1 : 0);
}

}  // namespace seawall::ledger
