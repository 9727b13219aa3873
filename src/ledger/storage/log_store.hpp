// The voter's Store (docs/internals/ledger.md). Its life is cut into generations.
//
//   commit --> journal + memtable --generation ends--> records file + index file --> merged index files
//                 |
//                 +-- stays for its blobs, until they expire or the disk is short
//
// A commit is one write and one sync. All else is written once, in the background, and deleted whole. Opening
// reads the index's filters and the last journal or two, however many keys there are.
#pragma once

#include "base/time.hpp"
#include "ledger/storage/disk.hpp"
#include "ledger/storage/jobs.hpp"

namespace seawall::ledger::storage {

struct Replay;

class LogStore final : public Store {
 public:
  struct Options {
    /// A generation ends at either limit. They bound the memtables, and the work of opening.
    size_t generation_records = 512 << 10;
    std::uint64_t generation_bytes = 256 << 20;
    /// How long its memtable then stays, for the outcomes of its claims and for other voters' copies of them.
    Duration linger = 3s;
    Jobs jobs;
  };

  /// The space that it leaves free for its own work. Below twice this it drops blobs.
  static std::uint64_t reserve_bytes(std::uint64_t capacity) {
    return std::min<std::uint64_t>(capacity / 16, 1 << 30);
  }

  LogStore(std::shared_ptr<Disk> disk, Options options);
  explicit LogStore(const Path& directory);
  ~LogStore() override;

  std::optional<std::string> open() override;
  [[nodiscard]] bool has_lost_keys() const override;
  void note_all_expired() override { has_all_expired_ = true; }
  void set_only_copy(bool is_only) override { is_only_copy_ = is_only; }
  Group find(const Key& key) override;
  void prefetch(const Key& key, bool is_recent) override;
  std::span<const Record> read(Position from, size_t limit) override;
  std::optional<std::string_view> read_blob(BlobId id) override;
  [[nodiscard]] Position begin() const override;
  [[nodiscard]] Position end() const override;
  [[nodiscard]] BlobId blobs_begin() const override;
  [[nodiscard]] BlobId blobs_end() const override;

  void append(Group group) override;
  BlobId append_blob(std::string_view bytes) override;
  void set_head(std::string head) override;
  BlobId cut() override;
  void expire(Position records, BlobId blobs) override;
  void commit() override;
  void start_commit() override;
  void finish_commit() override;

  bool has_room() override;
  [[nodiscard]] std::uint64_t short_disk_bytes() const override;
  [[nodiscard]] std::uint64_t size_bytes() const override;

 private:
  struct Open;

  void shed_expired(Disk::Listing& listing, Replay& last);
  /// What is free once all so far is committed and archived.
  [[nodiscard]] std::uint64_t spare_bytes() const;
  /// With less than this free, it drops blobs.
  [[nodiscard]] std::uint64_t wanted_bytes() const;
  void write_commit(bool may_overlap);
  void follow_commit(bool ends_generation);
  void prepare_next_table();
  void end_generation();
  void take_archived();
  void tidy();

  std::shared_ptr<Disk> disk_;
  Options options_;
  bool is_only_copy_ = false;
  bool has_all_expired_ = false;  ///< Until the next commit, as is the following.
  bool has_shed_ = false;
  std::unique_ptr<Open> open_;
};

}  // namespace seawall::ledger::storage
