#include "ledger/storage/rocks_store.hpp"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <bit>

#include "base/unique_fd.hpp"

namespace seawall::ledger::storage {
namespace {

constexpr std::string_view kHeadKey = "head";
constexpr std::string_view kExtentKey = "extent";
constexpr size_t kChunkRecords = 256;
constexpr Duration kSpaceCheckPeriod = 100ms;

/// Big-endian, so that the log's keys sort in the order of writing and its files never overlap.
std::string number_key(std::uint64_t number) {
  return std::string(as_text(std::bit_cast<std::array<std::uint8_t, 8>>(htobe64(number))));
}

struct Extent {
  Position begin = 0;
  Position end = 0;
  BlobId blobs_begin = 1;
  BlobId blobs_end = 1;
};

template <class Value>
std::string_view bytes_of(std::span<const Value> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

/// A value in the log or the index is a position, and the records from there on.
std::string encode_run(Position position, std::span<const Record> records) {
  return std::string(bytes_of<Position>({&position, 1})).append(bytes_of(records));
}

Position position_in(std::string_view run) {
  Position position = 0;
  run.copy(reinterpret_cast<char*>(&position), sizeof position);
  return position;
}

void decode_run(std::string_view run, std::vector<Record>& records) {
  records.resize(run.size() / sizeof(Record));
  if (!records.empty())
    run.copy(reinterpret_cast<char*>(records.data()), records.size() * sizeof(Record), sizeof(Position));
}

/// RocksDB takes damage in its write-ahead log for a torn last write, and silently drops all commits from
/// there on. Where no other voter can make those good, this file shows that they are missing. It is written
/// after each commit's sync, so it may lag and never leads.
class LastCommit {
 public:
  explicit LastCommit(const Path& directory)
      : path_(directory / "last-commit"), file_(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

  void require_at_most(rocksdb::SequenceNumber recovered) const {
    rocksdb::SequenceNumber noted = 0;
    if (::pread(file_.get(), &noted, sizeof noted, 0) != sizeof noted || noted <= recovered) return;
    throw DiskError("the ledger's newest keys are damaged; to go on without them, delete {}", path_.string());
  }
  void note(rocksdb::SequenceNumber synced) const {
    std::ignore = ::pwrite(file_.get(), &synced, sizeof synced, 0);
  }

 private:
  Path path_;
  UniqueFd file_;
};

/// Drops expired records as compaction passes them, which costs no extra writes.
class Expiry final : public rocksdb::CompactionFilter {
 public:
  std::atomic<Position> begin = 0;

  [[nodiscard]] const char* Name() const override { return "seawall.expiry"; }

  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& value,
              std::string* /*replacement*/, bool* /*replaced*/) const override {
    return key.size() == sizeof(Key) && position_in(value.ToStringView()) < begin;
  }
};

/// RocksDB's own log file would lie on the disk whose failure it reports, and Debian's build aborts when a
/// write to it fails.
class Warnings final : public rocksdb::Logger {
 public:
  Warnings() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::debug("rocksdb: {}", line.data());
  }
};

/// After an error the voter opens the database afresh, so RocksDB must not be mending it at the same time.
class NoRecovery final : public rocksdb::EventListener {
 public:
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* recover) override {
    *recover = false;
  }
};

rocksdb::DBOptions database_options(size_t buffer_bytes) {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.allow_concurrent_memtable_write = false;
  options.allow_fallocate = false;
  options.track_and_verify_wals_in_manifest = true;
  // The index fills slowly, and until it is flushed no write-ahead file can go.
  options.max_total_wal_size = 2 * buffer_bytes;
  options.max_manifest_file_size = 4 << 20;  // it gains a line at every flush, and by default grows to 1 GB
  options.max_background_jobs = 4;
  options.max_open_files = 2000;
  options.bytes_per_sync = 1 << 20;  // a flush must not queue megabytes ahead of a commit's sync
  options.info_log = std::make_shared<Warnings>();
  options.listeners.push_back(std::make_shared<NoRecovery>());
  return options;
}

rocksdb::ColumnFamilyOptions family_options(size_t buffer_bytes) {
  rocksdb::ColumnFamilyOptions options;
  options.write_buffer_size = buffer_bytes;
  options.max_write_buffer_number = 4;
  options.compression = rocksdb::kNoCompression;  // it is all hashes and ciphertext
  options.level_compaction_dynamic_level_bytes = true;
  return options;
}

/// The log's tables never overlap, so they are never rewritten, and each is deleted whole.
rocksdb::ColumnFamilyOptions log_options(size_t buffer_bytes) {
  rocksdb::ColumnFamilyOptions options = family_options(buffer_bytes);
  options.level0_file_num_compaction_trigger = 1;  // DeleteFilesInRange passes over level 0
  return options;
}

/// Nearly every look-up is for a key that is not there, which the filters answer from memory.
rocksdb::ColumnFamilyOptions index_options(size_t buffer_bytes, Duration retention, const Expiry& expiry) {
  rocksdb::ColumnFamilyOptions options = family_options(buffer_bytes / 2);
  rocksdb::BlockBasedTableOptions table;
  table.whole_key_filtering = false;  // the prefix is the whole key
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(sizeof(Key)));
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.compaction_filter = &expiry;
  // When traffic falls, new keys no longer push compaction through the old ones.
  options.periodic_compaction_seconds = retention / 1s;
  return options;
}

}  // namespace

struct RocksStore::Database {
  Expiry expiry;
  size_t buffer_bytes = 0;
  std::unique_ptr<rocksdb::DB> db;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> index;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> log;  ///< By the position that follows each chunk.
  std::unique_ptr<rocksdb::ColumnFamilyHandle> blobs;
  Extent extent;
  bool has_expired = false;

  /// What is not yet committed.
  std::vector<Record> new_records;
  absl::flat_hash_map<Key, std::pair<Position, size_t>> new_groups;
  std::vector<std::string> new_blobs;
  std::optional<std::string> new_head;

  /// What the last read returned.
  std::vector<Record> records;
  std::optional<std::string> blob;

  std::optional<LastCommit> last_commit;
  bool has_room = true;
  Instant next_space_check;
  /// Opening reads little of a table, so most damage shows only in a later read or compaction.
  rocksdb::Status damage;

  void check(const rocksdb::Status& status) {
    if (status.IsCorruption()) damage = status;
    if (!status.ok()) throw DiskError("{}", status.ToString());
  }

  rocksdb::Status open(const Path& directory, Duration retention) {
    const std::vector<rocksdb::ColumnFamilyDescriptor> families{
        {rocksdb::kDefaultColumnFamilyName, index_options(buffer_bytes, retention, expiry)},
        {"log", log_options(buffer_bytes)},
        {"blobs", log_options(buffer_bytes)}};
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* opened = nullptr;
    rocksdb::Status status =
        rocksdb::DB::Open(database_options(buffer_bytes), directory, families, &handles, &opened);
    if (!status.ok()) return status;
    db.reset(opened);
    index.reset(handles[0]);
    log.reset(handles[1]);
    blobs.reset(handles[2]);
    return status;
  }

  std::optional<std::string> get(rocksdb::ColumnFamilyHandle& family, std::string_view key) {
    std::string value;
    const rocksdb::Status status = db->Get({}, &family, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    check(status);
    return value;
  }

  /// Left alone, buffers are flushed when they are full, which at a low rate is long after their keys have
  /// expired. Until then they hold memory, and keep the write-ahead files.
  void begin_flush() {
    rocksdb::FlushOptions options;
    options.wait = false;
    options.allow_write_stall = true;  // or else it waits here until there would be none
    const rocksdb::Status status = db->Flush(options, {index.get(), log.get(), blobs.get()});
    if (!status.IsTryAgain()) check(status);  // which means that it is behind with earlier ones
  }

  void delete_below(rocksdb::ColumnFamilyHandle& family, std::uint64_t number) {
    const std::string first_kept = number_key(number);
    const rocksdb::Slice end(first_kept);
    check(rocksdb::DeleteFilesInRange(db.get(), &family, nullptr, &end, /*include_end=*/false));
  }

  [[nodiscard]] Position first_new() const { return extent.end - new_records.size(); }
  [[nodiscard]] BlobId first_new_blob() const { return extent.blobs_end - new_blobs.size(); }
};

RocksStore::RocksStore(Path directory, bool has_copies, Duration retention)
    : directory_(std::move(directory)), has_copies_(has_copies), retention_(retention) {}
RocksStore::~RocksStore() = default;

std::optional<std::string> RocksStore::open() {
  rocksdb::Status status = has_copies_ && database_ ? database_->damage : rocksdb::Status::OK();
  database_ = std::make_unique<Database>();
  std::error_code ignored;  // opening reports whatever matters
  std::filesystem::create_directories(directory_, ignored);
  const std::uint64_t capacity = std::filesystem::space(directory_, ignored).capacity;
  database_->buffer_bytes = std::clamp<std::uint64_t>(capacity / 128, 256 << 10, 64 << 20);

  if (status.ok()) status = database_->open(directory_, retention_);
  if (has_copies_ && (status.IsCorruption() || status.IsPathNotFound())) {
    const Path aside = directory_.string() + ".damaged";
    spdlog::error("the ledger is damaged ({}); moving it to {} and starting afresh", status.ToString(),
                  aside.string());
    std::filesystem::remove_all(aside, ignored);
    std::filesystem::rename(directory_, aside, ignored);
    status = database_->open(directory_, retention_);
  }
  database_->check(status);
  if (!has_copies_)
    database_->last_commit.emplace(directory_).require_at_most(database_->db->GetLatestSequenceNumber());
  if (const auto extent = database_->get(*database_->index, kExtentKey))
    extent->copy(reinterpret_cast<char*>(&database_->extent), sizeof(Extent));
  return database_->get(*database_->index, kHeadKey);
}

Group RocksStore::find(const Key& key) {
  Database& database = *database_;
  if (const auto fresh = database.new_groups.find(key); fresh != database.new_groups.end())
    return std::span(database.new_records)
        .subspan(fresh->second.first - database.first_new(), fresh->second.second);
  const auto run = database.get(*database.index, as_text(key));
  if (!run || position_in(*run) < begin()) return {};
  decode_run(*run, database.records);
  return database.records;
}

std::span<const Record> RocksStore::read(Position from, size_t limit) {
  Database& database = *database_;
  std::span<const Record> records = database.new_records;
  Position first = database.first_new();
  if (from < first) {
    const std::unique_ptr<rocksdb::Iterator> chunk(database.db->NewIterator({}, database.log.get()));
    chunk->Seek(number_key(from + 1));
    database.check(chunk->status());
    if (!chunk->Valid()) throw DiskError("record {} of the log is missing", from);
    first = position_in(chunk->value().ToStringView());
    decode_run(chunk->value().ToStringView(), database.records);
    records = database.records;
  }
  if (from - first >= records.size()) throw DiskError("record {} of the log is missing", from);
  records = records.subspan(from - first);
  return records.first(std::min(limit, records.size()));
}

std::optional<std::string_view> RocksStore::read_blob(BlobId id) {
  Database& database = *database_;
  if (id < database.extent.blobs_begin || id >= blobs_end()) return std::nullopt;
  if (id >= database.first_new_blob()) return database.new_blobs[id - database.first_new_blob()];
  return database.blob = database.get(*database.blobs, number_key(id));
}

Position RocksStore::begin() const {
  return database_->extent.begin;
}
Position RocksStore::end() const {
  return database_->extent.end;
}
BlobId RocksStore::blobs_end() const {
  return database_->extent.blobs_end;
}

void RocksStore::append(Group group) {
  database_->new_groups[group.front().key] = {end(), group.size()};
  database_->new_records.insert(database_->new_records.end(), group.begin(), group.end());
  database_->extent.end += group.size();
}

BlobId RocksStore::append_blob(std::string_view bytes) {
  database_->new_blobs.emplace_back(bytes);
  return database_->extent.blobs_end++;
}

void RocksStore::set_head(std::string head) {
  database_->new_head = std::move(head);
}

void RocksStore::expire(Position records, BlobId blobs) {
  database_->extent.begin = records;
  database_->extent.blobs_begin = blobs;
  database_->has_expired = true;
}

void RocksStore::commit() {
  Database& database = *database_;
  if (const Instant now = Clock::now(); database.has_expired || now >= next_flush_) {
    next_flush_ = now + retention_ / 32;
    database.begin_flush();
  }

  rocksdb::WriteBatch batch;
  const auto put = [&](const auto& family, std::string_view key, std::string_view value) {
    database.check(batch.Put(family.get(), key, value));
  };
  if (database.new_head) put(database.index, kHeadKey, *database.new_head);
  put(database.index, kExtentKey, bytes_of<Extent>({&database.extent, 1}));
  for (const auto& [key, place] : database.new_groups)
    put(database.index, as_text(key), encode_run(place.first, find(key)));
  for (Position position = database.first_new(); position < end();) {
    const auto chunk = read(position, kChunkRecords);
    put(database.log, number_key(position + chunk.size()), encode_run(position, chunk));
    position += chunk.size();
  }
  for (BlobId id = database.first_new_blob(); id < blobs_end(); ++id)
    put(database.blobs, number_key(id), *read_blob(id));
  rocksdb::WriteOptions options;
  options.sync = true;
  database.check(database.db->Write(options, &batch));
  if (database.last_commit) database.last_commit->note(database.db->GetLatestSequenceNumber());
  database.new_records.clear();
  database.new_groups.clear();
  database.new_blobs.clear();
  database.new_head.reset();

  if (!std::exchange(database.has_expired, false)) return;
  database.expiry.begin = begin();
  database.delete_below(*database.log, begin() + 1);
  database.delete_below(*database.blobs, database.extent.blobs_begin);
}

std::uint64_t RocksStore::size_bytes() const {
  std::uint64_t files = 0;
  std::uint64_t buffers = 0;
  if (!database_ || !database_->db) return 0;
  database_->db->GetAggregatedIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &files);
  database_->db->GetAggregatedIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &buffers);
  return files + buffers;
}

// The reserve is for flushing, compacting and the answers of claims already made. Without it a full ledger
// could not even record that its oldest keys have expired.
bool RocksStore::has_room() {
  const Instant now = Clock::now();
  if (now < database_->next_space_check) return database_->has_room;
  database_->next_space_check = now + kSpaceCheckPeriod;
  std::error_code unknown;  // which reads as plenty
  const std::uint64_t available = std::filesystem::space(directory_, unknown).available;
  return database_->has_room = available > 4 * database_->buffer_bytes + size_bytes() / 20;
}

}  // namespace seawall::ledger::storage
