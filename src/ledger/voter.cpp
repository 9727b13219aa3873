#include "ledger/voter.hpp"

namespace seawall::ledger {
namespace {

constexpr size_t kMaxPageBytes = 8 << 20;  // of log read; claims wait meanwhile
constexpr int kMaxPageEntries = 4096;
constexpr size_t kGentlePageBytes = 128 << 10;
constexpr int kGentlePages = 64;             // a long way behind, a gentle page is this part of what is left
constexpr size_t kParsingBytes = 256 << 10;  // a longer message takes the rest from the heap
constexpr Duration kAnnouncementPeriod = 1s;
constexpr Duration kReopenPause = 1s;

Reply reply_to(const Batch& batch) {
  Reply reply;
  reply.set_batch(batch.id());
  reply.set_owner_run(batch.owner_run());
  return reply;
}

}  // namespace

Voter::Voter(NodeId self, std::uint64_t run, Layout layout, Disk& disk, Duration retention)
    : self_(self),
      run_(run),
      layout_(std::move(layout)),
      disk_(disk),
      retention_(retention),
      parsing_space_(kParsingBytes) {}

Voter::Output Voter::step(const std::vector<Input>& inputs, Instant now) {
  Output output;
  try {
    if (!book_ && now >= next_open_) open_book(now);
    if (book_) {
      work(inputs, output, now);
      disk_error_.clear();
      return output;
    }
  } catch (const DiskError& error) {
    book_.reset();
    disk_error_ = error.what();
    next_open_ = now + kReopenPause;
  }

  output = {};
  parse_each(inputs, [&](NodeId from, const ToVoter& message) {
    if (!message.has_batch()) return;
    Reply& reply = output.replies.emplace_back(from, reply_to(message.batch())).second;
    for (const Ask& ask : message.batch().asks()) reply.add_votes()->set_number(ask.attempt().number());
  });
  return output;
}

void Voter::close(Instant now) {
  try {
    if (book_) book_->commit_whole_index(now);
  } catch (const DiskError& error) {
    disk_error_ = error.what();
  }
  book_.reset();
}

// A disk that failed may come back with less than it had, so each opening is a new run.
void Voter::open_book(Instant now) {
  view_[self_] = run_ = Random(run_)();
  book_.emplace(disk_, run_, retention_, now);
  if (book_->head().settled_layout() != layout_.id()) book_->set_settled_layout(0);
  recovery_.emplace(self_, layout_, book_->head(), run_);
  answer_recovery_.emplace(self_, layout_, book_->head(), ~run_);
}

// One at a time and in the same memory, so that a long backlog costs no more for each key than a short one.
void Voter::parse_each(const std::vector<Input>& inputs, const std::function<void(NodeId, ToVoter&)>& use) {
  for (const auto& [from, bytes] : inputs) {
    google::protobuf::Arena arena(parsing_space_.data(), parsing_space_.size());
    ToVoter& message = *google::protobuf::Arena::CreateMessage<ToVoter>(&arena);
    if (message.ParseFromString(bytes)) use(from, message);
  }
}

// Gossip is handled after the commit. So a vote is either in the log that a recovering voter is given, or it
// carries a view that names that voter's new run.
void Voter::work(const std::vector<Input>& inputs, Output& output, Instant now) {
  full_ = !disk_.has_room();
  std::vector<std::pair<NodeId, ToVoter>> after_commit;
  parse_each(inputs, [&](NodeId from, ToVoter& message) {
    if (message.has_batch()) {
      output.replies.emplace_back(from, answer_batch(message.batch()));
      return;
    }
    if (message.gossip().has_page()) {
      merged_updates_ += message.gossip().page().updates_size();
      apply(message.gossip().page().updates());
      message.mutable_gossip()->mutable_page()->clear_updates();
    }
    after_commit.emplace_back(from, message);
  });
  if (recovery_->done()) save_marks(now);
  book_->commit(now);

  for (const auto& [from, message] : after_commit) {
    if (message.has_gossip()) handle_gossip(from, message.gossip(), output, now);
    if (message.body_case() == ToVoter::BODY_NOT_SET && layout_.members().contains(from)) {
      pull_again(from);
      add_gossip(from, output);
    }
  }
  if (!full_) send_pulls(output, now);
  if (now < next_announcement_) return;
  next_announcement_ = now + kAnnouncementPeriod;
  for (const NodeId member : layout_.members()) {
    if (member != self_) add_gossip(member, output);
  }
}

void Voter::apply(const google::protobuf::RepeatedPtrField<Update>& updates) {
  for (const Update& update : updates) {
    const auto key = parse_key(update.key());
    if (key && State_IsValid(update.attempt().state())) book_->apply(*key, update);
  }
}

Reply Voter::answer_batch(const Batch& batch) {
  apply(batch.updates());
  Reply reply = reply_to(batch);
  reply.set_stored(true);
  if (batch.asks().empty()) return reply;
  for (const Ask& ask : batch.asks()) cast_vote(ask, batch.layout() == layout_.id(), *reply.add_votes());
  for (const auto& [node, run] : view_) {
    VoterRun& known = *reply.add_view();
    known.set_node(node.value);
    known.set_run(run);
  }
  return reply;
}

void Voter::cast_vote(const Ask& ask, bool same_layout, Vote& vote) {
  vote.set_number(ask.attempt().number());
  const auto key = parse_key(ask.key());
  if (!key) return;
  bool over = false;
  for (const Attempt& attempt : book_->record(*key).attempts()) {
    if (same_attempt(attempt, ask.attempt())) {
      over = attempt.state() != CLAIMED;
    } else {
      *vote.mutable_record()->add_attempts() = attempt;
    }
  }
  const Attempt* rival = leading_attempt(vote.record());
  if (rival != nullptr && rival->state() == ANSWERED) vote.set_answer(book_->answer(*key, *rival));

  if (!same_layout || !recovery_->may_vote(key->front())) return;
  if (rival != nullptr || over) return vote.set_kind(Vote::NO);
  if (ask.only_look()) return vote.set_kind(Vote::YES);
  if (full_) return;
  claim_.set_key(ask.key());
  *claim_.mutable_attempt() = ask.attempt();
  claim_.mutable_attempt()->set_state(CLAIMED);
  book_->apply(*key, claim_);
  vote.set_kind(Vote::YES);
}

Gossip& Voter::add_gossip(NodeId to, Output& output) const {
  Gossip& gossip = *output.gossip.emplace_back(to, ToVoter()).second.mutable_gossip();
  gossip.set_layout(layout_.id());
  gossip.mutable_end()->set_run(run_);
  gossip.mutable_end()->set_entry(book_->head().next_entry());
  return gossip;
}

void Voter::handle_gossip(NodeId from, const Gossip& gossip, Output& output, Instant now) {
  if (from == self_ || !layout_.members().contains(from)) return;
  const bool restarted = std::exchange(view_[from], gossip.end().run()) != gossip.end().run();
  // Until it shares our layout, it may still be voting under another.
  if (gossip.layout() != layout_.id()) return;
  if (restarted) pull_again(from);
  if (gossip.has_pull()) {
    fill_page(from, gossip.pull(), *add_gossip(from, output).mutable_page());
  } else if (gossip.has_page()) {
    recovery_->handle_page(from, gossip, now);
    answer_recovery_->handle_page(from, gossip, now);
  } else if (recovery_->done() && answer_recovery_->done()) {
    heard_marks_.push_back({now, from, gossip.end()});
  }
}

void Voter::send_pulls(Output& output, Instant now) {
  const bool answers = recovery_->done();
  for (auto& [source, pull] : (answers ? answer_recovery_ : recovery_)->poll(now)) {
    pull.set_answers(answers);
    *add_gossip(source, output).mutable_pull() = std::move(pull);
  }
}

void Voter::pull_again(NodeId source) {
  recovery_->pull_again(source);
  answer_recovery_->pull_again(source);
}

void Voter::fill_page(NodeId reader, const Pull& pull, Page& page) {
  const Head& head = book_->head();
  page.set_pull(pull.id());
  page.set_footing(recovery_->done() ? VOTING : head.settled_layout() == layout_.id() ? SETTLED : UNSETTLED);
  std::uint64_t next = book_->entry_after(pull.from());
  const std::uint64_t gentle_end = next + (head.next_entry() - next) / kGentlePages;
  const std::uint64_t end = std::min(head.next_entry(), next + kMaxPageEntries);
  for (size_t bytes_read = 0; next < end && bytes_read < kMaxPageBytes; ++next) {
    if (pull.answers() && next >= gentle_end && bytes_read >= kGentlePageBytes) break;
    Entry entry = book_->read_entry(next);
    bytes_read += entry.ByteSizeLong();
    for (Update& update : *entry.mutable_updates()) {
      const bool is_answer = update.attempt().state() == ANSWERED;
      if (!layout_.votes_on(reader, update.key().front()) || (pull.answers() && !is_answer)) continue;
      if (is_answer && !pull.answers()) {
        update.clear_answer();
        update.mutable_attempt()->set_state(ANSWERED_ELSEWHERE);
      }
      *page.add_updates() = std::move(update);
    }
  }
  page.set_next_entry(next);
}

void Voter::save_marks(Instant now) {
  book_->set_settled_layout(layout_.id());
  while (!heard_marks_.empty() && now - heard_marks_.front().at >= kMarkDelay) {
    book_->set_mark(heard_marks_.front().from.value, heard_marks_.front().mark);
    heard_marks_.pop_front();
  }
}

Voter::Status Voter::status() const {
  Status status{.full = full_, .disk_error = disk_error_, .merged_updates = merged_updates_};
  status.settled = book_ && book_->head().settled_layout() == layout_.id();
  status.has_all_answers = book_ && answer_recovery_->done();
  status.voting = book_ && recovery_->done() && !full_;
  if (recovery_ && !recovery_->done()) status.awaited = recovery_->awaited();
  return status;
}

}  // namespace seawall::ledger
