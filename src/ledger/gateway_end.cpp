#include "ledger/gateway_end.hpp"

#include "identity/profile.hpp"
#include "ledger/roster.hpp"

namespace seawall::ledger {

/// Under load, all of this long goes to each voter as one message.
constexpr Duration kFlushPeriod = 1ms;

GatewayEnd::GatewayEnd(node::Node& node)
    : node_(node),
      origin_(origin_id(node.config().find_gateway(node.self().id)->origin)),
      keyring_(Keyring::load(node.directories().config / identity::files::kLedgerKey)),
      station_(node,
               {.on_message = [this](NodeId from, const Envelope& envelope) { receive(from, envelope); },
                .on_session =
                    [this](NodeId peer) {
                      owner_.handle_session(peer);
                      flush_.request();
                    },
                .on_roster = [this] { follow_roster(); }}),
      unsent_(node.directories().runtime / "ledger-unsent", node.mesh().run().value),
      owner_(node.mesh().run().value,
             {.reachable = [this](NodeId id) { return station_.reachable(id); },
              .send = [this](NodeId to, std::string_view batch) { station_.send(to, batch); },
              .on_attempt = [this](const Attempt& attempt) { unsent_.add(attempt); }}),
      inquiries_(node.mesh(), station_, owner_),
      flush_(node.loop(), kFlushPeriod, [this] { owner_.flush(); }),
      ticker_(node.loop(), kOwnerTick, [this](Instant now) {
        owner_.tick(now);
        availability_.tick(now);
        inquiries_.tick(now);
        surveys_.tick(now);
        flush_.request();
      }) {
  follow_roster();
  node.add_need("a majority of the ledger", [this] { return available(); });
  node.add_status("ledger", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

void GatewayEnd::follow_roster() {
  owner_.set_layout(Layout(station_.roster()));
  if (owner_.layout().all_voters().empty()) return;
  for (const Attempt& orphan : unsent_.take_orphans()) owner_.settle({orphan}, State::released);
  flush_.request();
}

void GatewayEnd::claim(const KeyedRequest& request, OnVerdict on_verdict) {
  Attempt attempt{.key = keyring_.key_of(request), .origin = origin_, .request = Request::claim};
  attempt.set_binding(keyring_.binding_of(request));
  const auto& services = node_.config().gateway.services;
  const auto service = services.find(std::string(request.service));
  try_claim({.attempt = attempt,
             .note = keyring_.seal_note(attempt.key, request, static_cast<std::uint32_t>(std::time(nullptr))),
             .start = Clock::now(),
             .on_verdict = std::move(on_verdict),
             .is_repeatable = service != services.end() && service->second.keys.repeat_lost});
}

void GatewayEnd::try_claim(Case claim) {
  const Attempt attempt = claim.attempt;
  std::string note = claim.note;
  owner_.claim(
      attempt, std::move(note),
      [this, claim = std::move(claim)](Finding finding) mutable {
        weigh(std::move(claim), std::move(finding));
      },
      Clock::now());
  flush_.request();
}

// Voters that are behind may still show the claim of a request that was refused or declined. Only its owner
// can tell.
void GatewayEnd::weigh(Case claim, Finding finding) {
  const auto is_alive = [this](std::uint64_t run) { return live_runs().contains(run); };
  const Verdict verdict = judge(finding, claim.attempt.key, claim.attempt.binding(), keyring_, is_alive);
  if (verdict == Verdict::outcome_lost && claim.is_repeatable)
    return repeat(std::move(claim), std::move(finding));
  const Attempt* rival = leading_attempt(finding.rivals);
  const bool may_be_stale =
      (verdict == Verdict::running || verdict == Verdict::mismatch) && is_running(*rival, is_alive);
  if (!may_be_stale) return conclude(claim, verdict, std::move(finding));
  inquiries_.ask(*rival, Clock::now(),
                 [this, verdict, claim = std::move(claim)](Inquiries::Outcome outcome) mutable {
                   using enum Inquiries::Outcome;
                   if (outcome == settled && !std::exchange(claim.asked_again, true))
                     return try_claim(std::move(claim));
                   if (outcome == open) return conclude(claim, verdict, {});
                   conclude(claim, outcome == out_of_reach ? Verdict::running : Verdict::unavailable, {});
                 });
}

// The repeat is a claim of its own, so the key stays with that origin even if the lost attempt never won.
void GatewayEnd::repeat(Case claim, Finding finding) {
  if (running_at(finding.rivals)) return conclude(claim, Verdict::running, {});
  const std::optional<OriginId> origin =
      finding.majority_heard ? origin_for_repeat(finding.rivals) : std::nullopt;
  if (!origin || name_of(*origin).empty() || claim.attempt.request == Request::repeat)
    return conclude(claim, Verdict::outcome_lost, {});
  if (origin != origin_) return conclude(claim, Verdict::run_elsewhere, std::move(finding));
  claim.attempt.request = Request::repeat;
  try_claim(std::move(claim));
}

void GatewayEnd::conclude(const Case& claim, Verdict verdict, Finding finding) {
  ++verdicts_[static_cast<size_t>(verdict)];
  if (verdict == Verdict::proceed) claim_time_ += Clock::now() - claim.start;
  claim.on_verdict(verdict, std::move(finding));
}

void GatewayEnd::look_up(const Key& key, Owner::OnFinding on_finding) {
  owner_.look_up(key, std::move(on_finding), Clock::now());
  flush_.request();
}

void GatewayEnd::settle(const Ticket& ticket, State state, std::string_view answer) {
  const std::string sealed =
      state == State::answered ? keyring_.seal(ticket.attempt.key, ticket.attempt.binding(), answer) : "";
  owner_.settle(ticket, state, sealed);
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
  for (const auto& [run, gateway] : live_runs()) survey.add_live_runs(run);
  surveys_.ask(std::move(survey), owner_.layout().all_voters(), Clock::now(), std::move(on_result));
}

void GatewayEnd::receive(NodeId from, const Envelope& envelope) {
  if (envelope.kind == Kind::inquiry) inquiries_.receive(from, as_bytes(envelope.body));
  if (envelope.kind == Kind::survey_reply) surveys_.receive(from, envelope.body);
  if (envelope.kind != Kind::reply) return;
  owner_.handle_reply(from, envelope.body, Clock::now());
  flush_.request();
}

std::map<std::uint64_t, NodeId> GatewayEnd::live_runs() const {
  std::map<std::uint64_t, NodeId> runs{{node_.mesh().run().value, node_.self().id}};
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::gateway)) runs[peer.run.value] = peer.id;
  return runs;
}

std::optional<std::string> GatewayEnd::running_at(const Attempts& attempts) const {
  const auto runs = live_runs();
  for (const Attempt& attempt : attempts) {
    const auto run = attempt.state == State::claimed ? runs.find(attempt.owner_run) : runs.end();
    const config::Member* member = run == runs.end() ? nullptr : node_.config().find_member(run->second);
    if (member != nullptr) return member->name;
  }
  return std::nullopt;
}

std::string GatewayEnd::name_of(OriginId origin) const {
  for (const config::Origin& known : node_.config().origins) {
    if (origin_id(known.name) == origin) return known.name;
  }
  return {};
}

size_t GatewayEnd::lost_outcomes() const {
  const auto runs = live_runs();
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
