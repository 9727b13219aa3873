// What the store's kinds of file share: names, checksums, and ways to write and read them.
#pragma once

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // the same functions, with the widest vectors that the processor has
#endif

#include <bit>
#include <set>
#include <utility>

#include "ledger/storage/disk.hpp"

namespace seawall::ledger::storage {

static_assert(std::endian::native == std::endian::little);

/// Drawn when a store is begun. It seeds checksums, so that another store's file is not taken for ours.
using StoreId = std::uint64_t;

template <class Value>
std::span<const std::byte> bytes_of(const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>);
  return std::as_bytes(std::span(&value, 1));
}

template <class Value>
std::span<std::byte> writable_bytes_of(Value& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

/// The seed says where the bytes belong, so that right bytes in a wrong place fail too.
inline std::uint64_t checksum(std::span<const std::byte> bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

/// The positions from `first` up to `end`.
struct Extent {
  Position first = 0;
  Position end = 0;

  [[nodiscard]] std::uint64_t size() const { return end - first; }
  auto operator<=>(const Extent&) const = default;
};

/// KIND-NUMBER and KIND-FIRST-END, which sort by their numbers.
std::string file_name(std::string_view kind, std::uint64_t number);
std::string file_name(std::string_view kind, Extent extent);
std::optional<std::uint64_t> number_in(std::string_view name, std::string_view kind);
std::optional<Extent> extent_in(std::string_view name, std::string_view kind);

/// False if the file ends too soon, or has a bad sector there.
bool read_soundly(const File& file, std::uint64_t offset, std::span<std::byte> out);

/// Writes a file that has its name only once it is whole and durable.
class NewFile {
 public:
  static constexpr std::string_view kSuffix = ".new";

  NewFile(Disk& disk, std::string name);

  void append(std::span<const std::byte> bytes);
  void finish();

 private:
  void flush();

  Disk& disk_;
  std::string name_;
  std::unique_ptr<File> file_;
  std::vector<std::byte> buffer_;
  std::uint64_t written_ = 0;
};

/// Reads bad sectors as zeros, so that checksums show what they cost. Throws if there are very many.
class SalvagedFile {
 public:
  explicit SalvagedFile(const File& file) : file_(file) {}

  /// False if the file ends too soon.
  bool read(std::uint64_t offset, std::span<std::byte> out);
  /// Above every byte that could not be read so far, or 0.
  [[nodiscard]] std::uint64_t bad_end() const {
    return bad_.empty() ? 0 : (*bad_.rbegin() + 1) * kSectorBytes;
  }

 private:
  static constexpr size_t kSectorBytes = 512;

  const File& file_;
  std::set<std::uint64_t> bad_;
};

/// A store may have 100,000 files, so only a few are kept open.
class OpenFiles {
 public:
  explicit OpenFiles(Disk& disk) : disk_(disk) {}

  /// False if the file is missing, is too short, or has a bad sector there.
  bool read(const std::string& name, std::uint64_t offset, std::span<std::byte> out);
  void close(const std::string& name) { files_.erase(name); }

 private:
  Disk& disk_;
  std::map<std::string, std::unique_ptr<File>> files_;
};

}  // namespace seawall::ledger::storage
