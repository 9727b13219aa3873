#include "ledger/owner.hpp"

#include <algorithm>

#include "ledger/recovery.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kRepeatPeriod = 1s;
constexpr Duration kMaxQueueing = 1s;
constexpr Duration kSlow = 750ms;
/// After this, only votes that are already on their way are waited for.
constexpr Duration kAskingSpan = 3s;

void learn(Finding& finding, const Vote& vote) {
  for (const Attempt& attempt : vote.record().attempts()) merge_attempt(finding.record, attempt);
  const Attempt* theirs = leading_attempt(vote.record());
  if (theirs != nullptr && theirs->state() == ANSWERED &&
      same_attempt(*theirs, *leading_attempt(finding.record))) {
    finding.answer = vote.answer();
  }
}

/// Any order would do, so long as all owners use the same.
bool is_outranked(const Attempt& own, const Record& others) {
  const auto rank = [](const Attempt& attempt) { return std::pair(attempt.owner_run(), attempt.number()); };
  return std::ranges::any_of(others.attempts(), [&](const Attempt& other) {
    return other.state() == CLAIMED && rank(other) > rank(own);
  });
}

}  // namespace

Owner::Owner(std::uint64_t run, Layout layout, Links links)
    : run_(run), layout_(std::move(layout)), links_(std::move(links)) {}

void Owner::set_layout(Layout layout) {
  for (auto& [number, poll] : pending_) {
    poll.ballots.clear();
    poll.began = Instant() - kClaimWindow;
  }
  layout_ = std::move(layout);
  failing_.reset();
}

void Owner::claim(const Key& key, std::string binding, OnFinding on_finding, Instant now) {
  if (queue_.empty() && throttle_.allows_another(pending_.size())) {
    start(key, std::move(binding), false, std::move(on_finding), now);
  } else {
    queue_.push_back({key, std::move(binding), std::move(on_finding), now});
  }
}

void Owner::look_up(const Key& key, OnFinding on_finding, Instant now) {
  start(key, {}, true, std::move(on_finding), now);
}

void Owner::start(const Key& key, std::string binding, bool only_look, OnFinding on_finding, Instant now) {
  Poll& poll = pending_.try_emplace(pending_.end(), ++attempts_)->second;
  poll.ticket.key = key;
  poll.ticket.attempt.set_owner_run(run_);
  poll.ticket.attempt.set_number(attempts_);
  poll.ticket.attempt.set_binding(std::move(binding));
  poll.only_look = only_look;
  poll.began = now;
  poll.on_finding = std::move(on_finding);
  for (size_t seat = 0; seat < layout_.seat_count(); ++seat) {
    poll.ballots.push_back({layout_.voter(seat, key.front())});
  }
  if (!only_look) links_.on_attempt(poll.ticket);
  ask_voters(poll);
}

bool Owner::usable(NodeId voter) {
  return links_.reachable(voter) && !outboxes_[voter].congested();
}

Batch& Owner::begin_item() {
  item_.mutable_batch()->Clear();
  return *item_.mutable_batch();
}

std::string_view Owner::item_bytes() {
  item_.SerializeToString(&item_bytes_);
  return item_bytes_;
}

void Owner::ask_voters(Poll& poll) {
  Ask& ask = *begin_item().add_asks();
  ask.mutable_key()->assign(as_text(poll.ticket.key));
  *ask.mutable_attempt() = poll.ticket.attempt;
  ask.set_only_look(poll.only_look);
  const std::string_view item = item_bytes();

  for (size_t seat = 0; seat < poll.ballots.size(); ++seat) {
    Ballot& ballot = poll.ballots[seat];
    if (ballot.awaited || !usable(ballot.voter)) continue;
    ballot.awaited = true;
    poll.ticket.asked_seats |= std::uint64_t{1} << seat;
    outboxes_[ballot.voter].add_ask(item);
  }
}

void Owner::settle(const Ticket& ticket, State state, std::string_view answer) {
  if (ticket.attempt.owner_run() == run_) won_.erase(ticket.attempt.number());
  if (state != ANSWERED) return send_update(ticket, kAllSeats, state, {});
  send_update(ticket, ticket.winning_seats, ANSWERED, answer);
  send_update(ticket, ~ticket.winning_seats, ANSWERED_ELSEWHERE, {});
}

void Owner::send_update(const Ticket& ticket, std::uint64_t seats, State state, std::string_view answer) {
  Update& update = *begin_item().add_updates();
  update.mutable_key()->assign(as_text(ticket.key));
  *update.mutable_attempt() = ticket.attempt;
  update.mutable_attempt()->set_state(state);
  update.mutable_answer()->assign(answer);
  const std::string_view item = item_bytes();

  for (size_t seat = 0; seat < layout_.seat_count(); ++seat) {
    const NodeId voter = layout_.voter(seat, ticket.key.front());
    const bool must_hear = (ticket.asked_seats >> seat & 1) != 0;
    // The one voter that was asked may come back with a disk that has the claim and not its release.
    const bool should_hear = state == RELEASED && ticket.asked_seats != 0 && !outboxes_[voter].congested();
    if ((seats >> seat & 1) != 0 && (must_hear || should_hear || usable(voter)))
      outboxes_[voter].add_update(item);
  }
}

void Owner::handle_reply(NodeId from, const Reply& reply, Instant now) {
  if (reply.owner_run() != run_) return;
  outboxes_[from].handle_reply(reply);
  const auto view = std::make_shared<View>();
  view->reserve(reply.view_size());
  for (const VoterRun& known : reply.view()) view->emplace(NodeId{known.node()}, known.run());

  for (const Vote& vote : reply.votes()) {
    const auto found = pending_.find(vote.number());
    if (found == pending_.end()) continue;
    Poll& poll = found->second;
    const auto ballot = std::ranges::find(poll.ballots, from, &Ballot::voter);
    if (ballot == poll.ballots.end()) continue;
    *ballot = {.voter = from, .vote = vote.kind(), .view = view};
    learn(poll.finding, vote);
    review(vote.number(), now);
  }
  start_queued(now);
}

// A voter may say yes, lose its disk, and merge from the others before they have heard of the attempt. Their
// votes then name its new run, which shows that its yes can no longer be relied on.
bool Owner::counts(const Ballot& ballot, const Poll& poll) {
  if (ballot.vote != Vote::YES) return false;
  const auto run_known_to = [&](const Ballot& witness) {
    const auto known = witness.view->find(ballot.voter);
    return known == witness.view->end() ? std::nullopt : std::optional(known->second);
  };
  const auto run = run_known_to(ballot);
  return run && std::ranges::all_of(poll.ballots, [&](const Ballot& other) {
           return other.vote != Vote::YES || run_known_to(other) == run;
         });
}

bool Owner::awaits_votes(const Poll& poll) const {
  return std::ranges::any_of(
      poll.ballots, [&](const Ballot& ballot) { return ballot.awaited && links_.reachable(ballot.voter); });
}

// The voters within reach are a majority, and are divided between this attempt and others.
bool Owner::is_split(const Poll& poll) const {
  const auto votes = [&](Vote::Kind kind) {
    return static_cast<size_t>(std::ranges::count(poll.ballots, kind, &Ballot::vote));
  };
  const Attempt* rival = leading_attempt(poll.finding.record);
  return rival != nullptr && rival->state() == CLAIMED && votes(Vote::NO) < layout_.majority() &&
         votes(Vote::YES) + votes(Vote::NO) >= layout_.majority();
}

bool Owner::is_slow(const Poll& poll, Instant now) {
  return now - poll.began >= kSlow;
}

void Owner::review(std::uint64_t number, Instant now) {
  Poll& poll = pending_.at(number);
  const auto is_majority = [&](auto matches) {
    return static_cast<size_t>(std::ranges::count_if(poll.ballots, matches)) >= layout_.majority();
  };
  const Shard shard = poll.ticket.key.front();
  const Attempt* rival = leading_attempt(poll.finding.record);
  const bool carried_out = rival != nullptr && rival->state() >= DONE;
  const bool late = now - poll.began >= kClaimWindow;
  const bool tired = now - poll.began >= kAskingSpan;
  const bool won = !poll.only_look && !carried_out && !late &&
                   is_majority([&](const Ballot& ballot) { return counts(ballot, poll); });
  const bool heard = is_majority([](const Ballot& ballot) { return ballot.vote != Vote::ABSTAIN; });

  if (!won && !late && !(rival != nullptr && rival->state() == ANSWERED)) {
    if (awaits_votes(poll)) return;
    const bool worth_asking_again = heard ? rival == nullptr && !poll.only_look : !failing_[shard];
    // A client hears of a refusal or an answer before the voters do, so a prompt retry can overtake the news.
    const bool news_may_follow = rival != nullptr && !is_slow(poll, now) &&
                                 (rival->state() == CLAIMED || rival->state() == ANSWERED_ELSEWHERE);
    // Attempts that split the vote would wait for each other, and give up together. So all but one yield at
    // once.
    const bool waits = is_split(poll) ? !tired && !is_outranked(poll.ticket.attempt, poll.finding.record)
                                      : (worth_asking_again && !tired) || news_may_follow;
    if (waits) return;
  }
  if (heard || tired) failing_[shard] = !heard;

  poll.finding.majority_heard = heard;
  if (is_slow(poll, now) && rival == nullptr) {
    throttle_.on_slow(number, attempts_);
  } else {
    throttle_.on_quick(pending_.size());
  }
  finish(std::move(pending_.extract(number).mapped()), won);
}

void Owner::finish(Poll poll, bool won) {
  if (won) {
    poll.ticket.winning_seats = 0;
    for (size_t seat = 0; seat < poll.ballots.size(); ++seat) {
      if (poll.ballots[seat].vote == Vote::YES) poll.ticket.winning_seats |= std::uint64_t{1} << seat;
    }
    won_.insert(poll.ticket.attempt.number());
    poll.finding.won = std::move(poll.ticket);
  } else if (!poll.only_look) {
    poll.finding.lingers = !can_release(poll.ticket);
    settle(poll.ticket, RELEASED);
  }
  poll.on_finding(std::move(poll.finding));
}

void Owner::start_queued(Instant now) {
  while (!queue_.empty()) {
    const bool overdue = now - queue_.front().since >= kMaxQueueing;
    if (!overdue && !throttle_.allows_another(pending_.size())) return;
    Queued claim = std::move(queue_.front());
    queue_.pop_front();
    if (overdue) {
      claim.on_finding({});
    } else {
      start(claim.key, std::move(claim.binding), false, std::move(claim.on_finding), now);
    }
  }
}

// A voter may be saying no because of an attempt whose release it missed.
void Owner::repair(const Poll& poll) {
  for (const Attempt& attempt : poll.finding.record.attempts()) {
    if (!holds_key(attempt)) settle({poll.ticket.key, attempt}, attempt.state());
  }
}

void Owner::handle_session(NodeId voter) {
  outboxes_[voter].repeat_all();
  for (auto& [number, poll] : pending_) {
    for (Ballot& ballot : poll.ballots) ballot.awaited &= ballot.voter != voter;
  }
}

void Owner::tick(Instant now) {
  // Callbacks may start attempts, which wait for the next tick.
  const std::uint64_t last = attempts_;
  for (auto next = pending_.begin(); next != pending_.end() && next->first <= last;) {
    const std::uint64_t number = (next++)->first;
    review(number, now);
    const auto poll = pending_.find(number);
    if (poll == pending_.end() || awaits_votes(poll->second)) continue;
    repair(poll->second);
    ask_voters(poll->second);
  }
  start_queued(now);
  if (now < next_repeat_) return;
  next_repeat_ = now + kRepeatPeriod;
  for (auto& [voter, outbox] : outboxes_) outbox.repeat_failed();
}

void Owner::flush() {
  for (auto& [voter, outbox] : outboxes_) {
    outbox.flush(run_, layout_.id(), [&](std::string_view message) { links_.send(voter, message); });
  }
}

bool Owner::can_release(const Ticket& ticket) const {
  size_t lost = 0;
  bool lost_one_asked = false;
  for (size_t seat = 0; seat < layout_.seat_count(); ++seat) {
    if (links_.reachable(layout_.voter(seat, ticket.key.front()))) continue;
    ++lost;
    lost_one_asked |= (ticket.asked_seats >> seat & 1) != 0;
  }
  return lost < layout_.majority() || !lost_one_asked;
}

bool Owner::available() const {
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    size_t reachable = 0;
    for (size_t seat = 0; seat < layout_.seat_count(); ++seat) {
      reachable += links_.reachable(layout_.voter(seat, shard)) ? 1 : 0;
    }
    if (reachable < layout_.majority()) return false;
  }
  return true;
}

}  // namespace seawall::ledger
