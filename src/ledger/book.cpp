#include "ledger/book.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace seawall::ledger {
namespace {

/// A release that knows only the first would miss keys while the index lags, so it must refuse such a disk.
constexpr std::uint32_t kIndexedFormat = 1;
constexpr std::uint32_t kFormat = 2;
constexpr size_t kEntryBytes = 64 << 10;  // a replay reads one whole entry
constexpr int kAgeSteps = 32;             // keys outlive the retention by up to one step
constexpr int kMaxRunStarts = 32;
constexpr Duration kIdleCommitPeriod = 5s;

void parse_stored(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw DiskError("a stored {} is damaged", message.GetTypeName());
}

/// Adds to the bytes of an Entry, which saves building one.
void append_update(std::string& entry, const Update& update) {
  using google::protobuf::io::CodedOutputStream;
  constexpr std::uint8_t kUpdatesTag = Entry::kUpdatesFieldNumber << 3 | 2;
  std::array<std::uint8_t, 6> header{kUpdatesTag};
  const auto* end = CodedOutputStream::WriteVarint32ToArray(update.ByteSizeLong(), &header[1]);
  entry.append(as_text(ByteView(header.data(), end)));
  update.AppendToString(&entry);
}

}  // namespace

Book::Book(Disk& disk, std::uint64_t run, Duration retention, Instant now)
    : disk_(disk), retention_(retention) {
  head_.set_format(kFormat);
  if (const auto stored = disk.open()) parse_stored(*stored, head_);
  if (head_.format() != kFormat && head_.format() != kIndexedFormat) {
    throw DiskError("it is stored in format {}, and this release reads up to format {}", head_.format(),
                    kFormat);
  }
  running_since_ = now - std::chrono::milliseconds(head_.running_ms());

  auto& starts = *head_.mutable_run_starts();
  if (starts.size() >= kMaxRunStarts) starts.erase(starts.begin());
  Mark& start = *starts.Add();
  start.set_run(run);
  start.set_entry(head_.next_entry());
  replay_unindexed();
}

// The index has some of these updates already, and merging one again changes nothing.
void Book::replay_unindexed() {
  const std::uint64_t first = std::max(head_.first_entry(), head_.next_entry() - head_.unindexed_entries());
  for (std::uint64_t number = first; number < head_.next_entry(); ++number) {
    const Entry entry = read_entry(number);
    for (const Update& update : entry.updates()) {
      if (const auto key = parse_key(update.key())) index(*key, update.attempt(), number);
    }
  }
}

Record& Book::load(const Key& key) {
  if (std::exchange(loaded_key_, key) == key) return loaded_;
  loaded_.Clear();
  if (const auto fresh = fresh_.find(key)) {
    parse_stored(*fresh, loaded_);
  } else if (const auto stored = disk_.read_record(key)) {
    parse_stored(*stored, loaded_);
  }
  auto& attempts = *loaded_.mutable_attempts();
  const auto expired = [&](const Attempt& attempt) { return attempt.entry() < head_.first_entry(); };
  attempts.erase(std::remove_if(attempts.begin(), attempts.end(), expired), attempts.end());
  return loaded_;
}

bool Book::index(const Key& key, const Attempt& attempt, std::uint64_t entry) {
  Record& record = load(key);
  Attempt* changed = merge_attempt(record, attempt);
  if (changed == nullptr) return false;
  changed->set_entry(entry);
  fresh_.put(key, record, entry);
  return true;
}

Entry Book::read_entry(std::uint64_t number) {
  const std::optional<std::string> stored =
      number < head_.next_entry() ? disk_.read_entry(number) : new_entries_.at(number - head_.next_entry());
  if (!stored) throw DiskError("entry {} of the log is missing", number);
  Entry entry;
  parse_stored(*stored, entry);
  return entry;
}

std::string Book::answer(const Key& key, const Attempt& attempt) {
  Entry entry = read_entry(attempt.entry());
  for (Update& update : *entry.mutable_updates()) {
    const bool matches = update.key() == as_text(key) && same_attempt(update.attempt(), attempt);
    if (matches && update.attempt().state() == ANSWERED) return std::move(*update.mutable_answer());
  }
  throw DiskError("entry {} of the log lacks an answer", attempt.entry());
}

void Book::apply(const Key& key, const Update& update) {
  const bool fits = !new_entries_.empty() && new_entries_.back().size() < kEntryBytes;
  if (!index(key, update.attempt(), head_.next_entry() + new_entries_.size() - (fits ? 1 : 0))) return;
  if (!fits) new_entries_.emplace_back().reserve(kEntryBytes * 5 / 4);
  append_update(new_entries_.back(), update);
}

void Book::set_settled_layout(std::uint64_t layout) {
  if (head_.settled_layout() == layout) return;
  head_.set_settled_layout(layout);
  head_.clear_marks();
  head_changed_ = true;
}

bool Book::age(Instant now) {
  const auto in_ms = [](Duration span) { return static_cast<std::uint64_t>(span / 1ms); };
  head_.set_running_ms(in_ms(now - running_since_));
  auto& ages = *head_.mutable_ages();
  while (!ages.empty() && head_.running_ms() - ages[0].running_ms() > in_ms(retention_)) {
    head_.set_first_entry(ages[0].entry());
    ages.erase(ages.begin());
  }
  if (!ages.empty() && head_.running_ms() - ages.rbegin()->running_ms() < in_ms(retention_ / kAgeSteps))
    return false;
  Head::Age& step = *ages.Add();
  step.set_running_ms(head_.running_ms());
  step.set_entry(head_.next_entry());
  return true;
}

void Book::commit(Instant now) {
  if (!head_changed_ && new_entries_.empty() && now - last_commit_ < kIdleCommitPeriod) return;
  const bool begins_age_step = age(now);
  loaded_key_.reset();  // some of its attempts may have expired
  Commit commit{.records = fresh_.take_due(now),
                .first_entry = head_.first_entry(),
                .begins_age_step = begins_age_step};
  for (std::string& entry : new_entries_) {
    commit.entries.emplace_back(head_.next_entry(), std::move(entry));
    head_.set_next_entry(head_.next_entry() + 1);
  }
  new_entries_.clear();
  head_.set_unindexed_entries(head_.next_entry() - fresh_.oldest_entry().value_or(head_.next_entry()));
  head_.set_format(head_.unindexed_entries() == 0 ? kIndexedFormat : kFormat);
  commit.head = head_.SerializeAsString();
  disk_.commit(commit);
  head_changed_ = false;
  last_commit_ = now;
}

void Book::commit_whole_index(Instant now) {
  fresh_.hurry();
  head_changed_ = true;
  commit(now);
}

// If this disk is an old copy, it ends the mark's run early, and later runs have used the numbers since.
std::uint64_t Book::entry_after(const Mark& mark) const {
  const auto& starts = head_.run_starts();
  auto start = std::ranges::find(starts, mark.run(), &Mark::run);
  if (start == starts.end()) return head_.first_entry();
  const std::uint64_t run_end = ++start == starts.end() ? head_.next_entry() : start->entry();
  return std::max(head_.first_entry(), std::min(mark.entry(), run_end));
}

}  // namespace seawall::ledger
