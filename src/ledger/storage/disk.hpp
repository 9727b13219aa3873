// The directory that a store lives in. Tests put one in its place that tears writes and loses power.
#pragma once

#include <map>
#include <memory>

#include "base/files.hpp"
#include "ledger/storage/store.hpp"

namespace seawall::ledger::storage {

/// The disk works, but does not hold what was stored.
class Damage : public DiskError {
 public:
  using DiskError::DiskError;
};

class File {
 public:
  virtual ~File() = default;

  /// False if the file ends too soon. Threads may read at the same time.
  [[nodiscard]] virtual bool read(std::uint64_t offset, std::span<std::byte> out) const = 0;
  virtual void write(std::uint64_t offset, std::span<const std::byte> bytes) = 0;
  virtual void sync() = 0;
  [[nodiscard]] virtual std::uint64_t size() const = 0;
};

/// Any thread may use it. Every failure is a DiskError.
class Disk {
 public:
  using Listing = std::map<std::string, std::uint64_t>;  ///< Sizes by name.
  struct Space {
    std::uint64_t capacity = 0;
    std::uint64_t available = 0;
  };

  virtual ~Disk() = default;

  /// Makes the directory if it is missing.
  virtual Listing list() = 0;
  /// Null if there is no such file.
  virtual std::unique_ptr<File> open(const std::string& name) = 0;
  /// Empties a file that exists.
  virtual std::unique_ptr<File> create(const std::string& name) = 0;
  /// For a file that is only appended to, and seldom read. Zeros may follow what was written.
  virtual std::unique_ptr<File> create_uncached(const std::string& name) { return create(name); }
  virtual void rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;
  /// Until then, a power cut may undo any of the three above.
  virtual void sync_names() = 0;
  /// Moves all files out of the way at once, in place of any that were moved before.
  virtual void set_aside() = 0;
  virtual Space space() = 0;
  /// For messages.
  [[nodiscard]] virtual Path path() const = 0;
};

std::unique_ptr<Disk> disk_at(const Path& directory);

}  // namespace seawall::ledger::storage
