#include "ledger/storage/files.hpp"

#include <spdlog/spdlog.h>

#include <charconv>

namespace seawall::ledger::storage {
namespace {

constexpr size_t kDigits = 16;
constexpr size_t kMaxOpenFiles = 64;
constexpr size_t kWriteBytes = 256 << 10;
/// A commit's sync may have to wait for this much of each file that is being written.
constexpr size_t kSyncBytes = 4 << 20;

std::uint64_t number_at(std::string_view name, size_t offset) {
  std::uint64_t number = 0;
  if (offset < name.size()) std::from_chars(name.data() + offset, name.data() + name.size(), number);
  return number;
}

}  // namespace

std::string file_name(std::string_view kind, std::uint64_t number) {
  return fmt::format("{}-{:0{}}", kind, number, kDigits);
}

std::string file_name(std::string_view kind, Extent extent) {
  return file_name(file_name(kind, extent.first), extent.end);
}

std::optional<std::uint64_t> number_in(std::string_view name, std::string_view kind) {
  if (!name.starts_with(kind)) return std::nullopt;
  const std::uint64_t number = number_at(name, kind.size() + 1);
  return name == file_name(kind, number) ? std::optional(number) : std::nullopt;
}

std::optional<Extent> extent_in(std::string_view name, std::string_view kind) {
  if (!name.starts_with(kind)) return std::nullopt;
  const Extent extent{number_at(name, kind.size() + 1), number_at(name, kind.size() + kDigits + 2)};
  return extent.first < extent.end && name == file_name(kind, extent) ? std::optional(extent) : std::nullopt;
}

bool read_soundly(const File& file, std::uint64_t offset, std::span<std::byte> out) {
  SalvagedFile salvaged(file);
  return salvaged.read(offset, out) && salvaged.bad_end() == 0;
}

NewFile::NewFile(Disk& disk, std::string name)
    : disk_(disk), name_(std::move(name)), file_(disk.create(name_ + std::string(kSuffix))) {}

void NewFile::append(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const auto part = bytes.first(std::min(bytes.size(), kWriteBytes - buffer_.size()));
    buffer_.insert(buffer_.end(), part.begin(), part.end());
    bytes = bytes.subspan(part.size());
    if (buffer_.size() < kWriteBytes) return;
    flush();
    if (written_ % kSyncBytes == 0) file_->sync();
  }
}

void NewFile::flush() {
  file_->write(written_, buffer_);
  written_ += buffer_.size();
  buffer_.clear();
}

void NewFile::finish() {
  flush();
  file_->sync();
  disk_.rename(name_ + std::string(kSuffix), name_);
  disk_.sync_names();
}

bool SalvagedFile::read(std::uint64_t offset, std::span<std::byte> out) {
  constexpr size_t kMaxBadSectors = 256;
  try {
    return file_.read(offset, out);
  } catch (const DiskError&) {
    if (bad_.size() >= kMaxBadSectors) throw;
  }
  while (!out.empty()) {
    const auto part = out.first(std::min(out.size(), kSectorBytes - offset % kSectorBytes));
    try {
      if (!file_.read(offset, part)) return false;
    } catch (const DiskError& error) {
      if (bad_.size() >= kMaxBadSectors) throw;
      if (bad_.insert(offset / kSectorBytes).second) spdlog::warn("{}", error.what());
      std::ranges::fill(part, std::byte());
    }
    offset += part.size();
    out = out.subspan(part.size());
  }
  return true;
}

bool OpenFiles::read(const std::string& name, std::uint64_t offset, std::span<std::byte> out) {
  if (files_.size() >= kMaxOpenFiles && !files_.contains(name)) files_.clear();
  std::unique_ptr<File>& file = files_[name];
  if (!file) file = disk_.open(name);
  return file && read_soundly(*file, offset, out);
}

}  // namespace seawall::ledger::storage
