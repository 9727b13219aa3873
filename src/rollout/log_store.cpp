#include "rollout/log_store.hpp"

#include <charconv>

#include "base/error.hpp"
#include "rollout/lineage.hpp"

namespace seawall::rollout {
namespace {

constexpr std::string_view kStates = "rules/state/";
constexpr std::string_view kLists = "rules/list/";
constexpr std::string_view kSnapshots = "rules/snapshot/";
constexpr std::string_view kLog = "rules/log/";
constexpr std::string_view kReceipts = "rules/receipt/";
constexpr std::string_view kUndos = "rules-undo/";

constexpr size_t kWriteBytes = size_t{1} << 20;
constexpr size_t kMaxFlights = 5;
constexpr size_t kWriteOperations = 700;
constexpr size_t kSnapshotPagesPerWrite = 8;
/// How often an idle leader stores its state, while no rule expires.
constexpr rules::LogTime kIdleStep = 5;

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

/// Only states older than one that counted are ever erased, so the oldest counts.
std::optional<stored::State> find_state(const std::vector<store::Entry>& entries) {
  stored::State state;
  for (const auto& [name, value] : entries) {
    const auto sequence = number_in(name, kStates);
    if (!sequence || (state.sequence() != 0 && *sequence != state.sequence() + 1)) continue;
    if (!state.ParseFromString(value) || state.format() != kStoredFormat) return std::nullopt;
  }
  return state;
}

/// Makes `state` that of the next write, and adds it to that write.
void put_next_state(stored::State& state, store::Write& write) {
  state.set_format(kStoredFormat);
  state.set_sequence(state.sequence() + 1);
  write.puts.push_back({key(kStates, state.sequence()), state.SerializeAsString()});
}

/// Pages that a dead leader left would otherwise mix with later ones of the same number.
store::Write erase_leftovers(const stored::State& state) {
  const std::uint64_t unused = state.head() + 1;
  return {.range_erases = {versions(kLog, unused), versions(kUndos, unused), versions(kReceipts, unused),
                           versions(kSnapshots, state.snapshot() + 1),
                           versions(kStates, state.sequence() + 2)}};
}

size_t operations(const store::Write& write) {
  return write.puts.size() + write.erases.size() + write.range_erases.size();
}

template <class Item>
void move_to(std::vector<Item>& to, std::vector<Item>& from) {
  std::ranges::move(from, std::back_inserter(to));
}

}  // namespace

void read_state(store::Store& store, std::function<void(std::optional<stored::State>)> done) {
  store.read(std::string(kStates), [done = std::move(done)](const auto& entries) {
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
  // Numbers keep to the clock while they can, since the next store may have nothing else to go by.
  const std::uint64_t by_clock = store.first_term().value + kSkip;
  const std::uint64_t highest = std::max(state.head(), seen.value);
  state.set_head(highest < by_clock ? by_clock : highest + kSkip);
  state.set_skipped_to(state.head());
  note_term(state, term);
  put_next_state(state, write);
  store.write(term, std::move(write), [done = std::move(done)](bool committed) {
    if (committed) done();
  });
}

LogWriter::LogWriter(store::Store& store, store::Term term, stored::State state,
                     std::function<void()> on_stored)
    : store_(store),
      term_(term),
      first_term_(store.first_term()),
      on_stored_(std::move(on_stored)),
      stored_(std::move(state)),
      next_(stored_) {
  if (!is_checked(next_, first_term_) && next_.withheld_from() == 0)
    next_.set_withheld_from(next_.head() + 1);
  send(erase_leftovers(stored_));
}

void LogWriter::add_version(const stored::Receipt& receipt, const rules::Edited& edited,
                            const History::Evicted& evicted, std::optional<Roster> roster) {
  const Version version{receipt.version()};
  for (const Version old : evicted.undos)
    steps_.push_back({.write = {.range_erases = {versions(kUndos, old.value, old.value + 1)}}, .after = old});
  for (const Version old : evicted.receipts)
    steps_.push_back({.write = {.erases = {key(kReceipts, old.value)}}, .after = old});
  for (const auto& [folder, pages] :
       {std::pair(kLog, &edited.applied.stored), {kUndos, &edited.applied.undo}}) {
    for (size_t i = 0; i < pages->pages.size(); ++i) {
      steps_.push_back({{.puts = {{page_key(folder, version, i), pages->pages[i]}}}});
    }
  }
  for (const auto& [id, name] : edited.new_lists)
    steps_.push_back({{.puts = {{key(kLists, id.value), name}}}});
  steps_.push_back(
      {{.puts = {{key(kReceipts, version.value), receipt.SerializeAsString()}}}, version, std::move(roster)});
  write_next();
}

void LogWriter::add_snapshot(DeltaPtr snapshot) {
  snapshot_ = std::move(snapshot);
  next_snapshot_page_ = 0;
  write_next();
}

void LogWriter::advance(Version released, Version acknowledged, ClockReading clock,
                        rules::Capacity capacity) {
  next_.set_released(std::max(next_.released(), released.value));
  next_.set_acknowledged(acknowledged.value);
  next_.set_clock_s(clock.seconds);
  next_.set_clock_unix_ms(clock.turned_unix_ms);
  clock_times_rules_ = clock.times_rules;
  next_.set_room_for_rules(capacity.rules);
  next_.set_room_for_detailed_rules(capacity.detailed_rules);
  write_next();
}

void LogWriter::resume() {
  if (next_.on_hold()) next_.set_skipped_to(next_.head());
  next_.set_on_hold(false);
  note_proven();
  note_checked();
}

void LogWriter::accept_loss() {
  next_.set_lost_in_term(0);
  next_.set_accepted_in_term(term_.value);
  write_next();
}

void LogWriter::note_checked() {
  rollout::note_checked(next_, first_term_);
  write_next();
}

void LogWriter::note_proven() {
  next_.set_proven_in_term(first_term_.value);
}

void LogWriter::note_sites(const std::vector<NodeId>& sites, std::uint32_t deleted_sites) {
  if (deleted_sites > next_.deleted_sites()) {
    next_.set_deleted_sites(deleted_sites);
    next_.clear_sites();
  }
  for (const NodeId site : sites) {
    if (std::ranges::count(next_.sites(), site.value) > 0) continue;
    next_.add_sites(site.value);
    has_unsent_sites_ = true;
  }
  write_next();
}

void LogWriter::write_next() {
  while (has_erased_leftovers_ && flights_.size() < kMaxFlights) {
    store::Write write;
    take_steps(write);
    if (snapshot_ && stored_.sequence() >= last_snapshot_write_) take_snapshot_pages(write);
    // While writes are in flight, more are likely to follow, and a release can ride with one.
    const bool state_is_due =
        next_.released() != stored_.released() || next_.on_hold() != stored_.on_hold() ||
        next_.checked_in_term() != stored_.checked_in_term() || next_.snapshot() != stored_.snapshot() ||
        next_.lost_in_term() != stored_.lost_in_term() ||
        next_.proven_in_term() != stored_.proven_in_term() ||
        next_.accepted_in_term() != stored_.accepted_in_term() || has_unsent_sites_ ||
        next_.clock_s() >= stored_.clock_s() + (clock_times_rules_ ? 1 : kIdleStep);
    if (operations(write) == 0 && !(state_is_due && flights_.empty())) return;
    send(std::move(write));
  }
}

void LogWriter::take_steps(store::Write& write) {
  for (size_t bytes = 0; !steps_.empty() && bytes < kWriteBytes && operations(write) < kWriteOperations;) {
    Step& step = steps_.front();
    if (step.after.value > stored_.head()) return;
    for (const store::Entry& put : step.write.puts) bytes += put.value.size();
    move_to(write.puts, step.write.puts);
    move_to(write.erases, step.write.erases);
    move_to(write.range_erases, step.write.range_erases);
    if (step.head) {
      next_.set_head(step.head->value);
      note_term(next_, term_);
    }
    if (step.roster) {
      *next_.mutable_previous_roster() = next_.roster();
      set_roster(next_.mutable_roster(), *step.roster);
      next_.set_roster_since(next_.head());
    }
    steps_.pop_front();
  }
}

void LogWriter::take_snapshot_pages(store::Write& write) {
  const auto& pages = snapshot_->pages.pages;
  const size_t end = std::min(pages.size(), next_snapshot_page_ + kSnapshotPagesPerWrite);
  for (size_t& i = next_snapshot_page_; i < end; ++i)
    write.puts.push_back({page_key(kSnapshots, snapshot_->version, i), pages[i]});
  last_snapshot_write_ = next_.sequence() + 1;
  if (end == pages.size()) next_.set_snapshot(std::exchange(snapshot_, nullptr)->version.value);
}

void LogWriter::send(store::Write write) {
  // This write may take effect and never count, so it erases only what an earlier one has replaced for good.
  // No two writes erase the same key, or the store would have the second wait for the first.
  if (const std::uint64_t erased = std::exchange(erased_before_state_, stored_.sequence());
      erased < stored_.sequence())
    write.range_erases.push_back(versions(kStates, erased, stored_.sequence()));
  if (std::exchange(erased_before_snapshot_, stored_.snapshot()) != stored_.snapshot()) {
    write.range_erases.push_back(versions(kSnapshots, 0, stored_.snapshot()));
    write.range_erases.push_back(versions(kLog, 0, stored_.snapshot() + 1));
  }
  put_next_state(next_, write);
  has_unsent_sites_ = false;
  flights_.push_back({next_});
  store_.write(term_, std::move(write), lifetime_.guard([this, sequence = next_.sequence()](bool committed) {
    if (committed) land(sequence);
  }));
}

void LogWriter::land(std::uint64_t sequence) {
  flights_[sequence - stored_.sequence() - 1].committed = true;
  if (!flights_.front().committed) return;
  for (; !flights_.empty() && flights_.front().committed; flights_.pop_front())
    stored_ = flights_.front().state;
  has_erased_leftovers_ = true;
  on_stored_();
  write_next();
}

}  // namespace seawall::rollout
