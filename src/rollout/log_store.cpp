#include "rollout/log_store.hpp"

#include <charconv>

#include "base/error.hpp"

namespace seawall::rollout {
namespace {

constexpr std::string_view kState = "rules/state";
constexpr std::string_view kLists = "rules/list/";
constexpr std::string_view kSnapshots = "rules/snapshot/";
constexpr std::string_view kLog = "rules/log/";
constexpr std::string_view kReceipts = "rules/receipt/";
constexpr std::string_view kUndos = "rules-undo/";

constexpr size_t kWriteBytes = size_t{1} << 20;
/// Less than this rides with the state, which saves a round trip.
constexpr size_t kLeastUploadBytes = size_t{192} << 10;
constexpr int kMaxUploads = 4;
constexpr size_t kWriteOperations = 700;
constexpr size_t kSnapshotPagesPerWrite = 10;
/// The clock stands still between leaders. This bounds what an idle one's death takes off it.
constexpr rules::LogTime kClockStep = 5;

/// Clears the versions of nodes that were not heard, too.
constexpr std::uint64_t kSkip = 1'000'000;

std::string key(std::string_view folder, std::uint64_t number) {
  return fmt::format("{}{:020}", folder, number);
}

std::string page_key(std::string_view folder, Version version, size_t page) {
  return fmt::format("{}/{:05}", key(folder, version.value), page);
}

/// From `first` up to, and without, `end`.
std::pair<std::string, std::string> versions(std::string_view folder, std::uint64_t first,
                                             std::uint64_t end = UINT64_MAX) {
  return {key(folder, first), key(folder, end)};
}

std::optional<std::uint64_t> number_in(std::string_view key, std::string_view folder) {
  std::uint64_t number = 0;
  if (!key.starts_with(folder)) return std::nullopt;
  std::from_chars(key.begin() + folder.size(), key.end(), number);
  return number;
}

/// Every page but the last is full.
void count_records(rules::Pages& pages) {
  if (pages.pages.empty()) return;
  pages.records =
      (pages.pages.size() - 1) * rules::kPageRecords + rules::read_all({&pages.pages.back(), 1}).size();
}

std::optional<stored::State> find_state(const std::vector<store::Entry>& entries) {
  stored::State state;
  const auto entry = std::ranges::find(entries, kState, &store::Entry::key);
  if (entry == entries.end()) return state;
  if (!state.ParseFromString(entry->value) || state.format() != kStoredFormat) return std::nullopt;
  return state;
}

/// Pages that a dead leader left would otherwise mix with later ones of the same number.
store::Write erase_leftovers(const stored::State& state) {
  const std::uint64_t unused = state.head() + 1;
  return {.range_erases = {versions(kLog, unused), versions(kUndos, unused), versions(kReceipts, unused),
                           versions(kSnapshots, state.snapshot() + 1)}};
}

size_t operations(const store::Write& write) {
  return write.puts.size() + write.erases.size() + write.range_erases.size();
}

/// The store refuses such a write.
bool erases_what_is_put(const store::Write& erasing, const store::Write& putting) {
  return std::ranges::any_of(erasing.range_erases, [&](const auto& range) {
    return std::ranges::any_of(
        putting.puts, [&](const auto& put) { return range.first <= put.key && put.key < range.second; });
  });
}

template <class Item>
void move_to(std::vector<Item>& to, std::vector<Item>& from) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

void read_state(store::Store& store, std::function<void(std::optional<stored::State>)> done) {
  store.read(std::string(kState), [done = std::move(done)](const auto& entries) {
    done(entries ? find_state(*entries) : std::nullopt);
  });
}

void read_undo(store::Store& store, Version version, std::function<void(std::optional<rules::Pages>)> done) {
  store.read(key(kUndos, version.value), [done = std::move(done)](auto entries) {
    if (!entries) return done(std::nullopt);
    rules::Pages pages;
    for (store::Entry& entry : *entries) pages.pages.push_back(std::move(entry.value));
    done(std::move(pages));
  });
}

void read_log(store::Store& store, std::function<void(std::optional<std::vector<store::Entry>>)> done) {
  store.read("rules/", std::move(done));
}

StoredLog parse_log(std::vector<store::Entry> entries) {
  const auto state = find_state(entries);
  if (!state) throw Error("the stored rule log is damaged, or not of format {}", kStoredFormat);
  StoredLog log{.state = *state, .base = {std::max(state->snapshot(), state->skipped_to())}};
  std::map<std::uint64_t, rules::Pages> versions;
  for (auto& [name, value] : entries) {
    if (const auto list = number_in(name, kLists)) {
      log.lists[{static_cast<std::uint16_t>(*list)}] = value;
    } else if (number_in(name, kSnapshots) == state->snapshot()) {
      log.snapshot.pages.push_back(std::move(value));
    } else if (const auto version = number_in(name, kLog);
               version > state->snapshot() && version <= state->head()) {
      versions[*version].pages.push_back(std::move(value));
    } else if (const auto receipt = number_in(name, kReceipts); receipt && *receipt <= state->head()) {
      if (!log.receipts.emplace_back().ParseFromString(value)) throw Error("{} is damaged", name);
    }
  }
  std::vector<const rules::Pages*> before_skip = {&log.snapshot};
  log.versions.resize(state->head() - log.base.value);
  for (auto& [version, pages] : versions) {
    if (version <= log.base.value) {
      before_skip.push_back(&pages);
    } else {
      log.versions[version - log.base.value - 1] = std::move(pages);
    }
  }
  if (before_skip.size() > 1) log.snapshot = rules::merge(before_skip);
  count_records(log.snapshot);
  std::ranges::for_each(log.versions, count_records);
  return log;
}

void skip_ahead(store::Store& store, store::Term term, stored::State state, Version seen,
                std::function<void()> done) {
  store::Write write = erase_leftovers(state);
  state.set_format(kStoredFormat);
  state.set_head(seen.value + kSkip);
  state.set_skipped_to(state.head());
  state.set_on_hold(true);
  write.puts.push_back({std::string(kState), state.SerializeAsString()});
  store.write(term, std::move(write), [done = std::move(done)](bool committed) {
    if (committed) done();
  });
}

LogWriter::LogWriter(store::Store& store, store::Term term, stored::State state,
                     std::function<void()> on_stored)
    : store_(store),
      term_(term),
      on_stored_(std::move(on_stored)),
      stored_(std::move(state)),
      next_(stored_) {
  send(erase_leftovers(stored_));
}

void LogWriter::add_version(const stored::Receipt& receipt, const rules::Edited& edited,
                            const History::Evicted& evicted, std::optional<Roster> roster) {
  const Version version{receipt.version()};
  for (const Version old : evicted.undos)
    steps_.push_back({{.range_erases = {versions(kUndos, old.value, old.value + 1)}}});
  for (const Version old : evicted.receipts) steps_.push_back({{.erases = {key(kReceipts, old.value)}}});
  for (const auto& [folder, pages] :
       {std::pair(kLog, &edited.applied.stored), {kUndos, &edited.applied.undo}}) {
    for (size_t i = 0; i < pages->pages.size(); ++i) {
      steps_.push_back({{.puts = {{page_key(folder, version, i), pages->pages[i]}}}});
      queued_page_bytes_ += steps_.back().page_bytes = pages->pages[i].size();
    }
  }
  Step last{
      {.puts = {{key(kReceipts, version.value), receipt.SerializeAsString()}}}, version, std::move(roster)};
  if (edited.new_list)
    last.write.puts.push_back({key(kLists, edited.new_list->first.value), edited.new_list->second});
  steps_.push_back(std::move(last));
  write_next();
}

void LogWriter::add_snapshot(DeltaPtr snapshot) {
  snapshot_ = std::move(snapshot);
  next_snapshot_page_ = 0;
  write_next();
}

void LogWriter::advance(Version released, Version acknowledged, rules::LogTime clock) {
  next_.set_released(std::max(next_.released(), released.value));
  next_.set_acknowledged(acknowledged.value);
  next_.set_clock_s(clock);
  write_next();
}

void LogWriter::resume() {
  next_.set_on_hold(false);
  write_next();
}

void LogWriter::write_next() {
  if (!has_erased_leftovers_) return;
  while (uploads_ < kMaxUploads && queued_page_bytes_ >= (writing_ ? kLeastUploadBytes : kWriteBytes))
    upload_pages();
  const bool has_snapshot_pages = snapshot_ && next_snapshot_page_ < snapshot_->pages.pages.size();
  if (has_snapshot_pages && !uploading_snapshot_) upload_snapshot();
  if (writing_) return;

  store::Write write;
  take_steps(write);
  if (snapshot_ && !has_snapshot_pages && !uploading_snapshot_) {
    const std::uint64_t version = std::exchange(snapshot_, nullptr)->version.value;
    write.range_erases.push_back(versions(kSnapshots, 0, version));
    write.range_erases.push_back(versions(kLog, 0, version + 1));
    next_.set_snapshot(version);
  }
  const bool state_is_due = next_.released() != stored_.released() || next_.on_hold() != stored_.on_hold() ||
                            next_.clock_s() >= stored_.clock_s() + kClockStep;
  if (operations(write) > 0 || state_is_due) send(std::move(write));
}

void LogWriter::take_steps(store::Write& write) {
  for (size_t bytes = 0; !steps_.empty() && bytes < kWriteBytes && operations(write) < kWriteOperations;) {
    Step& step = steps_.front();
    if (step.uploading || erases_what_is_put(step.write, write)) return;
    bytes += step.page_bytes;
    queued_page_bytes_ -= step.page_bytes;
    move_to(write.puts, step.write.puts);
    move_to(write.erases, step.write.erases);
    move_to(write.range_erases, step.write.range_erases);
    if (step.head) next_.set_head(step.head->value);
    if (step.roster) {
      *next_.mutable_previous_roster() = next_.roster();
      set_roster(next_.mutable_roster(), *step.roster);
      next_.set_roster_since(next_.head());
    }
    steps_.pop_front();
  }
}

void LogWriter::upload_pages() {
  store::Write write;
  std::vector<Step*> taken;  // They stay where they are in the deque until they are done.
  size_t bytes = 0;
  for (Step& step : steps_) {
    if (bytes >= kWriteBytes || operations(write) >= kWriteOperations) break;
    if (step.page_bytes == 0) continue;
    bytes += std::exchange(step.page_bytes, 0);
    move_to(write.puts, step.write.puts);
    step.uploading = true;
    taken.push_back(&step);
  }
  queued_page_bytes_ -= bytes;
  upload(std::move(write), [taken] {
    for (Step* step : taken) step->uploading = false;
  });
}

void LogWriter::upload_snapshot() {
  const auto& pages = snapshot_->pages.pages;
  store::Write write;
  for (size_t& i = next_snapshot_page_; i < pages.size() && write.puts.size() < kSnapshotPagesPerWrite; ++i) {
    write.puts.push_back({page_key(kSnapshots, snapshot_->version, i), pages[i]});
  }
  uploading_snapshot_ = true;
  upload(std::move(write), [this] { uploading_snapshot_ = false; });
}

void LogWriter::upload(store::Write write, std::function<void()> done) {
  ++uploads_;
  store_.write(term_, std::move(write), lifetime_.guard([this, done = std::move(done)](bool committed) {
    if (!committed) return;
    --uploads_;
    done();
    write_next();
  }));
}

void LogWriter::send(store::Write write) {
  writing_ = true;
  next_.set_format(kStoredFormat);
  write.puts.push_back({std::string(kState), next_.SerializeAsString()});
  store_.write(term_, std::move(write), lifetime_.guard([this, state = next_](bool committed) {
    if (!committed) return;
    stored_ = state;
    has_erased_leftovers_ = true;
    on_stored_();
    writing_ = false;
    write_next();
  }));
}

}  // namespace seawall::rollout
