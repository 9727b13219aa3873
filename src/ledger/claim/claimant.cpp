#include "ledger/claim/claimant.hpp"

#include "ledger/claim/origins.hpp"
#include "ledger/keys/use_marks.hpp"

namespace seawall::ledger {

Claimant::Claimant(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, const Path& runtime,
                   const Keyring& keyring, Readers readers, std::optional<ipc::ShardId> shard, size_t owners)
    : loop_(loop),
      mesh_(mesh),
      config_(config),
      read_status_(std::move(readers.status)),
      read_redirect_(std::move(readers.redirect)),
      run_(owner_run(mesh.self(), mesh.run(), shard)),
      keyring_(keyring),
      courier_(mesh),
      live_owners_(mesh),
      unsent_(runtime / "ledger-unsent", run_,
              Unsent::slots_for(
                  shard ? config.find_origin(config.find_gateway(mesh.self())->origin)->cap_rps : 0, owners)),
      leftovers_(runtime / "ledger-updates", run_, config.ledger.retention),
      owner_(run_,
             {.reachable = [this](NodeId id) { return courier_.reaches({id, mesh::kVoterLane}); },
              .send = [this](NodeId to,
                             std::string_view batch) { courier_.send({to, mesh::kVoterLane}, batch); },
              .on_attempt = [this](const Attempt& attempt) { unsent_.add(attempt); },
              .reaches_most_seats = [this] { return reaches_most_seats(); },
              .may_send = [this](NodeId voter) { return may_send(voter); },
              .is_own = [this](NodeId voter) { return voter == mesh_.self(); }},
             owners),
      inquiries_(run_, courier_, live_owners_, owner_),
      flush_(loop, flush_period(owners * config.gateways().size()), [this] { flush_now(); }) {
  mesh.on_lane([this](const mesh::Peer& peer) {
    if (peer.lane != mesh::kVoterLane) return;
    owner_.handle_session(peer.id);
    flush_.request();
  });
  configure();
}

void Claimant::flush_now() {
  owner_.flush();
  on_work();
}

void Claimant::configure() {
  owner_.set_retention(retention());
  editions_.configure(config_, config_.find_gateway(mesh_.self())->origin);
}

bool Claimant::reaches_most_seats() const {
  const auto is_reachable = [this](NodeId id) { return id == mesh_.self() || courier_.reaches(id); };
  return seats_.count() == 0 || seats_.have_majority(is_reachable);
}

void Claimant::survey_slack() {
  slack_.survey(owner_.layout(), [this](NodeId voter) {
    const mesh::Peer* peer = mesh_.find_lane({voter, mesh::kVoterLane});
    return peer != nullptr && peer->reachable ? std::optional(peer->round_trip) : std::nullopt;
  });
}

bool Claimant::may_send(NodeId voter) {
  const std::optional<Instant> later = slack_.take_turn(voter, Clock::now());
  if (later) held_batches_.set_no_later_than(*later);
  return !later;
}

void Claimant::follow(const Roster& roster) {
  if (!courier_.follow(roster)) return;
  seats_ = Seats(roster);
  rosters_retention_ = roster.retention_s() * 1s;
  owner_.set_retention(retention());
  editions_.follow(roster.key_record());
  owner_.set_layout(Layout(roster));
  survey_slack();
  if (owner_.layout().all_voters().empty()) return;
  for (const Attempt& orphan : unsent_.take_orphans()) owner_.settle({orphan}, State::released);
  const std::string adopted = leftovers_.take_adopted();
  for (std::string_view rest = adopted; const auto update = take_item(rest);) {
    const auto voters = owner_.layout().voters(range_of(update->attempt.key));
    owner_.settle({.attempt = update->attempt, .asked = {voters.begin(), voters.end()}},
                  update->attempt.state, update->blob);
  }
  flush_.request();
}

void Claimant::leave_updates() {
  owner_.copy_updates([this](const Item& update) { leftovers_.add(update); });
}

void Claimant::receive(const mesh::Peer& from, const Envelope& envelope) {
  if (const auto roster = is_roster(envelope.kind) ? courier_.read(from, envelope) : std::nullopt)
    follow(*roster);
  if (envelope.kind == Kind::inquiry) inquiries_.receive(from.address(), as_bytes(envelope.body));
  if (envelope.kind == Kind::reply) owner_.handle_reply(from.id, envelope.body, Clock::now());
  flush_.request();
}

void Claimant::tick(Instant now) {
  survey_slack();
  owner_.tick(now);
  inquiries_.tick(now);
  if (leftovers_.awaits_delivery() && !owner_.has_unstored_updates()) leftovers_.mark_delivered();
  if (!is_idle()) flush_.request();
}

// The request may be a retry, and only the right secret would find its key.
void Claimant::seek_evidence(const KeyedRequest& request) {
  constexpr size_t kMaxLookUps = 1000;
  if (!editions_.is_in_doubt() || owner_.pending() >= kMaxLookUps) return;
  const auto on_finding = [this](const Finding& finding) { has_found_key_ |= !finding.rivals.empty(); };
  owner_.look_up(keyring_.key_of(request), on_finding, Clock::now());
  flush_.request();
}

void Claimant::refuse(std::function<void(Decision)> on_decision) {
  post(loop_, lifetime_.guard([this, claim = Case{.on_decision = std::move(on_decision)}] {
    conclude(claim, Verdict::unavailable, {});
    on_work();
  }));
}

void Claimant::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  const Instant now = Clock::now();
  const KeyEditions::Edition* edition = editions_.admit(request);
  if (edition == nullptr) {
    seek_evidence(request);
    return refuse(std::move(on_decision));
  }
  Attempt attempt{.key = keyring_.key_of(request),
                  .origin = edition->origin_under(request.service),
                  .request = request.only_looks ? Request::look : Request::claim};
  attempt.set_binding(keyring_.binding_of(request));
  std::vector<std::string> earlier_bindings;
  for (const std::string_view credential : request.earlier_credentials) {
    KeyedRequest earlier = request;
    earlier.credential = credential;
    earlier_bindings.push_back(keyring_.binding_of(earlier));
  }
  if (!request.earlier_body.empty()) {
    KeyedRequest earlier = request;
    earlier.body = request.earlier_body;
    earlier_bindings.push_back(keyring_.binding_of(earlier));
  }
  try_claim({.attempt = attempt,
             .note = keyring_.seal_note(attempt.key, request, static_cast<std::uint32_t>(std::time(nullptr))),
             .start = now,
             .on_decision = std::move(on_decision),
             .edition = edition,
             // The rest of a long body goes to the application before it can be compared.
             .is_repeatable = edition->repeat_lost && !request.is_partial && !request.only_looks,
             .earlier_bindings = std::move(earlier_bindings),
             .walk = {{std::string(request.host), std::string(request.target), std::string(request.cookies)}},
             .may_seek_challenge = request.may_seek_challenge,
             .holds = request.holds,
             .extends_chain = request.extends_chain});
}

std::string_view Claimant::Case::binding_beside(const Attempt* rival) const {
  std::string_view nearest = attempt.binding();
  if (rival == nullptr) return nearest;
  for (const std::string& earlier : earlier_bindings) {
    const auto fits = std::bind_front(&Keyring::same_content, rival->binding());
    if (earlier == rival->binding() || (fits(earlier) && !fits(nearest))) nearest = earlier;
  }
  return nearest;
}

void Claimant::try_claim(Case claim) {
  const Attempt attempt = claim.attempt;
  std::string note = claim.note;
  const Owner::Answers answers = claim.answers;
  std::shared_ptr<Holds> holds = claim.holds;
  owner_.claim(
      attempt, std::move(note),
      [this, claim = std::move(claim)](Finding finding) mutable {
        weigh(std::move(claim), std::move(finding));
      },
      Clock::now(), answers, std::move(holds));
  flush_.request();
}

void Claimant::note_rivals(Case& claim, const Attempts& attempts) const {
  for (const Attempt& rival : attempts) {
    if (!rival.holds_key()) continue;
    Rivals& rivals = claim.rivals ? *claim.rivals : claim.rivals.emplace();
    rivals.have_other_host &= Keyring::covers_all_fields(rival.binding()) &&
                              !Keyring::same_host(rival.binding(), claim.attempt.binding());
    rivals.are_unrelated &= Keyring::are_unrelated(rival.binding(), claim.attempt.binding());
    rivals.are_twins &= std::ranges::any_of(config_.origins, [&](const config::Origin& origin) {
      return rival.sent_from() == claim.edition->guest_at(origin_id(origin.name));
    });
  }
}

// Voters that are behind may still show the claim of a request that was refused or declined. Only its owner
// can tell.
void Claimant::weigh(Case claim, Finding finding) {
  // A gateway with an old roster, or none, hears the record only on the way to its votes.
  if (claim.edition->conflicts) {
    if (finding.won) settle(*finding.won, State::released);
    return conclude(claim, Verdict::unavailable, {});
  }
  if (finding.won && claim.attempt.request == Request::repeat && has_new_rival(claim, finding.rivals)) {
    settle(*finding.won, State::released);
    return conclude(claim, Verdict::running, {});
  }
  if (finding.won && !claim.walk.may_run && claim.attempt.request == Request::claim) {
    settle(*finding.won, State::released);
    return conclude(claim, Verdict::mismatch, {});
  }
  note_rivals(claim, finding.rivals);
  const auto is_alive = [this](std::uint64_t run) { return live_owners_.locate(run).has_value(); };
  const Attempt* rival = deciding_attempt(finding.rivals, is_alive);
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
  if (move.kind == Move::Kind::ask_majority || needs_majority(verdict, finding)) {
    if (claim.answers == Owner::Answers::of_a_majority || rival->state != State::answered)
      return conclude(claim, Verdict::unavailable, {});
    claim.answers = Owner::Answers::of_a_majority;
    return try_claim(std::move(claim));
  }
  if (move.kind == Move::Kind::follow) return follow_redirect(std::move(claim), finding.rivals);
  if (move.kind == Move::Kind::replay)
    return conclude(claim, Verdict::replay, {.answer = std::move(move.answer)});
  if (move.kind == Move::Kind::look_further)
    return look_for_follower(std::move(claim), finding.rivals, stored_status(finding));
  if (!may_be_stale) return conclude(claim, verdict, std::move(finding));
  ask_owner(std::move(claim), *rival);
}

// Of many copies that race, one after another may turn out to have yielded.
void Claimant::ask_owner(Case claim, const Attempt& rival) {
  static constexpr Duration kLongestRace = 3s;
  inquiries_.ask(
      rival, Clock::now(), [this, rival, claim = std::move(claim)](Inquiries::Outcome outcome) mutable {
        using enum Inquiries::Outcome;
        const auto is_rival = [&](const Attempt& known) { return known.is_same(rival); };
        if (outcome == settled && std::ranges::none_of(claim.settled_rivals, is_rival)) {
          if (!claim.settled_rivals.empty() && Clock::now() - claim.start > kLongestRace)
            return conclude(claim, Verdict::running, {});
          claim.settled_rivals.push_back(rival);
          return try_claim(std::move(claim));
        }
        // Even one that differs must wait, since it may follow a redirect that is still being sent.
        conclude(claim, outcome == open || outcome == out_of_reach ? Verdict::running : Verdict::unavailable,
                 {});
      });
}

// One voter's word is enough only for an answer that nobody can have set aside since. A mismatch advises a
// new key, so it must rest on nothing less.
bool Claimant::needs_majority(Verdict verdict, const Finding& finding) const {
  const Attempt* rival = leading_attempt(finding.rivals);
  if (finding.majority_heard || rival == nullptr) return false;
  if (owner_.is_overdue(rival)) return true;
  if (rival->state != State::answered) return verdict == Verdict::mismatch || rival->is_supplied();
  const bool is_opened = verdict == Verdict::replay && read_status_;
  return rival->is_supplied() ||
         is_failure(is_opened ? read_status_(finding.answer) : stored_status(finding));
}

Move Claimant::walk_on(Walk& walk, Verdict verdict, const Finding& finding, bool is_running) const {
  const auto read_redirect = [&](const Destination& destination) {
    return read_redirect_(stored_answer(finding).value(), destination);
  };
  return judge_step(walk,
                    {verdict, stored_status(finding), is_running, finding.majority_heard, read_redirect});
}

std::optional<std::string> Claimant::stored_answer(const Finding& finding) const {
  const Attempt* leading = leading_attempt(finding.rivals);
  if (leading == nullptr) return std::nullopt;
  return keyring_.open(leading->key, leading->binding(), finding.answer);
}

std::optional<int> Claimant::stored_status(const Finding& finding) const {
  const auto answer = read_status_ ? stored_answer(finding) : std::nullopt;
  return answer ? read_status_(*answer) : std::nullopt;
}

// The request may belong further down a chain of redirects.
void Claimant::look_for_follower(Case claim, Attempts rivals, std::optional<int> status) {
  const Key next = keyring_.key_after_redirect(claim.attempt.key);
  owner_.look_up(
      next,
      [this, claim = std::move(claim), rivals = std::move(rivals), status](const Finding& finding) mutable {
        const State state = leading_attempt(rivals)->state;
        const bool is_last = leading_attempt(finding.rivals) == nullptr;
        if (is_last && !(claim.extends_chain && may_be_followed(status)))
          return conclude(
              claim, finding.majority_heard ? verdict_at_end(claim.walk, state) : Verdict::unavailable, {});
        pass_step(claim.walk, state, status.has_value());
        claim.walk.may_run = is_last;
        follow_redirect(std::move(claim), rivals);
      },
      Clock::now());
  flush_.request();
}

// The application may have acted before it redirected, so that request keeps its key and its answer.
void Claimant::follow_redirect(Case claim, const Attempts& rivals) {
  const Keyring::Note note = keyring_.open_note(claim.attempt.key, claim.note).value();
  claim.attempt.key = keyring_.key_after_redirect(claim.attempt.key);
  claim.note = keyring_.seal_note(
      claim.attempt.key, {.service = note.service, .key = note.key, .account = note.account}, note.unix_s);
  claim.settled_rivals.clear();
  claim.answers = Owner::Answers::of_any_voter;
  claim.redirects.push_back(successor_of(rivals));
  try_claim(std::move(claim));
}

// Voters let any repeat join that has its origin's name. Of two that race, one is shown the other.
bool Claimant::has_new_rival(const Case& repeat, const Attempts& rivals) const {
  const auto is_new = [&](const Attempt& rival) { return rival.is_open() && !is_superseded(rival, rivals); };
  return std::ranges::any_of(rivals, is_new) || !are_all_from(config_, repeat.edition->origin, rivals);
}

// The repeat is a claim of its own, so the key stays with that origin even if the lost attempt never won.
void Claimant::repeat(Case claim, Finding finding) {
  if (running_at(finding.rivals)) return conclude(claim, Verdict::running, {});
  const bool is_same_request = std::ranges::all_of(finding.rivals, [&](const Attempt& rival) {
    return !rival.holds_key() || rival.binding() == claim.binding_beside(&rival);
  });
  const std::optional<OriginId> origin =
      finding.majority_heard && is_same_request ? origin_for_repeat(finding.rivals) : std::nullopt;
  if (!origin || claim.attempt.request == Request::repeat) return conclude(claim, Verdict::outcome_lost, {});
  if (origin != claim.attempt.origin) {
    const bool is_known = claim.attempt.origin == claim.edition->origin &&
                          find_origin_for_repeat(config_, finding.rivals) != nullptr;
    return conclude(claim, is_known ? Verdict::run_elsewhere : Verdict::outcome_lost, std::move(finding));
  }
  if (!are_all_from(config_, claim.edition->origin, finding.rivals))
    return conclude(claim, Verdict::outcome_lost, {});
  // Each voter gets these before the ask.
  for (const Attempt& rival : finding.rivals) {
    if (rival.is_open()) owner_.settle({supersede(rival)}, State::freed);
  }
  claim.attempt.request = Request::repeat;
  try_claim(std::move(claim));
}

void Claimant::conclude(const Case& claim, Verdict verdict, Finding finding) {
  if (verdict == Verdict::mismatch) verdict = claim.walk.as_misfit;
  const bool is_withdrawn = claim.holds && claim.holds->is_withdrawn;
  if (claim.attempt.request != Request::look && !is_withdrawn) ++verdicts_[static_cast<size_t>(verdict)];
  if (verdict == Verdict::proceed) claim_time_ += Clock::now() - claim.start;
  std::vector<Attempt> records;
  if (finding.won) {
    finding.won->use_mark = &claim.edition->mark;
    finding.won->records = records = records_of_chain(claim.redirects, finding.won->attempt);
  }
  Decision decision{.verdict = verdict, .rivals = claim.rivals, .follows_redirect = !claim.redirects.empty()};
  if (finding.won) decision.claim.emplace(weak_from_this(), std::move(*finding.won));
  if (verdict == Verdict::replay) decision.answer = std::move(finding.answer);
  if (verdict == Verdict::run_elsewhere)
    decision.origin = find_origin_for_repeat(config_, finding.rivals)->name;
  if (records.empty()) return claim.on_decision(std::move(decision));
  decide_once_stored(records, std::move(decision), claim.on_decision);
}

// Only the redirects lead to the follower's key, so they must not expire before its claim or its outcome.
std::vector<Attempt> Claimant::records_of_chain(std::vector<Attempt> redirects, const Attempt& follower) {
  if (redirects.empty()) return {};
  // The numbers are unlike those of an earlier follower's copies.
  for (Attempt& redirect : redirects) redirect.number += 2 * follower.number;
  Attempt way_back = new_record(keyring_.way_back_from(follower.key));
  way_back.set_binding(as_text(redirects.front().key));
  redirects.push_back(way_back);
  return redirects;
}

void Claimant::decide_once_stored(const std::vector<Attempt>& records, Decision decision,
                                  std::function<void(Decision)> on_decision) {
  struct Progress {
    size_t left;
    Decision decision;
    std::function<void(Decision)> on_decision;
  };
  const auto progress =
      std::make_shared<Progress>(records.size(), std::move(decision), std::move(on_decision));
  const auto on_read = [progress](const Finding& read) {
    if (!read.is_stored) progress->decision = {Verdict::unavailable};
    if (--progress->left == 0) progress->on_decision(std::move(progress->decision));
  };
  for (const Attempt& record : records) {
    owner_.settle({record}, State::done);
    Attempt sought = record;
    sought.state = State::done;
    owner_.read_back(sought, on_read, Clock::now(), true);
  }
  flush_.request();
}

void Claimant::look_up(const Key& key, Owner::OnFinding on_finding) {
  owner_.look_up(key, std::move(on_finding), Clock::now(), Owner::Answers::of_a_majority);
  flush_.request();
}

// The number after its own is for its copy.
Attempt Claimant::new_record(const Key& key) {
  return {.key = key, .owner_run = run_, .number = kSuccessorStep + 2 * ++records_, .state = State::done};
}

void Claimant::follow(const Briefing& briefing) {
  live_owners_.follow(briefing);
  heavy_sources_.assign(briefing.heavy_sources().begin(), briefing.heavy_sources().end());
}

void Claimant::settle(const Ticket& ticket, State state, std::string_view answer,
                      std::optional<std::uint64_t> source) {
  std::string sealed =
      state == State::answered ? keyring_.seal(ticket.attempt.key, ticket.attempt.binding(), answer) : "";
  if (source && sealed.size() > Outbox::kUsualAnswerBytes) {
    if (std::ranges::binary_search(heavy_sources_, *source)) {
      ++answers_over_share_;
      state = State::done;
      sealed.clear();
    } else {
      long_answer_bytes_[*source] += sealed.size();
    }
  }
  if (state != State::released) mark_use(ticket);
  owner_.settle(ticket, state, sealed);
  // Nothing that they may report could lead a success, except at a node of 0.5.0.
  if (state == State::answered && !ticket.attempt.has_failed()) {
    for (const Attempt& earlier : ticket.superseded) owner_.settle({earlier}, State::freed);
  }
  // A copy that is freed makes room for the next follower's, and only a new one starts a new retention.
  for (Attempt record : ticket.records) {
    if (state != State::released) ++record.number;
    owner_.settle({record}, state == State::released ? State::freed : State::done);
  }
  flush_.request();
}

void Claimant::mark_use(const Ticket& ticket) {
  for (const std::uint64_t use : ticket.ended_uses) owner_.settle({mark_of(keyring_, use)}, State::done);
  UseMark* mark = ticket.use_mark;
  if (mark == nullptr || !mark->is_needed || Clock::now() < mark->renewed + 1s) return;
  mark->renewed = Clock::now();
  owner_.settle({mark_of(keyring_, mark->use)}, State::done);
}

void Claimant::renew_claims() {
  renewals_.tick([this](const Ticket& ticket) {
    mark_use(ticket);
    owner_.renew(ticket.attempt);
    for (const Attempt& record : ticket.records) owner_.settle({record}, State::done);
    flush_.request();
  });
}

std::optional<std::string> Claimant::running_at(const Attempts& attempts) const {
  for (const Attempt& attempt : attempts) {
    const auto owner =
        attempt.state == State::claimed ? live_owners_.locate(attempt.owner_run) : std::nullopt;
    if (!owner) continue;
    const config::Member* member = config_.find_member(owner->node);
    return member != nullptr ? member->name : live_owners_.name_of(owner->node);
  }
  return std::nullopt;
}

Tally Claimant::take_tally() {
  Tally tally;
  for (std::uint64_t& count : verdicts_) tally.add_verdicts(std::exchange(count, 0));
  tally.set_claim_ns(std::exchange(claim_time_, {}) / 1ns);
  tally.set_dropped_answers(owner_.take_dropped_answers() + std::exchange(answers_over_share_, 0));
  for (const auto& [source, bytes] : std::exchange(long_answer_bytes_, {}))
    (*tally.mutable_long_answer_bytes())[source] = bytes;
  tally.set_pending(owner_.pending());
  tally.set_has_found_key(std::exchange(has_found_key_, false));
  for (const std::uint64_t edition : editions_.take_used()) tally.add_editions(edition);
  return tally;
}

}  // namespace seawall::ledger
