#include "ledger/storage/log_store.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "ledger/storage/blob_files.hpp"
#include "ledger/storage/index.hpp"
#include "ledger/storage/recovery.hpp"

namespace seawall::ledger::storage {
namespace {

/// The most memtables beside the active one. Commits wait if archiving falls further behind.
constexpr size_t kMaxEnded = 4;
/// A record in the archive and the index.
constexpr size_t kArchivedBytes = sizeof(Archive::Slot) + 16;

/// A generation that has ended.
struct Ended {
  Generation generation;
  Instant time;
  std::unique_ptr<Memtable> table;
  std::future<IndexFile::Ptr> archiving;  ///< Not valid once it is archived.
};

/// An empty one that need not grow, since that and the first touch of its slots would hold up a commit.
std::unique_ptr<Memtable> make_table(std::unique_ptr<Memtable> retired, size_t records) {
  if (!retired) retired = std::make_unique<Memtable>(0);
  retired->clear();
  retired->reserve(2 * records, records * 3 / 4);
  return retired;
}

}  // namespace

struct LogStore::Open {
  Open(Disk& disk, const Jobs& jobs, const Disk::Listing& listing, const Replay& last)
      : state(last.state),
        head(last.head),
        committed(last.table->extent().end),
        loss(disk),
        blob_files(listing),
        files(disk),
        archive(disk, state.id, listing, committed),
        index(disk, state.id, jobs) {}

  /// The journals below it are needed only for their blobs.
  [[nodiscard]] Generation first_unarchived() const {
    const auto first = std::ranges::find_if(ended, [](const Ended& one) { return one.archiving.valid(); });
    return std::min(first == ended.end() ? UINT32_MAX : first->generation, generation_of(last_end));
  }

  StoreState state;
  std::optional<std::string> head;
  bool has_new_head = false;
  bool is_cut = false;
  Position committed;
  BlobId last_end = 0;  ///< Of the last commit.
  Disk::Space space;

  std::unique_ptr<Memtable> table;
  std::optional<JournalWriter> journal;
  std::optional<LastCommit> last_commit;
  LossMark loss;
  BlobFiles blob_files;
  OpenFiles files;
  Archive archive;
  Index index;
  std::vector<Ended> ended;  ///< Oldest first.
  std::unique_ptr<Memtable> retired_table;
  std::future<std::unique_ptr<Memtable>> next_table;
  std::future<void> deleting;

  std::array<std::uint32_t, 4> hinted{};  ///< The hashes of the last keys that were prefetched, as a ring.
  size_t hints = 0;
  std::string blob;  ///< What the last read returned.
};

LogStore::LogStore(std::shared_ptr<Disk> disk, Options options)
    : disk_(std::move(disk)), options_(std::move(options)) {}
LogStore::LogStore(const Path& directory) : LogStore(disk_at(directory), {}) {}
LogStore::~LogStore() = default;

// All that was found is archived before anything is added. After a failed sync the kernel may show a commit
// that is not on the disk, and later ones must not rest on that.
std::optional<std::string> LogStore::open() {
  open_.reset();
  Disk::Listing listing = disk_->list();
  Replay last = find_last_commit(*disk_, listing);
  if (has_all_expired_) shed_expired(listing, last);
  disk_->sync_names();
  auto store = std::make_unique<Open>(*disk_, options_.jobs, listing, last);
  store->table = make_table(nullptr, options_.generation_records);
  store->table->start_at(store->committed);
  store->last_end = last.end;
  store->space = disk_->space();

  // On a full disk, first make the room to go on. The last few journals may not be archived.
  std::vector<std::string> unwanted;
  const std::uint64_t reserve = reserve_bytes(store->space.capacity);
  const Generation generation = generation_of(last.end);
  const bool is_archived = store->archive.first_missing(last.state.begin) >= last.table->extent().first;
  store->blob_files.evict(reserve - std::min(reserve, store->space.available),
                          generation - (is_archived ? 0 : std::min<Generation>(generation, kMaxEnded + 1)),
                          unwanted);
  for (const std::string& name : unwanted) disk_->remove(name);

  const Extent live{last.state.begin, store->committed};
  if (live.size() / 16 > store->space.capacity / sizeof(Record))
    throw Damage("the last commit names more records than the disk could hold");
  store->archive.complete(live, last);
  store->index.open(listing, live, store->archive,
                    [&] { store->loss.set("some of the ledger's keys are damaged"); });
  store->last_commit.emplace(*disk_);
  disk_->sync_names();
  store->journal.emplace(*disk_, generation + 1);
  store->space = disk_->space();
  open_ = std::move(store);
  prepare_next_table();
  return open_->head;
}

void LogStore::prepare_next_table() {
  open_->next_table = options_.jobs.start(
      [retired = std::move(open_->retired_table), records = options_.generation_records]() mutable {
        return make_table(std::move(retired), records);
      });
}

// Files go only after a commit has said so, and a disk without a byte to spare takes no commit.
void LogStore::shed_expired(Disk::Listing& listing, Replay& last) {
  const Disk::Space space = disk_->space();
  has_shed_ |= space.available < reserve_bytes(space.capacity);
  if (!has_shed_) return;
  last.state.begin = last.table->extent().end;
  last.state.blobs_begin = last.end;
  std::erase_if(listing, [&](const auto& file) {
    const std::string& name = file.first;
    const bool has_expired = extent_in(name, Archive::kKind) || extent_in(name, IndexFile::kKind) ||
                             number_in(name, kLargeKind) ||
                             number_in(name, kJournalKind).value_or(UINT64_MAX) < generation_of(last.end);
    if (has_expired) disk_->remove(name);
    return has_expired;
  });
}

bool LogStore::has_lost_keys() const {
  return open_->loss.is_set();
}

// A new key is looked for only in the memtables that the index does not cover yet.
Group LogStore::find(const Key& key) {
  const auto live = [&](const Memtable& table, Position position) {
    return position < begin() ? Group() : table.group_at(position);
  };
  if (const auto position = open_->table->find(key)) return live(*open_->table, *position);
  auto ended = open_->ended.rbegin();
  for (; ended != open_->ended.rend() && ended->archiving.valid(); ++ended) {
    if (const auto position = ended->table->find(key)) return live(*ended->table, *position);
  }
  if (!open_->index.may_have(hash_of(key))) return {};
  for (; ended != open_->ended.rend(); ++ended) {
    if (const auto position = ended->table->find(key)) return live(*ended->table, *position);
  }
  Group found;
  open_->index.find(hash_of(key), [&](Position position) {
    if (position < begin()) return true;
    const Group group = open_->archive.group_at(position);
    if (group.front().key == key || group.front().blob == kUnreadable) found = group;
    return !found.empty();
  });
  return found;
}

void LogStore::prefetch(const Key& key, bool is_recent) {
  const std::uint64_t hash = hash_of(key);
  open_->table->prefetch(hash);
  open_->table->prefetch_group(std::exchange(open_->hinted[open_->hints++ % open_->hinted.size()], hash));
  for (const Ended& ended : std::views::reverse(open_->ended)) {
    if (is_recent || ended.archiving.valid()) ended.table->prefetch(hash);
    if (is_recent) break;
  }
  if (!is_recent) open_->index.prefetch(hash);
}

std::span<const Record> LogStore::read(Position from, size_t limit) {
  const Memtable* table = open_->table.get();
  for (auto ended = open_->ended.rbegin(); from < table->extent().first; ++ended) {
    if (ended == open_->ended.rend()) return open_->archive.records_from(from, limit);
    table = ended->table.get();
  }
  const std::span<const Record> records = table->records_from(from);
  return records.first(std::min(limit, records.size()));
}

std::optional<std::string_view> LogStore::read_blob(BlobId id) {
  const bool is_there =
      id >= open_->state.blobs_begin && open_->journal->read_blob(id, open_->files, open_->blob);
  return is_there ? std::optional<std::string_view>(open_->blob) : std::nullopt;
}

Position LogStore::begin() const {
  return open_->state.begin;
}

Position LogStore::end() const {
  return open_->table->extent().end;
}

BlobId LogStore::blobs_begin() const {
  return std::max(open_->state.blobs_begin,
                  place_in(open_->blob_files.oldest().value_or(open_->journal->generation())));
}

BlobId LogStore::blobs_end() const {
  return open_->journal->blobs_end();
}

void LogStore::append(Group group) {
  open_->table->append(group);
}

BlobId LogStore::append_blob(std::string_view bytes) {
  if (spare_bytes() < bytes.size() + reserve_bytes(open_->space.capacity) / 2) return kNoBlob;
  return open_->journal->append_blob(bytes);
}

void LogStore::set_head(std::string head) {
  open_->head = std::move(head);
  open_->has_new_head = true;
}

BlobId LogStore::cut() {
  open_->is_cut = true;
  return place_in(open_->journal->generation() + 1);
}

void LogStore::expire(Position records, BlobId blobs) {
  open_->state.begin = std::clamp(records, begin(), end());
  open_->state.blobs_begin = std::max(blobs, open_->state.blobs_begin);
}

void LogStore::commit() {
  write_commit(false);
}

void LogStore::start_commit() {
  write_commit(true);
}

void LogStore::write_commit(bool may_overlap) {
  Open& store = *open_;
  JournalWriter& journal = *store.journal;
  const bool needs_head = std::exchange(store.has_new_head, false) || journal.size() == 0;
  journal.seal(store.state, *store.table, store.committed, needs_head && store.head ? &*store.head : nullptr);
  store.committed = end();

  // On a small disk, the reserve must hold a few generations.
  const std::uint64_t byte_limit =
      std::min(options_.generation_bytes, reserve_bytes(store.space.capacity) / 4);
  const bool is_last = std::exchange(store.is_cut, false) ||
                       store.table->extent().size() >= options_.generation_records ||
                       journal.size() + journal.large_size() >= byte_limit;
  if (may_overlap && !is_last) return journal.start_write(options_.jobs);
  journal.write();
  follow_commit(is_last);
}

void LogStore::finish_commit() {
  if (open_->journal->finish_write()) follow_commit(false);
}

void LogStore::follow_commit(bool ends_generation) {
  open_->last_end = open_->journal->committed_end();
  has_all_expired_ = has_shed_ = false;
  open_->last_commit->note(open_->last_end);
  if (is_only_copy_) open_->last_commit->sync();
  open_->loss.clear();
  if (ends_generation) end_generation();
  take_archived();
  tidy();
}

void LogStore::end_generation() {
  Open& store = *open_;
  const Generation generation = store.journal->generation();
  store.blob_files.add(*store.journal);
  store.journal->start_next();
  const Extent extent = store.table->extent();
  Ended& ended = store.ended.emplace_back(Ended{generation, Clock::now(), std::move(store.table)});
  store.table = store.next_table.get();
  store.table->start_at(extent.end);
  prepare_next_table();
  ended.archiving = options_.jobs.start([this, &store, &table = *ended.table, id = store.state.id, extent] {
    if (extent.size() == 0) return IndexFile::Ptr();
    store.archive.write(table, extent);
    return IndexFile::write(*disk_, id, extent, table.index_entries());
  });
}

void LogStore::take_archived() {
  std::vector<Ended>& all = open_->ended;
  const auto is_surplus = [&](const Ended& ended) { return &ended == all.data() && all.size() > kMaxEnded; };
  for (Ended& ended : all) {
    if (!ended.archiving.valid()) continue;
    if (!is_surplus(ended) && !options_.jobs.is_done(ended.archiving)) break;
    if (IndexFile::Ptr index = ended.archiving.get()) {
      open_->archive.add(index->extent());
      open_->index.add(std::move(index));
    }
  }
  if (all.empty() || all.front().archiving.valid()) return;
  if (!is_surplus(all.front()) && Clock::now() - all.front().time < options_.linger) return;
  if (all.front().table->extent().size() >= options_.generation_records / 4)
    open_->retired_table = std::move(all.front().table);
  all.erase(all.begin());
}

// Only what the last commit has declared expired may go. Freeing a large file or filter takes milliseconds.
void LogStore::tidy() {
  Open& store = *open_;
  store.space = disk_->space();
  if (store.deleting.valid()) {
    if (!options_.jobs.is_done(store.deleting)) return;
    store.deleting.get();
    store.space = disk_->space();
  }
  const std::uint64_t reserve = reserve_bytes(store.space.capacity);
  std::vector<IndexFile::Ptr> index_files;
  store.index.maintain(begin(), store.space.available - std::min(store.space.available, reserve),
                       index_files);
  std::vector<std::string> names;
  names.reserve(index_files.size());
  for (const IndexFile::Ptr& file : index_files) names.push_back(file->name());
  store.archive.expire(begin(), names);
  const Generation unarchived = store.first_unarchived();
  store.blob_files.expire(std::min(generation_of(store.state.blobs_begin), unarchived), names);

  const std::uint64_t wanted = wanted_bytes();
  if (names.empty() && store.space.available < wanted) {
    store.blob_files.evict(wanted - store.space.available, unarchived, names);
    if (!names.empty() && before_eviction) before_eviction();
  }
  if (names.empty()) return;
  for (const std::string& name : names) store.files.close(name);
  store.deleting = options_.jobs.start([&disk = *disk_, names, held = std::move(index_files)]() mutable {
    for (const std::string& name : names) disk.remove(name);
    held.clear();
  });
}

std::uint64_t LogStore::wanted_bytes() const {
  return 2 * reserve_bytes(open_->space.capacity) + open_->index.size_bytes() / Index::kMinFiles;
}

// The margin takes what is stored before all owners have heard.
std::uint64_t LogStore::short_disk_bytes() const {
  if (!open_) return 0;
  const Disk::Space& space = open_->space;
  return space.available < wanted_bytes() + 2 * reserve_bytes(space.capacity) ? space.capacity : 0;
}

std::uint64_t LogStore::spare_bytes() const {
  std::uint64_t unarchived = open_->table->extent().size();
  for (const Ended& ended : open_->ended)
    unarchived += ended.archiving.valid() ? ended.table->extent().size() : 0;
  const std::uint64_t owed = open_->journal->uncommitted_bytes() +
                             (end() - open_->committed) * sizeof(Record) + unarchived * kArchivedBytes;
  return open_->space.available - std::min(open_->space.available, owed);
}

// It is asked before every claim, so the disk is measured only between commits.
bool LogStore::has_room() {
  if (end() == open_->committed) open_->space = disk_->space();
  return spare_bytes() > reserve_bytes(open_->space.capacity);
}

std::uint64_t LogStore::size_bytes() const {
  if (!open_ || !open_->journal) return 0;
  return open_->journal->size() + open_->journal->large_size() + open_->blob_files.size_bytes() +
         open_->archive.size_bytes() + open_->index.size_bytes();
}

}  // namespace seawall::ledger::storage
