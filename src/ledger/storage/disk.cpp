#include "ledger/storage/disk.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

#include "base/unique_fd.hpp"

namespace seawall::ledger::storage {
namespace {

namespace fs = std::filesystem;

void check(std::error_code error, std::string_view verb, const Path& path) {
  if (error) throw DiskError("cannot {} {}: {}", verb, path.string(), error.message());
}

template <std::integral Result>
Result check(Result result, std::string_view verb, const Path& path) {
  if (result < 0) check(std::error_code(errno, std::generic_category()), verb, path);
  return result;
}

void sync_directory(const Path& path) {
  const UniqueFd directory(check(::open(path.c_str(), O_RDONLY | O_CLOEXEC), "open", path));
  check(::fsync(directory.get()), "sync", path);
}

class PosixFile : public File {
 public:
  PosixFile(int fd, Path path) : fd_(fd), path_(std::move(path)) {}

  [[nodiscard]] bool read(std::uint64_t offset, std::span<std::byte> out) const override {
    while (!out.empty()) {
      const size_t count = check(::pread(fd_.get(), out.data(), out.size(), offset), "read", path_);
      if (count == 0) return false;
      offset += count;
      out = out.subspan(count);
    }
    return true;
  }

  void write(std::uint64_t offset, std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      const size_t count = check(::pwrite(fd_.get(), bytes.data(), bytes.size(), offset), "write", path_);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  void sync() override { check(::fdatasync(fd_.get()), "sync", path_); }

  [[nodiscard]] std::uint64_t size() const override {
    struct stat status{};
    check(::fstat(fd_.get(), &status), "read", path_);
    return status.st_size;
  }

 private:
  UniqueFd fd_;
  Path path_;
};

/// Filling the page cache would be the largest cost of a commit, and would push the index out of it.
class DirectFile final : public PosixFile {
 public:
  DirectFile(int fd, Path path) : PosixFile(fd, std::move(path)) {
    ::fcntl(fd, F_SETFL, O_DIRECT);  // where that is refused, the same writes go through the cache
  }

  /// The last block is written again with what follows it.
  void write(std::uint64_t offset, std::span<const std::byte> bytes) override {
    const std::span<std::byte> buffer = buffer_->bytes;
    while (!bytes.empty()) {
      const size_t kept = offset % kBlockBytes;
      const size_t count = std::min(bytes.size(), buffer.size() - kept);
      const size_t filled = kept + count;
      const size_t padded = (filled + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
      std::memcpy(&buffer[kept], bytes.data(), count);
      std::memset(buffer.data() + filled, 0, padded - filled);
      PosixFile::write(offset - kept, buffer.first(padded));
      std::memmove(buffer.data(), &buffer[padded - kBlockBytes], kBlockBytes);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

 private:
  static constexpr size_t kBlockBytes = 4096;
  struct alignas(kBlockBytes) Buffer {
    std::array<std::byte, 2 << 20> bytes;
  };

  std::unique_ptr<Buffer> buffer_ = std::make_unique_for_overwrite<Buffer>();
};

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(const Path& directory) : directory_(fs::absolute(directory)) {}

  Listing list() override {
    make_durably(directory_);
    Listing listing;
    std::error_code error;
    for (fs::directory_iterator file(directory_, error); file != fs::directory_iterator();
         file.increment(error)) {
      const std::uint64_t size = file->is_regular_file(error) ? file->file_size(error) : 0;
      if (error == std::errc::no_such_file_or_directory) continue;  // a job has just deleted or renamed it
      check(error, "read", file->path());
      listing[file->path().filename()] = size;
    }
    check(error, "list", directory_);
    return listing;
  }

  std::unique_ptr<File> open(const std::string& name) override {
    const Path path = directory_ / name;
    const int fd = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
    if (fd < 0 && errno == ENOENT) return nullptr;
    return std::make_unique<PosixFile>(check(fd, "open", path), path);
  }

  std::unique_ptr<File> create(const std::string& name) override { return create_as<PosixFile>(name); }
  std::unique_ptr<File> create_uncached(const std::string& name) override {
    return create_as<DirectFile>(name);
  }

  void rename(const std::string& from, const std::string& to) override {
    std::error_code error;
    fs::rename(directory_ / from, directory_ / to, error);
    check(error, "rename", directory_ / from);
  }

  void remove(const std::string& name) override {
    std::error_code error;
    fs::remove(directory_ / name, error);
    check(error, "remove", directory_ / name);
  }

  void sync_names() override { sync_directory(directory_); }

  void set_aside() override {
    const Path aside = directory_.string() + ".damaged";
    std::error_code error;
    fs::remove_all(aside, error);
    fs::rename(directory_, aside, error);
    check(error, "set aside", directory_);
  }

  Space space() override {
    std::error_code error;
    const fs::space_info space = fs::space(directory_, error);
    check(error, "measure", directory_);
    return {space.capacity, space.available};
  }

  [[nodiscard]] Path path() const override { return directory_; }

 private:
  template <class Kind>
  std::unique_ptr<File> create_as(const std::string& name) {
    const Path path = directory_ / name;
    const int fd = ::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    return std::make_unique<Kind>(check(fd, "create", path), path);
  }

  static void make_durably(const Path& directory) {
    std::error_code error;
    if (fs::is_directory(directory, error)) return;
    make_durably(directory.parent_path());
    fs::create_directory(directory, error);
    check(error, "create", directory);
    sync_directory(directory.parent_path());
  }

  Path directory_;
};

}  // namespace

std::unique_ptr<Disk> disk_at(const Path& directory) {
  return std::make_unique<PosixDisk>(directory);
}

}  // namespace seawall::ledger::storage
