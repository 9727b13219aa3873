#include "ledger/book.hpp"

#include <algorithm>

namespace seawall::ledger {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr size_t kEntryBytes = 64 << 10;  // a replay reads one whole entry
constexpr size_t kUpdateOverheadBytes = 80;
constexpr int kAgeSteps = 32;  // keys outlive the retention by up to one step
constexpr int kMaxRunStarts = 32;
constexpr Duration kIdleCommitPeriod = 5s;

template <class Message>
Message parse_stored(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) throw DiskError("a stored {} is damaged", message.GetTypeName());
  return message;
}

}  // namespace

Book::Book(Disk& disk, std::uint64_t run, Duration retention, Instant now)
    : disk_(disk), retention_(retention) {
  head_.set_format(kFormat);
  if (const auto stored = disk.open()) head_ = parse_stored<Head>(*stored);
  if (head_.format() != kFormat) {
    throw DiskError("it is stored in format {}, and this release reads format {}", head_.format(), kFormat);
  }
  running_since_ = now - std::chrono::milliseconds(head_.running_ms());

  auto& starts = *head_.mutable_run_starts();
  if (starts.size() >= kMaxRunStarts) starts.erase(starts.begin());
  Mark& start = *starts.Add();
  start.set_run(run);
  start.set_entry(head_.next_entry());
}

Book::Cached& Book::load(const Key& key) {
  const auto [slot, is_new] = records_.try_emplace(key);
  if (const auto stored = is_new ? disk_.read_record(key) : std::nullopt) {
    slot->second.record = parse_stored<Record>(*stored);
    auto& attempts = *slot->second.record.mutable_attempts();
    const auto expired = [&](const Attempt& attempt) { return attempt.entry() < head_.first_entry(); };
    attempts.erase(std::remove_if(attempts.begin(), attempts.end(), expired), attempts.end());
  }
  return slot->second;
}

Entry Book::read_entry(std::uint64_t number) {
  if (number >= head_.next_entry()) return new_entries_.at(number - head_.next_entry());
  const auto stored = disk_.read_entry(number);
  if (!stored) throw DiskError("entry {} of the log is missing", number);
  return parse_stored<Entry>(*stored);
}

std::string Book::answer(const Key& key, const Attempt& attempt) {
  Entry entry = read_entry(attempt.entry());
  for (Update& update : *entry.mutable_updates()) {
    const bool matches = update.key() == as_text(key) && same_attempt(update.attempt(), attempt);
    if (matches && update.attempt().state() == ANSWERED) return std::move(*update.mutable_answer());
  }
  throw DiskError("entry {} of the log lacks an answer", attempt.entry());
}

void Book::apply(const Key& key, Update& update) {
  Cached& cached = load(key);
  Attempt* changed = merge_attempt(cached.record, update.attempt());
  if (changed == nullptr) return;
  if (new_entries_.empty() || last_entry_bytes_ >= kEntryBytes) {
    new_entries_.emplace_back();
    last_entry_bytes_ = 0;
  }
  cached.changed = true;
  changed->set_entry(head_.next_entry() + new_entries_.size() - 1);
  last_entry_bytes_ += update.answer().size() + kUpdateOverheadBytes;
  *new_entries_.back().add_updates() = std::move(update);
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
  if (head_changed_ || !new_entries_.empty() || now - last_commit_ >= kIdleCommitPeriod) {
    const bool begins_age_step = age(now);
    Commit commit{.first_entry = head_.first_entry(), .begins_age_step = begins_age_step};
    for (const Entry& entry : new_entries_) {
      commit.entries.emplace_back(head_.next_entry(), entry.SerializeAsString());
      head_.set_next_entry(head_.next_entry() + 1);
    }
    for (const auto& [key, cached] : records_) {
      if (cached.changed) commit.records.emplace_back(key, cached.record.SerializeAsString());
    }
    commit.head = head_.SerializeAsString();
    disk_.commit(commit);
    head_changed_ = false;
    last_commit_ = now;
  }
  new_entries_.clear();
  records_.clear();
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
