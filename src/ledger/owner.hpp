// The asking end of the claim protocol (models/claim.pml). The gateway that has a request owns its attempt:
// it asks the key's voters all at once, may send the request when a majority has said yes, and is the only
// one that can release the attempt, since only it knows that nothing was sent.
//
// It has no sockets or clock. Call flush() after any other call, and tick() every kOwnerTick.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <boost/container/flat_map.hpp>
#include <deque>
#include <memory>

#include "base/time.hpp"
#include "ledger/layout.hpp"
#include "ledger/outbox.hpp"
#include "ledger/record.hpp"
#include "ledger/throttle.hpp"

namespace seawall::ledger {

constexpr Duration kOwnerTick = 100ms;
constexpr std::uint64_t kAllSeats = ~std::uint64_t{0};

/// An attempt, and who knows of it. The sets have a bit for each seat.
struct Ticket {
  Key key{};
  Attempt attempt;
  std::uint64_t asked_seats = 0;
  std::uint64_t winning_seats = kAllSeats;  ///< The first majority to say yes. Only they store the answer.
};

/// How asking ended. If the attempt did not win it has been released.
struct Finding {
  std::optional<Ticket> won;
  bool majority_heard = false;
  bool lingers = false;  ///< Its release cannot reach enough voters for now.
  Record record;         ///< The other attempts, from all voters that answered.
  std::string answer;    ///< Of the record's leading attempt.
};

class Owner {
 public:
  using OnFinding = std::function<void(Finding)>;

  struct Links {
    std::function<bool(NodeId)> reachable;
    /// Takes a serialised ToVoter. In order, and without loss within a session.
    std::function<void(NodeId, std::string_view)> send;
    /// Before any voter hears of it.
    std::function<void(const Ticket&)> on_attempt = [](const Ticket&) {};
  };

  Owner(std::uint64_t run, Layout layout, Links links);
  void set_layout(Layout layout);

  /// Both call back once, from a later call.
  void claim(const Key& key, std::string binding, OnFinding on_finding, Instant now);
  void look_up(const Key& key, OnFinding on_finding, Instant now);
  /// Tells the voters what became of an attempt.
  void settle(const Ticket& ticket, State state, std::string_view answer = {});

  /// `now` is read after the reply arrived.
  void handle_reply(NodeId from, const Reply& reply, Instant now);
  void handle_session(NodeId voter);
  void tick(Instant now);
  void flush();

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] size_t pending() const { return pending_.size() + queue_.size(); }
  [[nodiscard]] Duration lag(Instant now) const {
    return queue_.empty() ? Duration() : now - queue_.front().since;
  }
  /// Whether an attempt of this run has yet to be settled.
  [[nodiscard]] bool is_open(std::uint64_t number) const {
    return won_.contains(number) || pending_.contains(number);
  }
  /// Whether every majority that could hold this attempt would hear of its release.
  [[nodiscard]] bool can_release(const Ticket& ticket) const;
  /// Whether every key has a majority of voters within reach.
  [[nodiscard]] bool available() const;

 private:
  using View = boost::container::flat_map<NodeId, std::uint64_t>;

  struct Ballot {
    NodeId voter;
    bool awaited = false;
    Vote::Kind vote = Vote::ABSTAIN;
    std::shared_ptr<const View> view;
  };

  struct Poll {
    Ticket ticket;
    bool only_look = false;
    Instant began;
    absl::InlinedVector<Ballot, 3> ballots;  ///< By seat.
    Finding finding;
    OnFinding on_finding;
  };

  struct Queued {
    Key key;
    std::string binding;
    OnFinding on_finding;
    Instant since;
  };

  void start(const Key& key, std::string binding, bool only_look, OnFinding on_finding, Instant now);
  Batch& begin_item();
  std::string_view item_bytes();
  void ask_voters(Poll& poll);
  void send_update(const Ticket& ticket, std::uint64_t seats, State state, std::string_view answer);
  [[nodiscard]] bool usable(NodeId voter);
  [[nodiscard]] static bool counts(const Ballot& ballot, const Poll& poll);
  [[nodiscard]] bool awaits_votes(const Poll& poll) const;
  [[nodiscard]] bool is_split(const Poll& poll) const;
  [[nodiscard]] static bool is_slow(const Poll& poll, Instant now);
  void review(std::uint64_t number, Instant now);
  void finish(Poll poll, bool won);
  void repair(const Poll& poll);
  void start_queued(Instant now);

  std::uint64_t run_;
  Layout layout_;
  Links links_;
  std::uint64_t attempts_ = 0;
  std::map<std::uint64_t, Poll> pending_;  ///< By attempt number.
  absl::flat_hash_set<std::uint64_t> won_;
  std::map<NodeId, Outbox> outboxes_;
  std::bitset<kShardCount>
      failing_;  ///< Their last claim found no majority, so the next does not wait for one.
  Instant next_repeat_;

  ToVoter item_;  ///< Kept, with its bytes, so that their memory is used again.
  std::string item_bytes_;

  Throttle throttle_;
  std::deque<Queued> queue_;  ///< Claims that the throttle is holding back.
};

}  // namespace seawall::ledger
