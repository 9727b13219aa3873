#include "ledger/voter/book.hpp"

#include <bit>
#include <numeric>
#include <ranges>

namespace seawall::ledger {
namespace {

constexpr std::uint32_t kFormat = 3;
constexpr int kAgeSteps = 32;  // space is given back up to one step after the retention
constexpr int kMaxRunStarts = 32;
constexpr int kMaxTermStarts = 256;
constexpr Duration kHeadPeriod = 1s;
constexpr Duration kIdleHeadPeriod = 5s;
constexpr std::int32_t kRewriteAfterS = 10;
constexpr std::int32_t kMaxAgeS = INT32_MAX / 4;
constexpr size_t kMaxRewrites = 10'000;  // at a time, since claims wait meanwhile
constexpr size_t kMaxRescuedNotes = 100'000;
/// Opening reads up to so many records for each open key, and rewriting adds one to as many.
constexpr size_t kRecordsPerOpenKey = 8;

std::uint64_t in_ms(Duration span) {
  return span / 1ms;
}

/// An owner renews a running claim, and the records that lead to it, by sending them again. A copy that is
/// only a little younger is no news, or voters would pass it round for ever. But a use's mark must not lag.
bool renews(const Attempt& copy, const Attempt& known, Via via) {
  const std::int64_t margin_s = via == Via::owner && known.is_supplied() ? 1 : kRenewalPeriod / 2s;
  return copy.state == known.state && copy.time_s - known.time_s >= margin_s &&
         (known.state == State::claimed || (known.state == State::done && known.is_supplied()));
}

}  // namespace

Book::Book(storage::Store& store, std::uint64_t run, Duration retention, Instant now, const Mark& earlier,
           Duration unix_time)
    : store_(store), run_(run), retention_(retention) {
  head_.set_format(kFormat);
  if (const auto stored = store.open(); stored && !head_.ParseFromString(*stored))
    throw DiskError("the ledger's head is damaged");
  if (head_.format() != kFormat)
    throw DiskError("it is stored in format {}, and this release reads up to format {}", head_.format(),
                    kFormat);
  set_retention(retention);
  if (store.has_lost_keys()) disown_past();
  running_ = std::chrono::milliseconds(head_.running_ms());
  running_since_ = now - running_;
  unix_time_ = std::chrono::milliseconds(head_.unix_ms());
  set_time(now, unix_time);
  newest_s_ = now_s_ + kIdleHeadPeriod / 1s;  // the head's time may be behind the records'
  durable_end_ = committed_end_ = end_at_head_ = store.end();

  auto& starts = *head_.mutable_run_starts();
  if (!starts.empty() && starts.rbegin()->run() == earlier.run() && store.end() >= earlier.position()) {
    run_ = earlier.run();
  } else {
    *starts.Add() = end();
  }
  if (head_.first_run() == 0) head_.set_first_run(starts[0].run());
  if (starts.size() > kMaxRunStarts) {
    starts.erase(starts.begin());
    head_.set_dropped_runs(head_.dropped_runs() + 1);
  }
  find_open_keys();
  store.before_eviction = [this] { rescue_notes(store_.blobs_begin()); };
}

// A gap makes the head due, so it is stored with the first record that follows it.
void Book::set_time(Instant now, Duration unix_time) {
  const Duration unseen = unix_time - unix_time_ - (now - running_since_ - running_);
  if (std::exchange(unix_time_, unix_time) != 0s && unseen > kIdleHeadPeriod) {
    const auto gap_s = static_cast<std::int32_t>(std::min<Duration>(unseen, retention_ + 1min) / 1s);
    running_since_ -= gap_s * 1s;
    gaps_.add((now - running_since_) / 1s, gap_s);
  }
  running_ = now - running_since_;
  now_s_ = running_ / 1s;
  loaded_key_.reset();  // some of its attempts may have expired
}

void Book::note_rosters_retention(std::uint32_t retention_s) {
  head_changed_ |= head_.retention_s() != retention_s;
  head_.set_retention_s(retention_s);
  set_retention(retention_);
  loaded_key_.reset();
}

Attempts& Book::load(const Key& key) {
  if (loaded_key_ == key) return loaded_;
  loaded_.erase(loaded_.begin(), loaded_.end());
  const storage::Group group = store_.find(key);
  is_readable_ = std::ranges::count(group, storage::kUnreadable, &storage::Record::blob) == 0;
  for (const storage::Record& record : is_readable_ ? group : storage::Group()) {
    if (record.blob != storage::kFiller) loaded_.push_back(std::bit_cast<Attempt>(record));
  }
  if (loaded_.size() > 1) drop_earlier_uses();
  if (!loaded_.empty()) drop_expired();
  loaded_key_ = key;
  return loaded_;
}

// A claim beside an outcome has lost the vote, or was repeated at an application that knows its keys.
void Book::drop_expired() {
  const Attempt* leading = leading_attempt(loaded_);
  const bool keeps_claims = leading != nullptr && leading->is_open();
  if (loaded_.size() > 1) renew_supersessions();
  const auto dropped = std::ranges::remove_if(loaded_, [&](const Attempt& attempt) {
    return has_expired(age_since(attempt.time_s)) && !(keeps_claims && attempt.state == State::claimed);
  });
  loaded_.erase(dropped.begin(), dropped.end());
}

// They order the attempts that hold the key, so they must last as long.
void Book::renew_supersessions() {
  const Attempt* leading = leading_attempt(loaded_);
  for (Attempt& record : loaded_) {
    if (!record.is_supersession()) continue;
    for (const Attempt& attempt : loaded_) {
      if (!attempt.holds_key()) continue;
      const bool is_kept = attempt.state == State::claimed && leading->is_open();
      record.time_s = std::max(record.time_s, is_kept ? now_s_ : attempt.time_s);
    }
  }
}

bool Book::reuses_key(const Attempt& later, const Attempt& outcome, const Attempts& attempts) const {
  return ledger::reuses_key(later, outcome, attempts, (later.time_s - outcome.time_s) * 1s, retention_);
}

// An attempt that was sent had won, so a quorum had forgotten the key. A bare claim proves nothing.
void Book::drop_earlier_uses() {
  const Attempts known = loaded_;
  for (const Attempt& later : known) {
    if (later.state == State::claimed) continue;
    const auto dropped =
        std::ranges::remove_if(loaded_, [&](const Attempt& old) { return reuses_key(later, old, known); });
    loaded_.erase(dropped.begin(), dropped.end());
  }
}

const Attempts& Book::attempts(const Key& key) {
  return load(key);
}

std::optional<std::string_view> Book::blob(const Attempt& stored) {
  if (const auto note = rescued_.find(stored.blob); note != rescued_.end()) return note->second;
  if (const auto note = stored.is_open() ? recent_notes_.find(stored.blob) : std::nullopt) return note;
  return stored.blob == storage::kNoBlob ? std::nullopt : store_.read_blob(stored.blob);
}

std::optional<State> Book::state_of(const Attempt& attempt) {
  for (const Attempt& known : load(attempt.key)) {
    if (known.is_same(attempt)) return known.state;
  }
  return std::nullopt;
}

bool Book::can_read(const Key& key) {
  load(key);
  return is_readable_;
}

void Book::apply(const Attempt& attempt, std::string_view blob, Via via) {
  if (has_expired(attempt.time_s) && attempt.state != State::claimed) return;
  Attempt stored = attempt;
  stored.time_s = now_s_ - std::min(attempt.time_s, kMaxAgeS);
  Attempts& attempts = load(attempt.key);
  // Only an outcome may take the place of damaged records: anything less could free a key that has one.
  if (!is_readable_ && (attempt.is_open() || !attempt.holds_key())) return;
  auto* known = std::ranges::find_if(attempts, [&](const Attempt& one) { return one.is_same(attempt); });
  const bool had_answer = known != attempts.end() && known->state == State::answered;
  const bool lacked_note =
      known != attempts.end() && known->is_open() && attempt.is_open() && !blob.empty() && !has_note(*known);
  // It would be dropped again, and so be news each time that it came.
  if (const Attempt* leading = has_expired(attempt.time_s) ? leading_attempt(attempts) : nullptr;
      leading != nullptr && !leading->is_open())
    return;
  const bool is_renewed = known != attempts.end() && renews(stored, *known, via);
  if (is_renewed) known->time_s = stored.time_s;
  Attempt* changed = merge_attempt(attempts, stored, via);
  if (is_renewed) changed = known;
  if (changed == nullptr && lacked_note) changed = known;
  if (changed == nullptr) return;

  if (changed->is_open()) {
    if ((changed->blob == storage::kNoBlob || lacked_note) && !blob.empty()) {
      changed->blob = store_.append_blob(blob);
      if (changed->blob != storage::kNoBlob) recent_notes_.add(changed->blob, blob, now_s_);
    }
  } else if (changed->state != State::answered) {
    changed->blob = storage::kNoBlob;
  } else if (!had_answer) {
    changed->blob = store_.append_blob(blob);
  }
  newest_s_ = std::max(newest_s_, changed->time_s);
  note_stamp(changed->stamp, store_.end());
  if (attempts.size() > 1) {
    drop_earlier_uses();
    renew_supersessions();
  }
  store_loaded();
}

bool Book::has_note(const Attempt& open) const {
  return open.blob != storage::kNoBlob && (open.blob >= store_.blobs_begin() || rescued_.contains(open.blob));
}

void Book::restore_answer(const Attempt& attempt, std::string_view answer) {
  for (Attempt& known : load(attempt.key)) {
    if (!known.is_same(attempt) || known.state != State::answered || blob(known)) continue;
    known.blob = store_.append_blob(answer);
    return store_loaded();
  }
}

void Book::store_loaded() {
  records_.clear();
  for (const Attempt& attempt : loaded_) records_.push_back(std::bit_cast<storage::Record>(attempt));
  note_if_open(*loaded_key_, store_.end());
  store_.append(records_);
  is_readable_ = true;
}

void Book::note_if_open(const Key& key, Position position) {
  const Attempt* leading = leading_attempt(load(key));
  if (leading != nullptr && leading->is_open()) {
    open_[key] = {position,        now_s_,         leading->state == State::claimed ? leading->owner_run : 0,
                  leading->time_s, leading->stamp, leading->blob};
  } else {
    open_.erase(key);
  }
}

void Book::note_stamp(TermNumber stamp, Position position) {
  auto& starts = *head_.mutable_term_starts();
  if (!starts.empty() && stamp.value <= starts.rbegin()->term()) return;
  if (starts.size() >= kMaxTermStarts) {
    starts[1].set_position(starts[0].position());
    starts.erase(starts.begin());
  }
  Head::TermStart& start = *starts.Add();
  start.set_term(stamp.value);
  start.set_position(position);
  head_changed_ = true;
}

void Book::find_open_keys() {
  absl::flat_hash_map<Key, Position> candidates;
  const Position first = std::max(head_.open_from(), store_.begin());
  for (Position position = first; position < store_.end();) {
    for (const storage::Record& record : store_.read(position, 4096)) {
      const Position at = position++;
      if (record.blob >= storage::kFiller) continue;
      const auto attempt = std::bit_cast<Attempt>(record);
      note_stamp(attempt.stamp, at);  // the head that had it may be damaged
      if (attempt.is_open()) {
        candidates[attempt.key] = at;
      } else if (attempt.holds_key() && !attempt.has_failed()) {
        candidates.erase(attempt.key);
      }
    }
  }
  for (const auto& [key, position] : candidates) note_if_open(key, position);
}

// Without its note, an operator cannot tell which payment a lost key is.
void Book::rescue_notes(storage::BlobId end) {
  if (end <= rescued_end_) return;
  for (const auto& [key, open] : open_) {
    if (open.note == storage::kNoBlob || open.note >= end || open.note < rescued_end_ ||
        rescued_.size() >= kMaxRescuedNotes)
      continue;
    if (const auto note = store_.read_blob(open.note)) rescued_.emplace(open.note, *note);
  }
  rescued_end_ = end;
}

bool Book::rewrite_notes() {
  for (Attempt& attempt : loaded_) {
    const auto note = blob(attempt);
    if (!note) continue;
    const storage::BlobId copy = store_.append_blob(std::string(*note));
    if (copy == storage::kNoBlob) return false;
    attempt.blob = copy;
  }
  return true;
}

// An application's outage leaves many keys open for a whole retention, so none is written more than it must
// be.
bool Book::needs_rewriting(const Open& open, TermNumber stamp) const {
  if (rescued_.contains(open.note) || open.position < expired_end_) return true;
  const bool is_note_old = open.note != storage::kNoBlob && open.note >= store_.blobs_begin() &&
                           open.note <= std::midpoint(store_.blobs_begin(), store_.blobs_end());
  return now_s_ - open.logged_s >= kRewriteAfterS &&
         (open.stamp < stamp || is_note_old ||
          store_.end() - open.position > kRecordsPerOpenKey * open_.size());
}

// The note is written again too, since blobs expire sooner than keys. The new stamp is news even to a voter
// that knows the outcome, so an outcome that we missed at the end of a term comes back in its log.
void Book::rewrite_open_keys(const ByRange<TermNumber>& stamps) {
  std::vector<std::pair<Position, Key>> due;
  for (const auto& [key, open] : open_) {
    if ((open.owner_run == 0 && has_outlasted_retention(open)) ||
        needs_rewriting(open, stamps[range_of(key)]))
      due.emplace_back(open.position, key);
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kMaxRewrites));
  for (const auto& [position, key] : due) {
    note_if_open(key, position);
    if (!open_.contains(key)) continue;
    // One that holds up expiry may use the reserve, or a full disk would stay so.
    const bool holds_up = position < expired_end_;
    if (!store_.has_room() && !rescued_.contains(open_[key].note) && !holds_up) continue;
    if (!rewrite_notes() && !holds_up) continue;
    for (Attempt& attempt : loaded_) {
      attempt.stamp = std::max(attempt.stamp, stamps[range_of(key)]);
      note_stamp(attempt.stamp, store_.end());
    }
    store_loaded();
  }
  Position oldest = store_.end();
  auto rescued = std::exchange(rescued_, {});
  for (const auto& [key, open] : open_) {
    oldest = std::min(oldest, open.position);
    rescued_.insert(rescued.extract(open.note));
  }
  head_.set_open_from(oldest);
}

void Book::expire() {
  const std::uint64_t now_ms = head_.running_ms();
  const auto age_ms = [&](const Head::Age& step) {
    return static_cast<std::int64_t>(now_ms - step.running_ms()) -
           1000 * gaps_.doubt_since(step.running_ms() / 1000);
  };
  gaps_.forget(2 * retention_ / 1s, now_s_);
  const auto expired_end = [&](auto& ages, Duration retention) {
    std::uint64_t end = 0;
    for (; !ages.empty() && age_ms(ages[0]) > retention / 1ms; ages.erase(ages.begin())) end = ages[0].end();
    return end;
  };
  const auto is_step_due = [&](const auto& ages, Duration retention) {
    return ages.empty() || now_ms - ages.rbegin()->running_ms() >= in_ms(retention / kAgeSteps);
  };
  const auto add_step = [&](auto& ages, std::uint64_t end) {
    Head::Age& step = *ages.Add();
    step.set_running_ms(now_ms);
    step.set_end(end);
  };
  const Duration blob_retention = std::min(answer_retention_, retention_);
  const storage::BlobId blobs_end = expired_end(*head_.mutable_blob_ages(), blob_retention);
  rescue_notes(blobs_end);
  expired_end_ = std::max(expired_end_, expired_end(*head_.mutable_ages(), retention_));
  Position records_end = expired_end_;
  for (const auto& [key, open] : open_) records_end = std::min(records_end, open.position);
  store_.expire(records_end, blobs_end);

  // Keys age in steps that are at least as long, so one cut serves both.
  auto& blob_ages = *head_.mutable_blob_ages();
  if (!is_step_due(blob_ages, blob_retention)) return;
  add_step(blob_ages, store_.cut());
  if (is_step_due(head_.ages(), retention_)) add_step(*head_.mutable_ages(), store_.end());
}

bool Book::head_is_due() const {
  const Duration period = store_.end() == end_at_head_ ? kIdleHeadPeriod : kHeadPeriod;
  return in_ms(running_) >= head_.running_ms() + in_ms(period);
}

void Book::set_progress(Head::Progress progress) {
  *head_.mutable_progress() = std::move(progress);
  head_changed_ = true;
}

void Book::disown_past(const Reach& known) {
  head_.set_dropped_runs(std::max(head_.dropped_runs(), known.dropped_runs()) + head_.run_starts_size());
  head_.clear_progress();
  head_.clear_run_starts();
  head_changed_ = true;
}

void Book::note_failed_import() {
  head_.set_import_failed(true);
  head_changed_ = true;
}

// Open attempts are at least so old whatever the wall clock says, or they would outlive their outcomes. A
// claim goes too once those may have expired: if it is still open, the others have it, and have stamped it
// anew.
void Book::note_absence(TermNumber term, Duration span) {
  gaps_.confirm(span / 1s, now_s_);
  head_changed_ = true;
  loaded_key_.reset();
  const auto latest_s = static_cast<std::int32_t>(now_s_ - std::min(span, 2 * retention_) / 1s);
  const bool drops_claims = has_expired(span / 1s);
  std::vector<Key> keys;
  for (const auto& [key, open] : open_) {
    if (open.stamp < term && (open.time_s > latest_s || drops_claims)) keys.push_back(key);
  }
  std::ranges::sort(keys);
  for (const Key& key : keys) {
    if (load(key).empty() || !store_.has_room()) continue;
    for (Attempt& attempt : loaded_) {
      if (!attempt.is_open() || attempt.stamp >= term) continue;
      attempt.time_s = std::min(attempt.time_s, latest_s);
      if (drops_claims) attempt.state = State::lost;  // which has expired
    }
    store_loaded();
    loaded_key_.reset();  // some may have expired by this
    note_if_open(key, store_.end() - records_.size());
  }
}

void Book::commit() {
  if (prepare_commit()) store_.commit();
  durable_end_ = committed_end_;
}

void Book::finish_commit() {
  store_.finish_commit();
  durable_end_ = committed_end_;
}

void Book::start_commit() {
  if (prepare_commit()) store_.start_commit();
}

bool Book::prepare_commit() {
  if (head_is_due()) {
    records_per_s_ = 1000.0 * (store_.end() - end_at_head_) / (in_ms(running_) - head_.running_ms());
    head_.set_running_ms(in_ms(running_));
    head_.set_unix_ms(in_ms(unix_time_));
    expire();
    end_at_head_ = store_.end();
    head_changed_ = true;
  }
  if (!head_changed_ && store_.end() == committed_end_) return false;
  if (head_changed_) store_.set_head(head_.SerializeAsString());
  head_changed_ = false;
  committed_end_ = store_.end();
  return true;
}

std::vector<std::uint64_t> Book::runs() const {
  std::vector<std::uint64_t> runs;
  if (head_.run_starts_size() >= kMaxRunStarts) return runs;
  for (const Mark& start : head_.run_starts()) runs.push_back(start.run());
  return runs;
}

Mark Book::end() const {
  Mark end;
  end.set_run(run_);
  end.set_position(store_.end());
  return end;
}

Reach Book::reach() const {
  Reach reach;
  for (const Mark& start : head_.run_starts()) reach.add_runs(start.run());
  reach.set_end(durable_end_);
  reach.set_first_run(head_.first_run());
  reach.set_dropped_runs(head_.dropped_runs());
  return reach;
}

Reach Book::own_part_of(Reach kept) const {
  const auto is_own = [this](const Reach& reach) {
    return reach.first_run() == head_.first_run() ||
           std::ranges::find_first_of(reach.runs(), head_.run_starts(), {}, {}, &Mark::run) !=
               reach.runs().end();
  };
  const auto others = std::exchange(*kept.mutable_other_logs(), {});
  if (kept.first_run() == 0 || is_own(kept)) return kept;
  const auto found = std::ranges::find_if(others, is_own);
  Reach own = found != others.end() ? *found : Reach();
  own.mutable_sites()->MergeFrom(kept.sites());
  return own;
}

// The two logs are one up to the end of the last run that both have. With none, the other has dropped
// all of this one's runs, or this has dropped the other's, or is another disk.
bool Book::falls_short_of(const Reach& reach) const {
  Position end = store_.end();
  for (const Mark& start : std::views::reverse(head_.run_starts())) {
    if (std::ranges::count(reach.runs(), start.run()) > 0) return end < reach.end();
    end = start.position();
  }
  return reach.first_run() == head_.first_run() && reach.dropped_runs() > head_.dropped_runs();
}

// If this disk is an old copy, it ends the mark's run early, and later runs have used the positions since.
Position Book::position_after(const Mark& mark, TermNumber floor) const {
  Position position = store_.begin();
  const auto& runs = head_.run_starts();
  if (auto run = std::ranges::find(runs, mark.run(), &Mark::run); run != runs.end())
    position =
        std::max(position, std::min(mark.position(), ++run == runs.end() ? store_.end() : run->position()));
  const auto& terms = head_.term_starts();
  const auto term = std::ranges::lower_bound(terms, floor.value, {}, &Head::TermStart::term);
  return std::max(position, term == terms.end() ? store_.end() : term->position());
}

std::span<const storage::Record> Book::read(Position from, size_t limit) {
  if (from >= store_.end()) return {};
  const auto records = store_.read(from, limit);
  const auto last =
      std::ranges::find(records.rbegin(), records.rend(), storage::kUnreadable, &storage::Record::blob);
  const Position unreadable_end = from + (records.rend() - last);
  if (last == records.rend() || unreadable_end <= head_.unreadable_end()) return records;
  head_.set_unreadable_end(unreadable_end);
  head_changed_ = true;
  commit();
  return read(from, limit);  // the view has not outlasted the commit
}

// Each follower stores copies of its redirects. Footprints and marks look like those, but have no origin.
Position Book::list_redirects(Position from, Duration span, std::set<Key>& keys) {
  constexpr Position kPart = 8192;  // claims wait meanwhile
  from = std::max(from, store_.begin());
  for (const Head::Age& step : head_.ages()) {
    if (age_since(step.running_ms() / 1000) > span / 1s) from = std::max(from, step.end());
  }
  for (const Position until = std::min(from + kPart, store_.end()); from < until;) {
    for (const storage::Record& record : store_.read(from, until - from)) {
      ++from;
      const auto attempt = std::bit_cast<Attempt>(record);
      if (record.blob < storage::kFiller && attempt.state == State::done && attempt.is_supplied() &&
          attempt.origin != OriginId())
        keys.insert(attempt.key);
    }
  }
  return from < store_.end() ? from : 0;
}

std::optional<Book::Specimen> Book::specimen() {
  constexpr Position kLastRecords = 4096;
  const auto specimen_of = [this](const Attempt& stored) {
    const bool is_kept =
        stored.blob < storage::kFiller && stored.blob >= store_.blobs_begin() && for_sending(stored);
    const auto bytes = is_kept ? blob(stored) : std::nullopt;
    return bytes ? std::optional(Specimen{stored, std::string(*bytes)}) : std::nullopt;
  };
  for (Position back = 1; back <= store_.end() - store_.begin();
       back += back < kLastRecords ? 1 : back / 16) {
    if (auto found = specimen_of(std::bit_cast<Attempt>(store_.read(store_.end() - back, 1).front())))
      return found;
  }
  for (const auto& [key, open] : open_) {
    for (const Attempt& attempt : open.note != storage::kNoBlob ? load(key) : Attempts()) {
      if (auto found = specimen_of(attempt)) return found;
    }
  }
  return std::nullopt;
}

bool Book::should_have_answer(const Attempt& stored) const {
  return stored.blob < storage::kFiller && stored.blob >= store_.blobs_begin() &&
         stored.state == State::answered;
}

bool Book::misses_answer(const Key& key) {
  return std::ranges::any_of(load(key),
                             [this](const Attempt& one) { return should_have_answer(one) && !blob(one); });
}

bool Book::misses_answers() {
  constexpr Position kSteps = 128;  // each is this part of the way from the log's end
  for (Position back = 1; back <= store_.end() - store_.begin(); back += 1 + back / kSteps) {
    const storage::Record record = store_.read(store_.end() - back, 1).front();
    if (record.blob >= storage::kFiller || record.blob < store_.blobs_begin()) continue;
    // A later record may have put it right.
    if (misses_answer(record.key)) return true;
  }
  return false;
}

bool Book::has_unreadable(TermNumber floor) const {
  return head_.unreadable_end() > position_after({}, floor);
}

// The age is rounded down, so that no number of copies makes a key expire early.
std::optional<Attempt> Book::for_sending(Attempt stored) const {
  const std::int64_t age_s = age_since(stored.time_s);
  if (has_expired(age_s) && stored.state != State::claimed) return std::nullopt;
  stored.time_s = std::max<std::int64_t>(age_s - 1, 0);
  return stored;
}

}  // namespace seawall::ledger
