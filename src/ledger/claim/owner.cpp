#include "ledger/claim/owner.hpp"

#include "ledger/storage/store.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kRepeatPeriod = 1s;
constexpr Duration kMaxQueueing = 1s;
constexpr size_t kFullBatchClaims = 32;
/// For each voter, over all owners of a gateway, and the least for one of them.
constexpr size_t kMaxUnconfirmedBytes = 64 << 20;
constexpr size_t kMinUnconfirmedBytes = 8 << 20;
/// Long answers may wait for all voters together up to so many times that.
constexpr size_t kLongAnswerRoom = 12;
constexpr Duration kSlow = 750ms;
/// After this, only votes that are already on their way are waited for. It outlasts the replacement of a
/// voter that has died.
constexpr Duration kAskingSpan = 3s;
/// With most seats out of reach no replacement would help, and a refusal is due within 2 s.
constexpr Duration kAskingSpanIfCutOff = 1500ms;
constexpr std::uint64_t kTicksUntilCutOff = 4;
/// A voter that replied so lately is taken to be within hearing.
constexpr Duration kFreshReply = 50ms;
/// A longer answer is fetched apart. The votes on all claims that may be pending must fit in a session.
constexpr std::int32_t kInlineAnswerBytes = 2048;

bool has(const auto& voters, NodeId voter) {
  return std::ranges::find(voters, voter) != voters.end();
}

/// Its answer may still be on its way to the voters that are to store it.
bool is_just_answered(const Attempt& attempt) {
  return attempt.state == State::answered_elsewhere && attempt.time_s < kClaimWindow / 1s;
}

/// As in leading_attempt(). Any order would do, so long as all owners use the same.
std::pair<std::uint64_t, std::uint64_t> rank_of(const Attempt& attempt) {
  return {attempt.owner_run, attempt.number};
}

bool is_outranked(const Attempt& own, const Attempts& others) {
  return std::ranges::any_of(others, [&](const Attempt& other) {
    return other.state == State::claimed && rank_of(other) > rank_of(own);
  });
}

}  // namespace

Witnesses Owner::Poll::voters(bool yes, bool no) const {
  Witnesses voters;
  for (const Ballot& ballot : ballots) {
    if ((yes && ballot.vote == Vote::Kind::yes) || (no && ballot.vote == Vote::Kind::no))
      voters.push_back(ballot.voter);
  }
  return voters;
}

bool Owner::Poll::is_beaten(const History& history) const {
  return std::ranges::any_of(ballots, [&](const Ballot& one) {
    Witnesses backers;
    for (const Ballot& ballot : ballots) {
      if (ballot.vote == Vote::Kind::no && ballot.backs == one.backs) backers.push_back(ballot.voter);
    }
    return history.is_quorum(backers);
  });
}

Owner::Owner(std::uint64_t run, Links links, size_t owners)
    : run_(run),
      links_(std::move(links)),
      max_unconfirmed_bytes_(std::max(kMaxUnconfirmedBytes / owners, kMinUnconfirmedBytes)),
      throttle_(owners) {}

void Owner::set_layout(Layout layout) {
  for (Range range = 0; range < kRangeCount; ++range) {
    if (layout.open_term(range).number != layout_.open_term(range).number) failing_.reset(range);
  }
  redirect_updates(std::exchange(layout_, std::move(layout)));
  pending_.for_each([this](std::uint64_t, Poll& poll) {
    if (poll.ticket.attempt.stamp == layout_.open_term(poll.range()).number) return;
    enter_open_term(poll);
    ask_voters(poll);
  });
}

// A voter that joins may have read the others' logs before an update on its way gets there, and nobody reads
// the log of one that has left. So the update goes to the first, or to all who remain.
void Owner::redirect_updates(const Layout& earlier) {
  std::vector<std::pair<NodeId, std::string>> unstored;
  unstored.reserve(outboxes_.size());
  for (const auto& [voter, outbox] : outboxes_) unstored.emplace_back(voter, outbox.unstored());
  std::erase_if(outboxes_, [&](const auto& outbox) { return !layout_.all_voters().contains(outbox.first); });
  std::set<std::tuple<NodeId, std::uint64_t, std::uint64_t, State>> redirected;
  for (const auto& [addressee, bytes] : unstored) {
    for (std::string_view updates = bytes; const auto update = take_item(updates);) {
      const Range range = range_of(update->attempt.key);
      const bool has_left = !layout_.lists(addressee, range);
      for (const NodeId voter : layout_.voters(range)) {
        const bool is_needed = has_left || !earlier.lists(voter, range);
        const auto& attempt = update->attempt;
        if (is_needed && redirected.emplace(voter, attempt.owner_run, attempt.number, attempt.state).second)
          tell(voter, attempt, update->blob);
      }
    }
  }
}

void Owner::claim(const Attempt& attempt, std::string note, OnFinding on_finding, Instant now,
                  Answers answers, std::shared_ptr<Holds> holds) {
  Ticket ticket{attempt, std::move(holds)};
  if (queue_.empty() && has_room() && !ticket.is_withdrawn()) {
    start(std::move(ticket), std::move(note), std::move(on_finding), now, answers);
  } else {
    queue_.push_back({std::move(ticket), std::move(note), std::move(on_finding), now, answers});
  }
}

void Owner::look_up(const Key& key, OnFinding on_finding, Instant now, Answers answers) {
  start({{.key = key, .request = Request::look}}, {}, std::move(on_finding), now, answers);
}

void Owner::read_back(const Attempt& attempt, OnFinding on_finding, Instant now, bool may_lack_room) {
  look_up(attempt.key, std::move(on_finding), now);
  pending_.find(pending_.newest())->may_lack_room = may_lack_room;
  Attempt& sought = pending_.find(pending_.newest())->sought.emplace(attempt);
  if (sought.state == State::answered) sought.state = State::answered_elsewhere;  // as votes may show it
}

void Owner::start(Ticket ticket, std::string note, OnFinding on_finding, Instant now, Answers answers) {
  Poll& poll = pending_.add();
  poll.ticket = std::move(ticket);
  poll.testimony = {};
  poll.finding = {};
  poll.sought.reset();
  poll.ticket.attempt.owner_run = run_;
  poll.ticket.attempt.number = pending_.newest();
  poll.note = std::move(note);
  poll.began = now;
  poll.answers = answers;
  poll.on_finding = std::move(on_finding);
  poll.is_probing = !poll.only_looks();
  set_stranded(poll, ticks_cut_off_[poll.range()] > 0);
  if (!poll.only_looks()) links_.on_attempt(poll.ticket.attempt);
  if (!poll.only_looks() && poll.ticket.holds) ++poll.ticket.holds->attempts;
  enter_open_term(poll);
  ask_voters(poll);
  unflushed_asks_ += poll.ballots.size();
  if (unflushed_asks_ >= kFullBatchClaims * layout_.all_voters().size()) flush();
}

void Owner::enter_open_term(Poll& poll) {
  poll.ticket.attempt.stamp = layout_.open_term(poll.range()).number;
  poll.ballots.clear();
  fetches_.end(poll.ticket.attempt.number);
  for (const NodeId voter : layout_.voters(poll.range())) poll.ballots.push_back({{{voter}}});
}

void Owner::set_stranded(Poll& poll, bool is_stranded) {
  if (std::exchange(poll.is_stranded, is_stranded) != is_stranded) is_stranded ? ++stranded_ : --stranded_;
}

bool Owner::has_room() const {
  return throttle_.allows_another(pending_.size() - stranded_);
}

void Owner::survey_reach() {
  if (std::ranges::all_of(layout_.all_voters(), links_.reachable) && links_.reaches_most_seats())
    return ticks_cut_off_.fill(0);
  const auto can_be_known = [this](const Term& term) {
    return std::ranges::count_if(term.members, links_.reachable, &Member::node) + term.quorum >
           term.members.size();
  };
  const bool reaches_seats = links_.reaches_most_seats();
  for (Range range = 0; range < kRangeCount; ++range) {
    const bool is_reached = reaches_seats && std::ranges::all_of(layout_.history(range).terms, can_be_known);
    ticks_cut_off_[range] = is_reached ? 0 : ticks_cut_off_[range] + 1;
  }
}

bool Owner::is_cut_off(Range range) const {
  return ticks_cut_off_[range] >= kTicksUntilCutOff;
}

bool Owner::congested(NodeId voter) {
  return outboxes_[voter].unconfirmed_bytes() > max_unconfirmed_bytes_;
}

bool Owner::usable(NodeId voter) {
  return links_.reachable(voter) && !congested(voter);
}

bool Owner::hears_a_voter(const Poll& poll) {
  return std::ranges::any_of(layout_.voters(poll.range()), [&](NodeId voter) {
    return outboxes_[voter].last_reply() >= poll.began - kFreshReply || links_.is_own(voter);
  });
}

// A claim that is sent into silence may hold its key, and learns nothing of earlier attempts.
void Owner::ask_voters(Poll& poll) {
  poll.is_probing = poll.is_probing && !hears_a_voter(poll);
  if (poll.is_probing) probing_.insert(poll.ticket.attempt.number);
  for (Ballot& ballot : poll.ballots) {
    const NodeId voter = ballot.voter.member.node;
    if (ballot.awaited || !usable(voter)) continue;
    if (poll.is_probing) {
      outboxes_[voter].probe();
      continue;
    }
    ballot.awaited = true;
    poll.ticket.holders.push_back(voter);
    if (!has(poll.ticket.asked, voter)) poll.ticket.asked.push_back(voter);
    outboxes_[voter].add_ask(with_answer_limit(poll.ticket.attempt, kInlineAnswerBytes), poll.note);
  }
}

void Owner::ask_after_probes() {
  for (const std::uint64_t number : std::exchange(probing_, {})) {
    if (Poll* poll = pending_.find(number); poll != nullptr && poll->is_probing) ask_voters(*poll);
  }
}

void Owner::settle(const Ticket& ticket, State state, std::string_view answer) {
  const bool is_ours = ticket.attempt.owner_run == run_;
  if (is_ours) won_.erase(ticket.attempt.number);
  if (ticket.holds) state == State::released ? releases_.await(ticket) : ticket.holds->end_one();
  const auto voters = layout_.voters(range_of(ticket.attempt.key));
  // A voter that was not asked may have copied the claim, and a key must not stay held for want of a release.
  const bool all_should_hear = (state == State::released && !ticket.asked.empty()) || !is_ours;

  Attempt update = ticket.attempt;
  update.request = Request::update;
  update.state = state;
  if (state != State::answered) answer = {};
  if (copy_) copy_({update, answer});
  for (const NodeId voter : voters) {
    if (!has(ticket.asked, voter) && (all_should_hear ? congested(voter) : !usable(voter))) continue;
    tell(voter, update, answer);
  }
}

void Owner::renew(Attempt claim) {
  claim.request = Request::update;
  for (const NodeId voter : layout_.voters(range_of(claim.key))) {
    if (usable(voter)) tell(voter, claim, {});
  }
}

void Owner::copy_updates(std::function<void(const Item&)> copy) {
  copy_ = std::move(copy);
  std::set<std::tuple<std::uint64_t, std::uint64_t, State>> copied;
  for (const auto& [voter, outbox] : outboxes_) {
    const std::string bytes = outbox.unstored();
    for (std::string_view updates = bytes; const auto update = take_item(updates);) {
      const Attempt& attempt = update->attempt;
      if (copied.emplace(attempt.owner_run, attempt.number, attempt.state).second) copy_(*update);
    }
  }
}

// A voter that is told only the outcome copies the answer from any other that has it.
void Owner::tell(NodeId voter, Attempt update, std::string_view answer) {
  Outbox& outbox = outboxes_[voter];
  if (answer.size() > Outbox::kUsualAnswerBytes &&
      outbox.long_answer_bytes() * layout_.all_voters().size() > kLongAnswerRoom * max_unconfirmed_bytes_) {
    ++dropped_answers_;
    update.state = State::done;
    answer = {};
  }
  outbox.add_update(update, answer);
}

void Owner::handle_reply(NodeId from, std::string_view reply, Instant now) {
  const auto head = take<ReplyHead>(reply);
  if (!head || head->batch.owner_run != run_) return;
  if (const auto outbox = outboxes_.find(from); outbox != outboxes_.end()) {
    outbox->second.handle_reply(*head, now,
                                [&](std::string_view updates) { releases_.confirm(from, updates, layout_); });
  }
  ask_after_probes();

  while (const auto vote = take<Vote>(reply)) {
    Poll* poll = pending_.find(vote->number);
    if (poll != nullptr && poll->ticket.attempt.stamp != vote->term) poll = nullptr;
    bool has_outcome = false;
    bool has_sought = false;
    bool is_full = vote->rivals >= storage::kMaxGroup;
    std::uint32_t offered = 0;
    std::pair<std::uint64_t, std::uint64_t> backs;
    for (std::uint32_t i = 0; i < vote->rivals; ++i) {
      const auto rival = take_item(reply);
      if (!rival) return;
      is_full &= rival->attempt.holds_key();
      has_outcome |= rival->attempt.holds_key() && !rival->attempt.is_open();
      if (rival->attempt.holds_key()) backs = std::max(backs, rank_of(rival->attempt));
      offered = std::max(offered, offered_bytes(*rival));
      if (poll == nullptr) continue;
      has_sought |= poll->sought && rival->attempt.is_same(*poll->sought) &&
                    rival->attempt.state >= poll->sought->state;
      poll->testimony.learn(*rival);
    }
    if (poll == nullptr) continue;
    if (vote->rivals > 0) poll->finding.rivals = poll->testimony.rivals(retention_);
    auto* ballot =
        std::ranges::find(poll->ballots, from, [](const Ballot& one) { return one.voter.member.node; });
    if (ballot == poll->ballots.end()) continue;
    Ticket::Voters& holders = poll->ticket.holders;
    if (vote->kind != Vote::Kind::yes && has(holders, from)) holders.erase(std::ranges::find(holders, from));
    *ballot = {.voter = {{from, head->voter_run}, vote->complete},
               .vote = vote->kind,
               .shows_open = vote->kind == Vote::Kind::no && !has_outcome,
               .has_sought = has_sought || (is_full && poll->may_lack_room),
               .offered_bytes = offered,
               .cast = now,
               .backs = backs};
    if (fetches_.source_of(vote->number) == from) fetches_.end(vote->number);
    review(vote->number, now);
  }
  start_fetches();
  start_queued(now);
}

bool Owner::awaits_votes(const Poll& poll) const {
  return std::ranges::any_of(poll.ballots, [&](const Ballot& ballot) {
    return (ballot.awaited || poll.is_probing) && links_.reachable(ballot.voter.member.node);
  });
}

bool Owner::is_tired(const Poll& poll, Instant now) const {
  return now - poll.began >= (is_cut_off(poll.range()) ? kAskingSpanIfCutOff : kAskingSpan);
}

// All within reach have voted, and the attempt has not won. Is it worth asking them again?
bool Owner::should_wait(const Poll& poll, bool heard, Instant now) const {
  const Attempt* rival = leading_attempt(poll.finding.rivals);
  const bool tired = is_tired(poll, now);
  const bool is_claimed = rival != nullptr && rival->state == State::claimed;
  // Attempts that split the vote would wait for each other, and give up together. So all but one yield at
  // once.
  if (is_claimed && heard && !poll.only_looks() && !poll.is_beaten(layout_.history(poll.range())))
    return !tired && !is_outranked(poll.ticket.attempt, poll.finding.rivals);
  // A client hears of a refusal or an answer before the voters do, so a prompt retry can overtake the news.
  // So can the copy of a redirect.
  const bool lags =
      rival != nullptr && (is_just_answered(*rival) || open_original(*rival, poll.finding.rivals) != nullptr);
  if ((is_claimed || lags) && now - poll.began < kSlow) return true;
  return !tired && (heard ? rival == nullptr && !poll.only_looks() : !failing_[poll.range()]);
}

void Owner::review(std::uint64_t number, Instant now) {
  Poll& poll = *pending_.find(number);
  if (poll.sought) return review_read_back(poll, now);
  const History& history = layout_.history(poll.range());
  const Attempt* rival = leading_attempt(poll.finding.rivals);
  const bool late = now - poll.began >= kClaimWindow || poll.ticket.is_withdrawn();
  const bool decided = !late && history.decides(poll.voters(true, false));
  const bool won = decided && !poll.only_looks() && (rival == nullptr || rival->is_open());
  const bool heard = won || history.decides(poll.voters(true, true));
  const bool trusts_answer = heard || (poll.answers == Answers::of_any_voter && !is_overdue(rival));
  const bool ends =
      won || late || (rival == nullptr ? decided : rival->state == State::answered && trusts_answer);
  if (!ends && nearest_offer(poll) != nullptr) return fetches_.want(number);
  if (!ends && (awaits_votes(poll) || should_wait(poll, heard, now))) return;

  if (heard || is_tired(poll, now)) failing_[poll.range()] = !heard;
  poll.finding.majority_heard = heard;
  if (now - poll.began < kSlow || rival != nullptr) {
    throttle_.on_quick(pending_.size() - stranded_);
  } else if (!poll.is_stranded) {
    throttle_.on_slow(pending_.size() - stranded_, number, pending_.newest());
  }
  fetches_.end(number);
  probing_.erase(number);
  pending_.remove(number, [&](Poll& ended) { finish(ended, won); });
}

void Owner::review_read_back(Poll& poll, Instant now) {
  Witnesses holders;
  for (const Ballot& ballot : poll.ballots) {
    if (ballot.has_sought) holders.push_back(ballot.voter);
  }
  const History& history = layout_.history(poll.range());
  poll.finding.is_stored = history.is_quorum(holders);
  poll.finding.majority_heard = history.decides(poll.voters(true, true));
  const bool has_hope = now - poll.began < kClaimWindow && (awaits_votes(poll) || !is_tired(poll, now));
  if ((poll.finding.is_stored && poll.finding.majority_heard) || !has_hope)
    pending_.remove(poll.ticket.attempt.number, [&](Poll& ended) { finish(ended, false); });
}

void Owner::finish(Poll& poll, bool won) {
  const OnFinding on_finding = std::exchange(poll.on_finding, nullptr);
  set_stranded(poll, false);
  if (won) {
    won_.insert(poll.ticket.attempt.number);
    for (const Attempt& rival : poll.finding.rivals) {
      if (is_superseded(rival, poll.finding.rivals)) poll.ticket.superseded.push_back(rival);
    }
    poll.finding.won = std::move(poll.ticket);
    return on_finding(std::move(poll.finding));
  }
  // No answer could call a key unused under which an earlier attempt was sent, so none waits for this
  // release.
  const Attempt* leading = leading_attempt(poll.finding.rivals);
  if (leading != nullptr && leading->state != State::claimed) poll.ticket.holders.clear();
  if (!poll.only_looks()) settle(poll.ticket, State::released);
  poll.finding.answer = poll.testimony.take_answer(leading);
  // If every voter has spoken and none has the answer or still expects it, it has expired or is lost.
  const bool may_be_kept = std::ranges::any_of(poll.ballots, [](const Ballot& ballot) {
    return ballot.vote == Vote::Kind::abstain || ballot.offered_bytes > 0;
  });
  const bool is_expected = std::ranges::any_of(poll.ballots, &Ballot::shows_open);
  for (Attempt& rival : poll.finding.rivals) {
    if (rival.state != State::answered_elsewhere || (is_expected && is_just_answered(rival))) continue;
    // Its owner died before it had told them all, and the logs would take up to 15 s to.
    if (is_expected) settle({rival}, rival.state);
    if (!may_be_kept) rival.state = State::done;
  }
  on_finding(std::move(poll.finding));
}

void Owner::start_queued(Instant now) {
  while (!queue_.empty()) {
    const bool overdue = now - queue_.front().since >= kMaxQueueing || queue_.front().ticket.is_withdrawn();
    if (!overdue && !has_room()) return;
    Queued claim = std::move(queue_.front());
    queue_.pop_front();
    if (overdue) {
      claim.on_finding({});
    } else {
      start(std::move(claim.ticket), std::move(claim.note), std::move(claim.on_finding), now, claim.answers);
    }
  }
}

Owner::Ballot* Owner::nearest_offer(Poll& poll) const {
  const Attempt* rival = leading_attempt(poll.finding.rivals);
  if (rival == nullptr || rival->state != State::answered_elsewhere || poll.sought) return nullptr;
  Ballot* nearest = nullptr;
  for (Ballot& ballot : poll.ballots) {
    if (ballot.offered_bytes > 0 && links_.reachable(ballot.voter.member.node) &&
        (nearest == nullptr || ballot.cast < nearest->cast))
      nearest = &ballot;
  }
  return nearest;
}

// A fetch is the same ask again, with no limit on the answer.
void Owner::start_fetches() {
  while (const auto number = fetches_.take_next()) {
    Poll& poll = *pending_.find(*number);
    Ballot* offer = nearest_offer(poll);
    if (offer == nullptr) continue;
    offer->awaited = true;
    fetches_.begin(*number, offer->voter.member.node, offer->offered_bytes);
    outboxes_[offer->voter.member.node].add_ask(poll.ticket.attempt, poll.note);
  }
}

// A voter may be saying no because of an attempt whose release it missed.
void Owner::repair(const Poll& poll) {
  for (const Attempt& rival : poll.finding.rivals) {
    if (!rival.holds_key()) settle({rival}, rival.state);
  }
}

void Owner::handle_session(NodeId voter) {
  if (const auto outbox = outboxes_.find(voter); outbox != outboxes_.end()) outbox->second.repeat_all();
  pending_.for_each([&](std::uint64_t number, Poll& poll) {
    for (Ballot& ballot : poll.ballots) ballot.awaited &= ballot.voter.member.node != voter;
    if (fetches_.source_of(number) == voter) fetches_.end(number);
  });
}

void Owner::tick(Instant now) {
  survey_reach();
  // Callbacks may start attempts, which wait for the next tick.
  pending_.for_each([&](std::uint64_t number, Poll& poll) {
    if (const auto source = fetches_.source_of(number); source && !links_.reachable(*source))
      fetches_.end(number);
    set_stranded(poll, ticks_cut_off_[poll.range()] > 0);
    review(number, now);
    if (pending_.find(number) == nullptr || awaits_votes(poll) || nearest_offer(poll) != nullptr) return;
    repair(poll);
    ask_voters(poll);
  });
  start_fetches();
  start_queued(now);
  releases_.tick([this](NodeId voter, Range range) { return is_cut_off(range) && !links_.reachable(voter); });
  if (now < next_repeat_) return;
  next_repeat_ = now + kRepeatPeriod;
  for (auto& [voter, outbox] : outboxes_) outbox.repeat_failed();
}

void Owner::flush() {
  unflushed_asks_ = 0;
  for (auto& [voter, outbox] : outboxes_) {
    if (!outbox.has_queue() || !links_.may_send(voter)) continue;
    outbox.flush(run_, max_unconfirmed_bytes_ / 2,
                 [&](std::string_view message) { links_.send(voter, message); });
  }
}

bool Owner::has_unstored_updates(bool is_stopping) const {
  struct Lack {
    std::set<NodeId> voters;
    bool is_outcome = false;
  };
  std::map<std::tuple<std::uint64_t, std::uint64_t, Range>, Lack> lacking;
  for (const auto& [voter, outbox] : outboxes_) {
    const std::string bytes = outbox.unstored();
    for (std::string_view updates = bytes; const auto update = take_item(updates);) {
      const Attempt& attempt = update->attempt;
      Lack& lack = lacking[{attempt.owner_run, attempt.number, range_of(attempt.key)}];
      lack.voters.insert(voter);
      lack.is_outcome |= attempt.holds_key() && !attempt.is_open() && !attempt.is_supplied();
    }
  }
  return std::ranges::any_of(lacking, [&](const auto& update) {
    const Lack& lack = update.second;
    const auto voters = layout_.voters(std::get<2>(update.first));
    const bool needs_another = is_stopping && lack.is_outcome && voters.size() > 1;
    const auto has_it = [&](NodeId voter) { return !lack.voters.contains(voter); };
    const auto is_another = [&](NodeId voter) { return has_it(voter) && !links_.is_own(voter); };
    const auto is_near = [&](NodeId voter) { return has_it(voter) && links_.reachable(voter); };
    return std::ranges::none_of(voters, is_near) ||
           (needs_another && std::ranges::none_of(voters, is_another));
  });
}

bool Owner::is_idle() const {
  return pending() == 0 && releases_.empty() &&
         std::ranges::all_of(outboxes_, [](const auto& one) { return one.second.empty(); });
}

}  // namespace seawall::ledger
