#include "ledger/old_store.hpp"

#include <fcntl.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <fstream>

#include "base/unique_fd.hpp"
#include "ledger/old_store.pb.h"

namespace seawall::ledger {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCommitBytes = 8 << 20;

/// The old store is at fault, and not the disk or the new store.
class Damage : public DiskError {
 public:
  using DiskError::DiskError;
};

class OldStore {
 public:
  explicit OldStore(const Path& directory) {
    rocksdb::DBOptions options;
    options.max_open_files = 2000;
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* opened = nullptr;
    check(rocksdb::DB::OpenForReadOnly(
        options, directory, {{rocksdb::kDefaultColumnFamilyName, {}}, {"log", {}}}, &handles, &opened));
    db_.reset(opened);
    index_.reset(handles[0]);
    log_.reset(handles[1]);

    // RocksDB takes damage in its write-ahead log for a torn last write. A lone voter kept this file to tell.
    rocksdb::SequenceNumber noted = 0;
    const Path last_commit = directory / "last-commit";
    std::ifstream(last_commit).read(reinterpret_cast<char*>(&noted), sizeof noted);
    lacks_newest = noted > db_->GetLatestSequenceNumber();
  }

  /// A store that was never committed has none.
  old::Head head() { return get<old::Head>(*index_, "head").value_or(old::Head()); }

  old::Entry entry(std::uint64_t number) {
    auto entry = get<old::Entry>(*log_, as_text(std::bit_cast<std::array<std::uint8_t, 8>>(htobe64(number))));
    if (!entry) throw Damage("entry {} of the earlier ledger is missing", number);
    return std::move(*entry);
  }

  bool lacks_newest = false;

 private:
  static void check(const rocksdb::Status& status) {
    if (status.IsCorruption() || status.IsPathNotFound())
      throw Damage("the earlier ledger: {}", status.ToString());
    if (!status.ok()) throw DiskError("the earlier ledger: {}", status.ToString());
  }

  template <class Message>
  std::optional<Message> get(rocksdb::ColumnFamilyHandle& family, std::string_view key) {
    std::string bytes;
    const rocksdb::Status status = db_->Get({}, &family, key, &bytes);
    if (status.IsNotFound()) return std::nullopt;
    check(status);
    Message message;
    if (!message.ParseFromString(bytes)) throw Damage("a record of the earlier ledger is damaged");
    return message;
  }

  std::unique_ptr<rocksdb::DB> db_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> index_;
  std::unique_ptr<rocksdb::ColumnFamilyHandle> log_;
};

/// The entry is at least this old.
std::int32_t age_s(const old::Head& head, std::uint64_t entry) {
  const auto later = std::ranges::upper_bound(head.ages(), entry, {}, &old::Head::Age::entry);
  return later == head.ages().end()
             ? 0
             : static_cast<std::int32_t>((head.running_ms() - later->running_ms()) / 1000);
}

void merge(const Path& directory, Book& book) {
  OldStore store(directory);
  const old::Head head = store.head();
  if (head.format() > 2)
    throw DiskError("{} is in format {}, which is unknown", directory.string(), head.format());
  size_t uncommitted = 0;
  for (std::uint64_t number = head.first_entry(); number < head.next_entry(); ++number) {
    const old::Entry entry = store.entry(number);
    for (const old::Update& update : entry.updates()) {
      const auto key = parse_key(update.key());
      if (!key || update.attempt().state() > static_cast<std::uint32_t>(State::freed)) continue;
      Attempt attempt{.key = *key,
                      .owner_run = update.attempt().owner_run(),
                      .number = update.attempt().number(),
                      .time_s = age_s(head, number),
                      .state = static_cast<State>(update.attempt().state())};
      attempt.set_binding(update.attempt().binding());
      book.apply(attempt, update.answer(), Via::owner);
      uncommitted += sizeof attempt + update.answer().size();
    }
    if (uncommitted < kCommitBytes) continue;
    book.commit();
    uncommitted = 0;
  }
  if (store.lacks_newest) {
    throw Damage("the ledger's newest keys are damaged; to go on without them, delete {}",
                 (directory / "last-commit").string());
  }
}

/// CURRENT goes first, and for good: without it the rest is no store.
void clear_away(const Path& directory, const std::optional<Path>& keep_in) {
  std::error_code ignored;  // what stays is cleared at the next start
  if (keep_in) fs::create_directories(*keep_in, ignored);
  const auto clear = [&](const Path& file) {
    if (keep_in) fs::rename(file, *keep_in / file.filename(), ignored);
    fs::remove(file, ignored);
  };
  clear(directory / "CURRENT");
  ::fsync(UniqueFd(::open(directory.c_str(), O_RDONLY | O_CLOEXEC)).get());
  if (fs::exists(directory / "CURRENT", ignored)) return;
  for (const fs::directory_entry& file : fs::directory_iterator(directory, ignored)) {
    if (file.is_regular_file(ignored)) clear(file.path());
  }
}

}  // namespace

void import_old_store(const Path& directory, bool has_copies, Book& book) {
  std::optional<Path> keep_in;
  std::error_code error;
  const bool is_there = fs::exists(directory / "CURRENT", error);
  if (error) throw DiskError("cannot read {}: {}", directory.string(), error.message());
  if (is_there) {
    spdlog::info("importing the ledger that an earlier release stored");
    try {
      merge(directory, book);
    } catch (const Damage& damage) {
      if (!has_copies) throw;
      book.note_failed_import();
      keep_in = directory.string() + ".damaged";
      spdlog::error("{}; moving it to {}", damage.what(), keep_in->string());
    }
    book.commit();
  }
  clear_away(directory, keep_in);
}

}  // namespace seawall::ledger
