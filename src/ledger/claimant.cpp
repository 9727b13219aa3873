#include "ledger/claimant.hpp"

#include "identity/profile.hpp"
#include "ledger/roster.hpp"
#include "node/node.hpp"

namespace seawall::ledger {

Claimant::Claimant(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config,
                   const node::Directories& directories, std::optional<ipc::ShardId> shard, size_t owners)
    : config_(config),
      run_(owner_run(mesh.run(), shard)),
      origin_(origin_id(config.find_gateway(mesh.self())->origin)),
      keyring_(Keyring::load(directories.config / identity::files::kLedgerKey)),
      courier_(mesh),
      live_owners_(mesh),
      unsent_(directories.runtime / "ledger-unsent", run_, owners),
      owner_(run_,
             {.reachable = [this](NodeId id) { return courier_.reaches({id, mesh::kVoterLane}); },
              .send = [this](NodeId to,
                             std::string_view batch) { courier_.send({to, mesh::kVoterLane}, batch); },
              .on_attempt = [this](const Attempt& attempt) { unsent_.add(attempt); }},
             owners),
      inquiries_(run_, courier_, live_owners_, owner_),
      flush_(loop, flush_period(owners * config.gateways().size()), [this] {
        owner_.flush();
        on_work();
      }) {
  mesh.on_lane([this](const mesh::Peer& peer) {
    if (peer.lane != mesh::kVoterLane) return;
    owner_.handle_session(peer.id);
    flush_.request();
  });
}

void Claimant::follow(const Roster& roster) {
  if (!courier_.follow(roster)) return;
  owner_.set_layout(Layout(roster));
  if (owner_.layout().all_voters().empty()) return;
  for (const Attempt& orphan : unsent_.take_orphans()) owner_.settle({orphan}, State::released);
  flush_.request();
}

void Claimant::receive(const mesh::Peer& from, const Envelope& envelope) {
  if (envelope.kind == Kind::inquiry) inquiries_.receive(from.address(), as_bytes(envelope.body));
  if (envelope.kind == Kind::reply) owner_.handle_reply(from.id, envelope.body, Clock::now());
  if (envelope.kind == Kind::owners) {
    for (const Owners owners = parse<Owners>(envelope.body).value_or(Owners());
         const auto& gateway : owners.gateways())
      live_owners_.learn(gateway);
  }
  flush_.request();
}

void Claimant::tick(Instant now) {
  owner_.tick(now);
  inquiries_.tick(now);
  if (!is_idle()) flush_.request();
}

void Claimant::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  KeyedRequest former = request;
  former.service = request.former_service;
  former.account = request.former_account;
  if (former.service.empty() || former == request) return claim_one(request, std::move(on_decision));

  // Both at once, so that the change costs no round trip. A claim that is not passed on is released.
  const auto decisions = std::make_shared<std::array<std::optional<Decision>, 2>>();
  const auto gather = [decisions, on_decision = std::move(on_decision)](size_t index, Decision decision) {
    (*decisions)[index] = std::move(decision);
    if (!(*decisions)[1 - index]) return;
    auto [present, earlier] = std::exchange(*decisions, {});
    if (present->claim && !earlier->claim) return on_decision(std::move(*earlier));
    if (present->claim) present->claim->join(std::move(*earlier->claim));
    on_decision(std::move(*present));
  };
  claim_one(request, std::bind_front(gather, 0));
  claim_one(former, std::bind_front(gather, 1));
}

void Claimant::claim_one(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  Attempt attempt{.key = keyring_.key_of(request), .origin = origin_, .request = Request::claim};
  attempt.set_binding(keyring_.binding_of(request));
  const auto& services = config_.gateway.services;
  const auto service = services.find(std::string(request.service));
  try_claim({.attempt = attempt,
             .note = keyring_.seal_note(attempt.key, request, static_cast<std::uint32_t>(std::time(nullptr))),
             .start = Clock::now(),
             .on_decision = std::move(on_decision),
             .is_repeatable = service != services.end() && service->second.keys.repeat_lost});
}

void Claimant::try_claim(Case claim) {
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
void Claimant::weigh(Case claim, Finding finding) {
  const auto is_alive = [this](std::uint64_t run) { return live_owners_.locate(run).has_value(); };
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
void Claimant::repeat(Case claim, Finding finding) {
  if (running_at(finding.rivals)) return conclude(claim, Verdict::running, {});
  const std::optional<OriginId> origin =
      finding.majority_heard ? origin_for_repeat(finding.rivals) : std::nullopt;
  if (!origin || name_of(*origin).empty() || claim.attempt.request == Request::repeat)
    return conclude(claim, Verdict::outcome_lost, {});
  if (origin != origin_) return conclude(claim, Verdict::run_elsewhere, std::move(finding));
  claim.attempt.request = Request::repeat;
  try_claim(std::move(claim));
}

void Claimant::conclude(const Case& claim, Verdict verdict, Finding finding) {
  ++verdicts_[static_cast<size_t>(verdict)];
  if (verdict == Verdict::proceed) claim_time_ += Clock::now() - claim.start;
  Decision decision{.verdict = verdict};
  if (finding.won) decision.claim.emplace(weak_from_this(), std::move(*finding.won));
  if (verdict == Verdict::replay) decision.answer = std::move(finding.answer);
  if (verdict == Verdict::run_elsewhere) decision.origin = name_of(leading_attempt(finding.rivals)->origin);
  claim.on_decision(std::move(decision));
}

void Claimant::look_up(const Key& key, Owner::OnFinding on_finding) {
  owner_.look_up(key, std::move(on_finding), Clock::now());
  flush_.request();
}

void Claimant::settle(const Ticket& ticket, State state, std::string_view answer) {
  const std::string sealed =
      state == State::answered ? keyring_.seal(ticket.attempt.key, ticket.attempt.binding(), answer) : "";
  owner_.settle(ticket, state, sealed);
  flush_.request();
}

std::optional<std::string> Claimant::running_at(const Attempts& attempts) const {
  for (const Attempt& attempt : attempts) {
    const auto owner =
        attempt.state == State::claimed ? live_owners_.locate(attempt.owner_run) : std::nullopt;
    if (const config::Member* member = owner ? config_.find_member(owner->node) : nullptr)
      return member->name;
  }
  return std::nullopt;
}

std::string Claimant::name_of(OriginId origin) const {
  for (const config::Origin& known : config_.origins) {
    if (origin_id(known.name) == origin) return known.name;
  }
  return {};
}

Tally Claimant::take_tally() {
  Tally tally;
  for (std::uint64_t& count : verdicts_) tally.add_verdicts(std::exchange(count, 0));
  tally.set_claim_ns(std::exchange(claim_time_, {}) / 1ns);
  tally.set_pending(owner_.pending());
  return tally;
}

}  // namespace seawall::ledger
