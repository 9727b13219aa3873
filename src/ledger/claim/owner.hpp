// The asking end of the claim protocol (models/claim.pml). The process that has a request owns its attempt:
// it asks the key's voters all at once, may send the request when enough have said yes, and is the only one
// that can release the attempt, since only it knows that nothing was sent.
//
// It has no sockets or clock. Call flush() within flush_period() of any other call, and tick() every
// kOwnerTick.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "base/time.hpp"
#include "ledger/claim/fetches.hpp"
#include "ledger/claim/finding.hpp"
#include "ledger/claim/numbered.hpp"
#include "ledger/claim/outbox.hpp"
#include "ledger/claim/releases.hpp"
#include "ledger/claim/throttle.hpp"

namespace seawall::ledger {

constexpr Duration kOwnerTick = 100ms;
/// Under load, all of this long goes to each voter as one batch, unless that fills sooner.
constexpr Duration kOwnerFlush = 500us;
constexpr Duration kLongestFlush = 20ms;
/// With many owners in the mesh it is longer, so that a voter gets at most about 25,000 batches a second.
/// Each costs it as much as three claims, and it cannot keep up with 100,000
/// (journal/decisions/ledger/ledger-under-load.md).
constexpr Duration flush_period(size_t owners_in_mesh) {
  return std::clamp<Duration>(owners_in_mesh * 40us, kOwnerFlush, kLongestFlush);
}
/// Votes that are on their way are waited for this long.
constexpr Duration kClaimWindow = 6s;

class Owner {
 public:
  using OnFinding = std::function<void(Finding)>;

  /// Which stored answer ends the asking.
  enum class Answers : std::uint8_t { of_any_voter, of_a_majority };

  struct Links {
    std::function<bool(NodeId)> reachable;
    /// Takes a wrapped batch. In order, and without loss within a session.
    std::function<void(NodeId, std::string_view)> send;
    /// Before any voter hears of it.
    std::function<void(const Attempt&)> on_attempt = [](const Attempt&) {};
    /// Whether most seats have a node within reach, voter or not.
    std::function<bool()> reaches_most_seats = [] { return true; };
    /// Asked when there is something to send. After a no, call flush() again.
    std::function<bool(NodeId)> may_send = [](NodeId) { return true; };
    /// Whether the voter is this gateway's own, which no partition can silence.
    std::function<bool(NodeId)> is_own = [](NodeId) { return true; };
  };

  /// `run` names it, and is never used again. It is one of `owners` at its gateway, which share some limits.
  Owner(std::uint64_t run, Links links, size_t owners = 1);
  /// Claims whose term has closed are asked again in the new one.
  void set_layout(Layout layout);
  void set_retention(Duration retention) { retention_ = retention; }

  /// Both call back once, from a later call. `attempt` has its key, binding, origin and request.
  void claim(const Attempt& attempt, std::string note, OnFinding on_finding, Instant now,
             Answers answers = Answers::of_any_voter, std::shared_ptr<Holds> holds = {});
  void look_up(const Key& key, OnFinding on_finding, Instant now, Answers answers = Answers::of_any_voter);
  /// Asks whether a quorum has the attempt in that state, or a later one. A full voter confirms updates that
  /// it drops, so only this shows that one is stored. With `may_lack_room`, a voter also counts if as many
  /// other attempts hold the key as it can store.
  void read_back(const Attempt& attempt, OnFinding on_finding, Instant now, bool may_lack_room = false);
  /// Tells the voters what became of an attempt, which need not be ours.
  void settle(const Ticket& ticket, State state, std::string_view answer = {});
  /// Starts the retention of a claim anew, at the voters within reach.
  void renew(Attempt claim);
  /// Gives `copy` each update that some voter has yet to store, now and from now on.
  void copy_updates(std::function<void(const Item&)> copy);

  /// `now` is read after the reply arrived.
  void handle_reply(NodeId from, std::string_view reply, Instant now);
  void handle_session(NodeId voter);
  void tick(Instant now);
  void flush();

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] size_t pending() const { return pending_.size() + queue_.size(); }
  /// Whether a voter that was away has shown this rival, and the others may have given its key away since.
  [[nodiscard]] bool is_overdue(const Attempt* rival) const {
    return rival != nullptr && rival->time_s * 1s > retention_;
  }
  /// It then needs no tick.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] Duration lag(Instant now) const {
    return queue_.empty() ? Duration() : now - queue_.front().since;
  }
  /// Whether an attempt of this run has yet to be settled.
  [[nodiscard]] bool is_open(std::uint64_t number) const {
    return won_.contains(number) || pending_.find(number) != nullptr;
  }
  /// Whether some outcome or release is on the disk of no voter within reach. A gateway that stops
  /// may not come back, so its own voter then does not count for a request's outcome if the key has others.
  [[nodiscard]] bool has_unstored_updates(bool is_stopping = false) const;
  /// How often since the last call a voter was too far behind to be sent a long answer.
  std::uint64_t take_dropped_answers() { return std::exchange(dropped_answers_, 0); }

 private:
  struct Ballot {
    Witness voter;
    bool awaited = false;
    Vote::Kind vote = Vote::Kind::abstain;
    bool shows_open = false;  ///< As far as it knows, the key has no outcome yet.
    bool has_sought = false;
    std::uint32_t offered_bytes = 0;  ///< The size of an answer that it has, and did not send.
    Instant cast;
    std::pair<std::uint64_t, std::uint64_t> backs;  ///< The run and number of the rival that holds its vote.
  };

  struct Poll {
    Ticket ticket;
    std::string note;
    Instant began;
    absl::InlinedVector<Ballot, 4> ballots;  ///< Of the term in the attempt's stamp.
    Testimony testimony;
    Finding finding;
    OnFinding on_finding;
    Answers answers{};
    std::optional<Attempt> sought;  ///< By read_back().
    bool is_probing = false;        ///< It is not sent until one of its voters has been heard.
    bool is_stranded = false;
    bool may_lack_room = false;

    [[nodiscard]] Range range() const { return range_of(ticket.attempt.key); }
    [[nodiscard]] bool only_looks() const { return ticket.attempt.request == Request::look; }
    /// Those who said yes, no, or either.
    [[nodiscard]] Witnesses voters(bool yes, bool no) const;
    /// Whether a quorum said no for the sake of one rival.
    [[nodiscard]] bool is_beaten(const History& history) const;
  };

  struct Queued {
    Ticket ticket;
    std::string note;
    OnFinding on_finding;
    Instant since;
    Answers answers;
  };

  void start(Ticket ticket, std::string note, OnFinding on_finding, Instant now, Answers answers);
  void enter_open_term(Poll& poll);
  void set_stranded(Poll& poll, bool is_stranded);
  void ask_voters(Poll& poll);
  [[nodiscard]] bool hears_a_voter(const Poll& poll);
  void ask_after_probes();
  void tell(NodeId voter, Attempt update, std::string_view answer);
  void redirect_updates(const Layout& earlier);
  [[nodiscard]] bool congested(NodeId voter);
  [[nodiscard]] bool usable(NodeId voter);
  [[nodiscard]] bool awaits_votes(const Poll& poll) const;
  void survey_reach();
  /// Whether so many of its voters are out of reach that no replacement would help.
  [[nodiscard]] bool is_cut_off(Range range) const;
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] bool is_tired(const Poll& poll, Instant now) const;
  [[nodiscard]] bool should_wait(const Poll& poll, bool heard, Instant now) const;
  void review(std::uint64_t number, Instant now);
  void review_read_back(Poll& poll, Instant now);
  void finish(Poll& poll, bool won);
  void repair(const Poll& poll);
  void start_queued(Instant now);
  [[nodiscard]] Ballot* nearest_offer(Poll& poll) const;
  void start_fetches();

  std::uint64_t run_;
  Links links_;
  std::function<void(const Item&)> copy_;
  Layout layout_;
  Duration retention_ = Duration::max();
  size_t max_unconfirmed_bytes_;  ///< A voter that is further behind is given no new work.
  size_t unflushed_asks_ = 0;
  std::uint64_t dropped_answers_ = 0;
  Numbered<Poll> pending_;  ///< By attempt number.
  absl::flat_hash_set<std::uint64_t> won_;
  std::map<NodeId, Outbox> outboxes_;
  RangeSet failing_;  ///< Their last claim found no majority, so the next does not wait for one.
  Instant next_repeat_;
  /// From most seats, or most of the range's voters. Ticks, so that a pause of this process does not count.
  ByRange<std::uint64_t> ticks_cut_off_{};
  size_t stranded_ =
      0;  ///< Polls in such ranges. They are no load on the voters, so the throttle omits them.

  std::set<std::uint64_t> probing_;
  Releases releases_{run_};
  Fetches fetches_;
  Throttle throttle_;
  std::deque<Queued> queue_;  ///< Claims that the throttle is holding back.
};

}  // namespace seawall::ledger
