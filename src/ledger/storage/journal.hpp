// The file that a generation's commits go to, each as one frame with one sync:
//
//   FrameHeader, blobs, a checksum of all but the blobs, records, their group sizes, the head if it has
//   changed
//
// Once the generation has ended and its records are archived, the file stays for its blobs, and as a
// second copy of the records. Large blobs
// are in a second file, which can be deleted sooner. No journal is written to again after a restart.
#pragma once

#include "ledger/storage/jobs.hpp"
#include "ledger/storage/memtable.hpp"

namespace seawall::ledger::storage {

using Generation = std::uint32_t;
constexpr std::string_view kJournalKind = "journal";
constexpr std::string_view kLargeKind = "large";

/// A blob's id is its place in a journal. Commits are told apart in the same way.
constexpr BlobId place_in(Generation generation, std::uint32_t offset = 0) {
  return BlobId{generation} << 32 | offset;
}
constexpr Generation generation_of(BlobId place) {
  return place >> 32;
}

/// What each commit says of the whole store.
struct StoreState {
  StoreId id = 0;
  Position begin = 0;
  BlobId blobs_begin = 0;
};

class JournalWriter {
 public:
  JournalWriter(Disk& disk, Generation generation);

  /// Goes on to the next generation's files, with the same buffers.
  void start_next();
  BlobId append_blob(std::string_view bytes);
  /// Makes a commit of the blobs so far, and the table's records from `first`. It must be written before the
  /// next.
  void seal(const StoreState& state, const Memtable& table, Position first, const std::string* head);
  /// Makes it durable, at once or as a job. The last is false if no job was started.
  void write();
  void start_write(const Jobs& jobs);
  bool finish_write();
  /// It sees what is not yet committed. Nothing if the blob's file is gone or damaged.
  bool read_blob(BlobId id, OpenFiles& files, std::string& out) const;

  [[nodiscard]] Generation generation() const { return generation_; }
  [[nodiscard]] BlobId committed_end() const { return place_in(generation_, size_); }
  [[nodiscard]] BlobId blobs_end() const { return committed_end() + frame_.size(); }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::uint64_t uncommitted_bytes() const { return frame_.size() + new_large_.size(); }
  [[nodiscard]] std::uint64_t large_size() const { return large_size_; }

 private:
  Disk& disk_;
  Generation generation_;
  std::unique_ptr<File> file_;
  std::unique_ptr<File> large_file_;
  /// With the sealed commit.
  std::uint64_t size_ = 0;
  std::uint64_t large_size_ = 0;
  /// What is not yet sealed.
  std::string frame_;
  std::string new_large_;
  std::string sealed_frame_;
  std::string sealed_large_;
  std::future<void> writing_;
};

/// The commits of a journal that can be read.
struct Replay {
  StoreState state;
  std::optional<std::string> head;
  std::unique_ptr<Memtable> table;  ///< Null if there are none.
  BlobId end = 0;
  /// Records between two commits are lost, and are fillers here. A power cut can tear only the last.
  bool has_gap = false;
  bool has_bad_sector = false;
  /// One lies after `end`. What looks like a torn write there may be a whole commit.
  bool has_unread_end = false;
};

/// The commits below `synced` are known to have been whole, as are those that another follows.
Replay replay_journal(Disk& disk, Generation generation, BlobId synced = 0);
/// Where its records begin, if its first commit can be read.
std::optional<Position> first_in_journal(Disk& disk, Generation generation);

}  // namespace seawall::ledger::storage
