// What a voter needs of its disk: a log of fixed-size records, an index from each key to its newest records,
// and blobs (stored answers, and notes on open claims) that are kept apart because they expire sooner.
//
// A store knows nothing of claims, time or other voters. One thread uses it.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "ledger/keys/key.hpp"

namespace seawall::ledger::storage {

/// Any method may throw it. The store is then opened again, and a commit under way may or may not be there.
class DiskError : public Error {
 public:
  using Error::Error;
};

/// The number of records that were appended before this one, ever.
using Position = std::uint64_t;
/// Names a blob. Later blobs have higher ids, and none has kNoBlob.
using BlobId = std::uint64_t;
constexpr BlobId kNoBlob = 0;

struct Record {
  Key key;  ///< Uniformly random, and not chosen by clients.
  BlobId blob;
  std::array<std::uint8_t, 64> fields;
};

/// In place of a blob, these mark a record that is not what was appended.
constexpr BlobId kUnreadable = UINT64_MAX;   ///< It is damaged, and find() knows whose it was.
constexpr BlobId kFiller = kUnreadable - 1;  ///< Its commit was lost, as has_lost_keys() said at the time.

/// The records of one append(). Nearly always there is one.
using Group = std::span<const Record>;
constexpr size_t kMaxGroup = 32;

class Store {
 public:
  virtual ~Store() = default;

  /// Call it first, and again after an error. Returns the newest head that was committed, if any. The store
  /// is then exactly as some commit left it: the last that returned, unless the disk has lost data.
  virtual std::optional<std::string> open() = 0;

  /// Whether opening found damage that cost keys, and not which. It says so until a commit has followed.
  [[nodiscard]] virtual bool has_lost_keys() const { return false; }
  /// Says, before open(), that all it holds has expired. A store that is too full to open then deletes that.
  virtual void note_all_expired() {}

  /// The only copy of the keys spends a second sync on each commit, so that damage never passes for a torn
  /// write.
  virtual void set_only_copy(bool /*is_only*/) {}

  /// Called within a commit when blobs below blobs_begin() are about to go for want of space. It may read
  /// them.
  std::function<void()> before_eviction;

  // Reads see what is not yet committed. A view lasts until the next call.

  /// The key's newest group. Empty if it has none, or that has expired. It may be kUnreadable.
  virtual Group find(const Key& key) = 0;
  /// A hint that find() will follow, for a key that was probably just appended, or probably not.
  virtual void prefetch(const Key& /*key*/, bool /*is_recent*/) {}
  /// Records in the order of appending, from a position in [begin(), end()). At least one, at most `limit`.
  virtual std::span<const Record> read(Position from, size_t limit) = 0;
  /// Nothing once it has expired or was dropped for want of space.
  virtual std::optional<std::string_view> read_blob(BlobId id) = 0;

  [[nodiscard]] virtual Position begin() const = 0;
  [[nodiscard]] virtual Position end() const = 0;
  /// No blob below it is still there.
  [[nodiscard]] virtual BlobId blobs_begin() const = 0;
  /// Above the id of every blob so far, and not above that of the next.
  [[nodiscard]] virtual BlobId blobs_end() const = 0;

  /// 1 to kMaxGroup records with one key, which replace its group. It nearly always follows find() of that
  /// key: a key is appended when it is claimed, and again with its outcome some 100 ms later.
  virtual void append(Group group) = 0;
  /// Up to 2 MiB. Returns kNoBlob if the space that is left is needed for records.
  virtual BlobId append_blob(std::string_view bytes) = 0;
  /// Up to a few hundred KB, about once a second.
  virtual void set_head(std::string head) = 0;
  /// Says, just before a commit, that all so far will expire together. Returns what blobs_end() would after
  /// it.
  virtual BlobId cut() { return blobs_end(); }
  /// What lies below is no longer needed. A lower bound than before changes nothing, and the store may keep
  /// more than it must.
  virtual void expire(Position records, BlobId blobs) = 0;
  /// Makes all changes durable together. Called up to 500 times a second.
  virtual void commit() = 0;
  /// The same in two halves. Between them the next changes may be made, but for expire(), cut() and the head.
  virtual void start_commit() = 0;
  /// Does nothing if none was started.
  virtual void finish_commit() = 0;

  /// False while so little space is left that only claims already made should be finished. It counts what
  /// is not yet committed.
  virtual bool has_room() = 0;
  /// The size of its disk if it drops blobs for want of space, or soon will. Otherwise 0.
  [[nodiscard]] virtual std::uint64_t short_disk_bytes() const { return 0; }
  [[nodiscard]] virtual std::uint64_t size_bytes() const = 0;
};

}  // namespace seawall::ledger::storage
