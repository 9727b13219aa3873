// The voting end of the claim protocol (models/claim.pml). A voter says yes to an attempt only if it knows of
// no other that is unreleased, and says nothing until that is on its disk.
//
// It has no sockets, threads or clock. Call step() with whatever has arrived, and every kVoterTick at least.
#pragma once

#include <deque>
#include <functional>

#include "ledger/book.hpp"
#include "ledger/recovery.hpp"

namespace seawall::ledger {

constexpr Duration kVoterTick = 500ms;

class Voter {
 public:
  /// An empty message says that a new session has begun with its sender.
  struct Input {
    NodeId from;
    std::string message;  ///< A serialised ToVoter.
  };

  struct Output {
    std::vector<std::pair<NodeId, Reply>> replies;
    std::vector<std::pair<NodeId, ToVoter>> gossip;
  };

  struct Status {
    bool voting = false;
    bool settled = false;  ///< Its disk has voted under this layout, in this run or an earlier one.
    bool has_all_answers = false;
    bool full = false;
    std::string disk_error;
    std::vector<NodeId> awaited;  ///< Whose logs it has yet to read.
    std::uint64_t merged_updates = 0;
  };

  /// `run` is random, and new for each Voter.
  Voter(NodeId self, std::uint64_t run, Layout layout, Disk& disk, Duration retention);
  Voter(const Voter&) = delete;
  Voter& operator=(const Voter&) = delete;

  /// All inputs share one commit. `now` is read after they arrived.
  Output step(const std::vector<Input>& inputs, Instant now);
  /// Optional, after the last step: the next start then has nothing to replay.
  void close(Instant now);
  [[nodiscard]] Status status() const;

 private:
  void open_book(Instant now);
  void parse_each(const std::vector<Input>& inputs, const std::function<void(NodeId, ToVoter&)>& use);
  void work(const std::vector<Input>& inputs, Output& output, Instant now);
  void apply(const google::protobuf::RepeatedPtrField<Update>& updates);
  Reply answer_batch(const Batch& batch);
  void cast_vote(const Ask& ask, bool same_layout, Vote& vote);

  void handle_gossip(NodeId from, const Gossip& gossip, Output& output, Instant now);
  Gossip& add_gossip(NodeId to, Output& output) const;
  void send_pulls(Output& output, Instant now);
  void pull_again(NodeId source);
  void fill_page(NodeId reader, const Pull& pull, Page& page);
  void save_marks(Instant now);

  struct HeardMark {
    Instant at;
    NodeId from;
    Mark mark;
  };

  NodeId self_;
  std::uint64_t run_;
  Layout layout_;
  Disk& disk_;
  Duration retention_;

  std::optional<Book> book_;  ///< Absent while the disk is failing.
  /// The logs are read twice: in a hurry for the claims, which voting waits for, and then gently for the
  /// answers.
  std::optional<Recovery> recovery_;
  std::optional<Recovery> answer_recovery_;
  Instant next_open_;
  std::string disk_error_;
  bool full_ = false;

  /// Kept, so that their memory is used again.
  Update claim_;
  std::vector<char> parsing_space_;

  std::map<NodeId, std::uint64_t> view_;
  std::deque<HeardMark> heard_marks_;
  Instant next_announcement_;
  std::uint64_t merged_updates_ = 0;
};

}  // namespace seawall::ledger
