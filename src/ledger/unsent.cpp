#include "ledger/unsent.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

namespace seawall::ledger {
namespace {

constexpr std::uint64_t kFormat = 1;
constexpr size_t kMostSlots = 65'536;
constexpr size_t kFewestSlots = 4096;

/// The slots follow it.
struct Header {
  std::uint64_t format = kFormat;
  std::uint64_t inode = 0;
  std::uint64_t run = 0;
};

/// Locks the file, and gives its inode. Nothing if it is in use, or not in memory.
std::optional<std::uint64_t> seize(const UniqueFd& file) {
  struct statfs system{};
  struct stat status{};
  const bool seized = fstatfs(file.get(), &system) == 0 && system.f_type == TMPFS_MAGIC &&
                      fstat(file.get(), &status) == 0 && flock(file.get(), LOCK_EX | LOCK_NB) == 0;
  return seized ? std::optional(status.st_ino) : std::nullopt;
}

}  // namespace

Unsent::Unsent(const Path& stem, std::uint64_t run, size_t owners) {
  // One owner at a time, or a file that is made but not yet locked would pass for a dead one's.
  const UniqueFd folder(open(stem.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  flock(folder.get(), LOCK_EX);
  std::error_code absent;
  for (const Path& other : std::filesystem::directory_iterator(stem.parent_path(), absent)) {
    if (other.string().starts_with(stem.string())) adopt(other);
  }

  const std::string file = fmt::format("{}-{:016x}", stem.string(), run);
  const size_t slots = std::max(kMostSlots / owners, kFewestSlots);
  const size_t bytes = sizeof(Header) + slots * sizeof(Slot);
  file_ = UniqueFd(open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const auto inode = seize(file_);
  void* memory = inode && posix_fallocate(file_.get(), 0, bytes) == 0
                     ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) {
    unlink(file.c_str());
    spdlog::info("{} is not on a tmpfs with room, so a crash leaves unsent keys in doubt too", stem.string());
    return;
  }
  memory_ = {static_cast<std::byte*>(memory), bytes};
  slots_ = {reinterpret_cast<Slot*>(new (memory) Header{.inode = *inode, .run = run} + 1), slots};
}

Unsent::~Unsent() {
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

void Unsent::adopt(const Path& file) {
  const UniqueFd earlier(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const auto inode = seize(earlier);
  if (!inode) return;
  unlink(file.c_str());
  Header header;
  if (read(earlier.get(), &header, sizeof header) != sizeof header) return;
  if (header.format != kFormat || header.inode != inode) return;
  std::vector<Slot> slots(256);
  for (ssize_t bytes = 0; (bytes = read(earlier.get(), slots.data(), slots.size() * sizeof(Slot))) > 0;) {
    for (const Slot& slot : std::span(slots).first(bytes / sizeof(Slot))) {
      if (slot.number != 0)
        orphans_.push_back({.key = slot.key, .owner_run = header.run, .number = slot.number});
    }
  }
}

void Unsent::add(const Attempt& attempt) {
  if (slots_.empty()) return;
  Slot& slot = slots_[attempt.number % slots_.size()];
  slot.number = 0;
  slot.key = attempt.key;
  slot.number = attempt.number;
}

void Unsent::remove(const Attempt& attempt) {
  if (slots_.empty()) return;
  Slot& slot = slots_[attempt.number % slots_.size()];
  if (slot.number == attempt.number) slot.number = 0;
}

}  // namespace seawall::ledger
