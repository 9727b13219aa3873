#include "ledger/voter/voter.hpp"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

namespace seawall::ledger {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kReopenPause = 1s;
/// As a keeper. What takes the place of a failed disk may be an old copy.
constexpr NodeId kOwnMemory{0};
constexpr int kPrefetchDistance = 8;
/// A copy of this age is probably of a key that we have just voted on.
constexpr std::int32_t kRecentS = 2;
constexpr size_t kUsualReplyBytes = 256;
constexpr std::uint32_t kMaxSurveyKeys = 10'000;
constexpr std::uint32_t kLongestRetentionS = 30 * 86'400;

std::string begin_reply(const BatchHead& batch, std::uint64_t run) {
  std::string reply = header_for(Kind::reply);
  reply.reserve(kUsualReplyBytes);
  put(reply, ReplyHead{batch, run});
  return reply;
}

Mark mark_of(const Bookmark& bookmark) {
  Mark mark;
  mark.set_run(bookmark.run);
  mark.set_position(bookmark.end);
  return mark;
}

/// With that, a follower copies every answer again.
Head::Progress without_answers(Head::Progress progress) {
  progress.clear_answers_complete();
  for (Cursor& cursor : *progress.mutable_cursors()) cursor.clear_answers();
  return progress;
}

SurveyReply list_redirects(Book& book, const Survey& survey) {
  SurveyReply reply;
  reply.set_id(survey.id());
  std::set<Key> keys;
  reply.set_more_from(book.list_redirects(survey.redirects_from(), survey.redirects_within_s() * 1s, keys));
  for (const Key& key : keys) reply.add_redirects(std::string(as_text(key)));
  return reply;
}

/// Turns a reply whose commit has failed into abstentions.
std::string withdraw_votes(std::string_view reply) {
  std::string withdrawn = begin_reply(take<ReplyHead>(reply)->batch, 0);
  while (const auto vote = take<Vote>(reply)) {
    put(withdrawn, Vote{vote->number, vote->term});
    for (std::uint32_t rival = 0; rival < vote->rivals; ++rival) take_item(reply);
  }
  return withdrawn;
}

}  // namespace

Voter::Run::Run(Member fresh, storage::Store& store, const Settings& settings, Instant now)
    : book(store, fresh.run, settings.retention, now, mark_of(settings.earlier), settings.unix_time()),
      misses_answers(book.misses_answers() ? ~RangeSet() : RangeSet()),
      self{fresh.node, book.end().run()},
      follower(self, misses_answers.any() ? without_answers(book.progress()) : book.progress(), fresh.run),
      server(book, follower, settings.page_bytes),
      check(book, store) {}

Voter::Voter(NodeId self, std::uint64_t seed, storage::Store& store, Settings settings)
    : self_(self),
      runs_(seed),
      store_(store),
      settings_(std::move(settings)),
      aged_until_(settings_.earlier.roster_version) {}

Letters Voter::step(const std::vector<LetterView>& inputs, Instant now, bool more_follows) {
  next_step_ = now + kTick;
  if (held_.empty()) has_claimed_ = false;
  take_reaches(inputs);
  try {
    if (!run_ && now >= next_open_) {
      if (failing_since_ &&
          now - *failing_since_ > std::max<Duration>(settings_.retention, rosters_retention_s_ * 1s))
        store_.note_all_expired();
      run_.emplace(Member{self_, runs_()}, store_, settings_, now);
      settings_.earlier = {};
      settings_.on_open(run_->book);
      if (auto specimen = run_->book.specimen())
        specimen_ = std::make_shared<Book::Specimen>(std::move(*specimen));
      run_->follower.set_layout(layout_);
      if (roster_version_ > 0) run_->book.note_rosters_retention(rosters_retention_s_);
    }
    if (run_) check_reaches();
    if (run_) return work(inputs, now, more_follows);
  } catch (const DiskError& error) {
    if (run_) unchecked_.try_emplace(kOwnMemory, run_->book.reach());
    run_.reset();
    disk_error_ = error.what();
    if (!failing_since_) failing_since_ = now;
    next_open_ = now + kReopenPause;
  }
  return abstain(inputs);
}

void Voter::take_reaches(std::span<const LetterView> inputs) {
  for (const auto& [from, bytes] : inputs) {
    const auto envelope = unwrap(bytes);
    const auto kept =
        envelope && envelope->kind == Kind::reaches ? parse<Reaches>(envelope->body) : std::nullopt;
    if (!kept) continue;
    unchecked_.try_emplace(from);
    for (const Reach& reach : kept->reaches()) {
      if (reach.voter() == self_.value) unchecked_[from] = reach;
    }
  }
}

// The next run has no past, so the controller sees a disk that has lost its votes.
void Voter::check_reaches() {
  for (auto& [keeper, reach] : unchecked_) reach = run_->book.own_part_of(std::move(reach));
  const auto is_beyond = [&](const auto& kept) { return run_->book.falls_short_of(kept.second); };
  if (const auto beyond = std::ranges::find_if(unchecked_, is_beyond); beyond != unchecked_.end()) {
    run_->book.finish_commit();
    run_->book.disown_past(beyond->second);
    run_->book.commit();
    run_.reset();
    spdlog::error("the ledger's disk is an old copy, which lacks keys that it once had");
  }
  for (auto& [keeper, reach] : std::exchange(unchecked_, {})) kept_[keeper] = std::move(reach);
}

// Pages are made after the commit, and name the term that we are in by then. So a vote is either in the log
// that a reader is given, or it is cast in that term or a later one.
Letters Voter::work(std::span<const LetterView> inputs, Instant now, bool more_follows) {
  auto& [book, misses_answers, self, follower, server, check] = *run_;
  book.set_time(now, settings_.unix_time());
  book.set_retention(settings_.retention);
  book.set_answer_retention(settings_.answer_retention);
  follower.set_answer_retention(std::min(settings_.answer_retention, book.retention()));
  full_ = !store_.has_room();
  if (const RangeSet damaged = check.go_on(now); damaged.any()) {
    misses_answers |= damaged;
    for (const Range range : ranges_in(damaged)) follower.copy_answers_again(range);
  }
  Letters outputs;
  outputs.reserve(inputs.size());
  ahead_ = {.letters = inputs};
  for (int i = 0; i < kPrefetchDistance; ++i) prefetch_ahead();
  for (const auto& [from, bytes] : inputs) {
    if (bytes.empty()) follower.handle_session(from);
    if (const auto envelope = unwrap(bytes)) handle(from, *envelope, outputs, now);
  }
  if (book.head_is_due()) book.rewrite_open_keys(follower.complete());
  if (follower.has_advanced() || book.head_is_due()) book.set_progress(follower.save());
  book.finish_commit();
  more_follows ? book.start_commit() : book.commit();
  disk_error_.clear();
  failing_since_.reset();

  for (const auto& [to, page] : server.poll(layout_, now)) outputs.push_back({to, wrap(Kind::page, page)});
  if (!full_) {
    for (const auto& [to, pull] : follower.poll(now)) outputs.push_back({to, wrap(Kind::pull, pull)});
  }
  next_step_ = std::clamp(server.next_page(), now, next_step_);
  if (more_follows) return std::exchange(held_, std::move(outputs));
  outputs.insert(outputs.begin(), std::move_iterator(held_.begin()), std::move_iterator(held_.end()));
  held_.clear();
  return outputs;
}

Letters Voter::abstain(std::span<const LetterView> inputs) {
  Letters outputs;
  for (const auto& [to, bytes] : std::exchange(held_, {})) {
    const Envelope envelope = *unwrap(bytes);
    if (envelope.kind == Kind::reply) outputs.push_back({to, withdraw_votes(envelope.body)});
  }
  for (const auto& [from, bytes] : inputs) {
    auto envelope = unwrap(bytes);
    if (envelope && envelope->kind == Kind::roster) take_roster(envelope->body);
    const auto head =
        envelope && envelope->kind == Kind::batch ? take<BatchHead>(envelope->body) : std::nullopt;
    if (!head) continue;
    std::string& reply = outputs.emplace_back(Letter{from, begin_reply(*head, 0)}).bytes;
    while (const auto item = take_item(envelope->body)) {
      if (item->attempt.request != Request::update)
        put(reply, Vote{item->attempt.number, item->attempt.stamp});
    }
  }
  return outputs;
}

void Voter::handle(NodeId from, const Envelope& envelope, Letters& outputs, Instant now) {
  if (envelope.kind == Kind::batch && envelope.body.size() >= sizeof(BatchHead)) {
    answer_batch(from, envelope.body, outputs);
  } else if (envelope.kind == Kind::roster) {
    take_roster(envelope.body);
  } else if (envelope.kind == Kind::pull) {
    if (auto pull = parse<Pull>(envelope.body)) run_->server.handle_pull(from, std::move(*pull), now);
  } else if (envelope.kind == Kind::page) {
    const auto page = parse<Page>(envelope.body);
    if (!page) return;
    if (run_->follower.ranges().any()) run_->book.note_service();
    run_->follower.handle_page(from, *page, copy_page(page->attempts()), now);
  } else if (envelope.kind == Kind::survey) {
    if (const auto survey = parse<Survey>(envelope.body))
      outputs.push_back({from, wrap(Kind::survey_reply, answer_survey(*survey))});
  }
}

void Voter::take_roster(std::string_view body) {
  const auto roster = parse<Roster>(body);
  if (!roster || roster->version() <= roster_version_) return;
  roster_version_ = roster->version();
  layout_ = Layout(*roster);
  store_.set_only_copy(std::ranges::any_of(layout_.samples(), [&](Range range) {
    return layout_.open_term(range).quorum == 1 && layout_.lists(self_, range);
  }));
  rosters_retention_s_ = std::min(roster->retention_s(), kLongestRetentionS);
  if (!run_) return;
  run_->follower.set_layout(layout_);
  run_->book.note_rosters_retention(rosters_retention_s_);
  // Its clock stood while it was away, and its keys aged at the others.
  const auto own = std::ranges::find(roster->returns(), run_->self.run, &Roster::Return::run);
  if (own != roster->returns().end() && own->left_in() > aged_until_) {
    aged_until_ = own->left_in();
    run_->book.note_absence({own->left_in()}, own->away_s() * 1s);
  }
}

Bookmark Voter::bookmark() const {
  return run_ ? Bookmark{run_->self.run, run_->book.end().position(), roster_version_} : Bookmark();
}

// The ledger is the roster's. The disk may name another mesh's, which keepers would take for one that was
// lost.
std::optional<Reach> Voter::reach() const {
  if (!run_ || layout_.ledger() == 0) return std::nullopt;
  Reach reach = run_->book.reach();
  reach.set_ledger(layout_.ledger());
  return reach;
}

Follower::Wants Voter::copy_page(std::string_view items) {
  Follower::Wants wants;
  std::string_view ahead = items;
  const auto prefetch = [&] {
    if (const auto item = take_item(ahead))
      run_->book.prefetch(item->attempt.key, item->attempt.time_s <= kRecentS);
  };
  for (int i = 0; i < kPrefetchDistance; ++i) prefetch();
  for (; const auto item = take_item(items); ++copied_records_) {
    prefetch();
    run_->book.apply(item->attempt, item->blob, Via::log);
    if (!specimen_ && !item->blob.empty())
      specimen_ = std::make_shared<Book::Specimen>(Book::Specimen{item->attempt, std::string(item->blob)});
    // It costs a read, so a voter checks its own only if it has lost some, or will have the last copy.
    if (item->attempt.state == State::answered &&
        (run_->misses_answers[range_of(item->attempt.key)] ||
         layout_.open_term(range_of(item->attempt.key)).quorum == 1))
      run_->book.restore_answer(item->attempt, item->blob);
    if (item->attempt.state == State::answered_elsewhere &&
        run_->book.state_of(item->attempt) == State::answered_elsewhere)
      wants.emplace_back(range_of(item->attempt.key), item->attempt.stamp);
  }
  return wants;
}

// The index is far larger than any cache, so it is asked for each key a little ahead of the need. A batch may
// have only one key, so this runs on into those that follow.
void Voter::prefetch_ahead() {
  auto& [items, letters] = ahead_;
  std::optional<Item> item = take_item(items);
  for (; !item && !letters.empty(); letters = letters.subspan(1)) {
    auto envelope = unwrap(letters.front().bytes);
    items =
        envelope && envelope->kind == Kind::batch && take<BatchHead>(envelope->body) ? envelope->body : "";
    item = take_item(items);
  }
  if (!item) return;
  run_->book.prefetch(item->attempt.key, item->attempt.request == Request::update);
  for (const size_t line : {0, 64, 128}) __builtin_prefetch(items.data() + std::min(line, items.size()));
}

void Voter::answer_batch(NodeId from, std::string_view batch, Letters& outputs) {
  const BatchHead head = *take<BatchHead>(batch);
  outputs.push_back({from, begin_reply(head, run_->self.run)});
  while (auto item = take_item(batch)) {
    prefetch_ahead();
    Attempt& attempt = item->attempt;
    if (attempt.request != Request::update) {
      if (outputs.back().bytes.size() > kMessageBytes)
        outputs.push_back({from, begin_reply(head, run_->self.run)});
      cast_vote(*item, outputs.back().bytes);
      continue;
    }
    // The reserve is for its own claims and their successors. Those that it refuses would use it up.
    if (full_ && !attempt.is_supplied() && !attempt.is_supersession() && !run_->book.state_of(attempt))
      continue;
    attempt.time_s = 0;
    attempt.stamp = layout_.open_term(range_of(attempt.key)).number;
    run_->book.apply(attempt, item->blob, Via::owner);
  }
}

void Voter::cast_vote(const Item& ask, std::string& reply) {
  Book& book = run_->book;
  bool is_over = false;
  rivals_.erase(rivals_.begin(), rivals_.end());
  for (const Attempt& attempt : book.attempts(ask.attempt.key)) {
    if (attempt.is_same(ask.attempt)) {
      is_over = attempt.state != State::claimed;
    } else {
      rivals_.push_back(attempt);
    }
  }
  Vote vote{.number = ask.attempt.number,
            .term = ask.attempt.stamp,
            .complete = run_->follower.complete(range_of(ask.attempt.key)),
            .kind = decide(ask, rivals_, is_over)};
  if (std::ranges::any_of(rivals_, [&](const Attempt& rival) { return book.is_overdue(rival); }))
    hide_earlier_uses(vote);
  vote.rivals = rivals_.size();
  put(reply, vote);

  const Attempt* leading = leading_attempt(rivals_);
  for (const Attempt& rival : rivals_) {
    Attempt sent = *book.for_sending(rival);
    if (book.is_overdue(rival)) sent.time_s = book.age_by_wall_clock(rival);
    const auto answer = &rival == leading && rival.state == State::answered ? book.blob(rival) : std::nullopt;
    if (sent.state == State::answered && !answer) sent.state = State::answered_elsewhere;
    if (answer && !may_bring(ask.attempt, *answer)) {
      put_offer(reply, sent, answer->size());
    } else {
      put_item(reply, sent, answer.value_or(""));
    }
  }
}

// One voter's answer is replayed, so it must not be that of a key which the others have since given away.
void Voter::hide_earlier_uses(Vote& vote) {
  const Attempts known = std::exchange(rivals_, {});
  if (vote.complete < vote.term) {
    vote.kind = Vote::Kind::abstain;
    return;
  }
  for (const Attempt& old : known) {
    if (std::ranges::none_of(known,
                             [&](const Attempt& later) { return run_->book.reuses_key(later, old, known); }))
      rivals_.push_back(old);
  }
}

Vote::Kind Voter::decide(const Item& ask, const Attempts& rivals, bool is_over) {
  const Attempt& attempt = ask.attempt;
  const Range range = range_of(attempt.key);
  if (attempt.stamp != layout_.open_term(range).number || !run_->book.can_read(attempt.key))
    return Vote::Kind::abstain;
  const bool may_join = attempt.request == Request::repeat && origin_for_repeat(rivals) == attempt.origin;
  if (is_over || (leading_attempt(rivals) != nullptr && !may_join)) return Vote::Kind::no;
  // A voter of an earlier term speaks only for the past.
  if (attempt.request == Request::look || !run_->follower.ranges()[range]) return Vote::Kind::yes;
  full_ = full_ || !store_.has_room();
  if (full_) return Vote::Kind::abstain;
  Attempt claim = attempt;
  claim.state = State::claimed;
  claim.time_s = 0;
  run_->book.apply(claim, ask.blob, Via::owner);
  has_claimed_ = true;
  return Vote::Kind::yes;
}

SurveyReply Voter::answer_survey(const Survey& survey) {
  Book& book = run_->book;
  if (survey.redirects_within_s() > 0) return list_redirects(book, survey);
  const std::optional<Key> after = parse_key(survey.after());
  const absl::flat_hash_set<std::uint64_t> live(survey.live_runs().begin(), survey.live_runs().end());
  std::vector<Key> keys;
  for (const auto& [key, open] : book.open_keys()) {
    if (key > after && layout_.lists(self_, range_of(key)) && !live.contains(open.owner_run))
      keys.push_back(key);
  }
  std::ranges::sort(keys);

  SurveyReply reply;
  reply.set_id(survey.id());
  size_t room = std::min(survey.limit(), kMaxSurveyKeys);
  for (auto key = keys.begin(); key != keys.end() && room > 0; ++key) {
    const Attempt* leading = leading_attempt(book.attempts(*key));
    if (leading == nullptr) continue;  // it has just expired
    put_item(*reply.mutable_attempts(), *book.for_sending(*leading), book.blob(*leading).value_or(""));
    --room;
  }
  return reply;
}

Voter::Status Voter::status() const {
  Status status{
      .disk_error = disk_error_, .full = full_, .copied_records = copied_records_, .specimen = specimen_};
  if (!run_) return status;
  const Follower& follower = run_->follower;
  status.run = run_->self.run;
  status.runs = run_->book.runs();
  status.kept = kept_;
  status.short_disk_bytes = store_.short_disk_bytes();
  status.holds_keys = run_->book.holds_keys();
  status.import_failed = run_->book.import_failed();
  status.ledger = follower.ledger();
  status.ranges = follower.ranges();
  status.lacking_keys = follower.lacking_keys();
  status.lacking_answers = follower.lacking_answers();
  status.awaited = follower.awaited();
  status.complete = follower.complete();
  const RangeSet current = status.ranges & ~status.lacking_keys;
  for (const auto& [key, open] : run_->book.open_keys()) {
    if (!current[range_of(key)]) continue;
    ++status.open_keys[open.owner_run];
    if (open.owner_run != 0 && run_->book.has_outlasted_retention(open))
      ++status.overdue_keys[open.owner_run];
  }
  return status;
}

}  // namespace seawall::ledger
