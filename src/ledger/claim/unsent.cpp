#include "ledger/claim/unsent.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "ledger/memory_file.hpp"

namespace seawall::ledger {
namespace {

constexpr std::uint32_t kFormat = 2;
/// Of the orphans that have been handed on before, so many are again.
constexpr size_t kMaxOlderOrphans = 4 * Unsent::kUsualSlots;

/// The slots follow it, and then the orphans.
struct Header {
  std::uint32_t format = kFormat;
  std::uint32_t slots = 0;  ///< Format 1 has 0 here, and kUsualSlots.
  std::uint64_t inode = 0;
  std::uint64_t run = 0;
};

struct Orphan {
  Key key;
  std::uint64_t run;
  std::uint64_t number;
};

/// Calls `use` for each of the next `count` values, or as many as the file has.
template <class Value>
void read_each(const UniqueFd& file, size_t count, const auto& use) {
  std::vector<Value> values(1024);
  while (count > 0) {
    const ssize_t bytes = read(file.get(), values.data(), std::min(count, values.size()) * sizeof(Value));
    if (bytes <= 0) return;
    std::ranges::for_each(std::span(values).first(bytes / sizeof(Value)), use);
    count -= bytes / sizeof(Value);
  }
}

}  // namespace

struct Unsent::Orphans {
  std::vector<Orphan> fresh;
  std::vector<Orphan> older;
};

// An attempt must keep its slot while it waits for votes and then for a permit.
size_t Unsent::slots_for(size_t cap_rps, size_t owners) {
  constexpr size_t kSeconds = 8;
  return std::clamp(std::max(kSeconds * cap_rps, kUsualSlots) / owners, kUsualSlots / 4, 4 * kUsualSlots);
}

Unsent::Unsent(const Path& stem, std::uint64_t run, size_t slots) {
  // One owner at a time, or a file that is made but not yet locked would pass for a dead one's.
  const UniqueFd folder(open(stem.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  flock(folder.get(), LOCK_EX);
  Orphans found;
  std::vector<Path> ended;
  std::error_code absent;
  for (const Path& other : std::filesystem::directory_iterator(stem.parent_path(), absent)) {
    if (other.string().starts_with(stem.string()) && read_orphans(other, found)) ended.push_back(other);
  }
  std::vector<Orphan> orphans = std::move(found.fresh);
  orphans.insert(orphans.end(), found.older.begin(), found.older.end());
  for (const Orphan& orphan : orphans)
    orphans_.push_back({.key = orphan.key, .owner_run = orphan.run, .number = orphan.number});

  const Path file = fmt::format("{}-{:016x}", stem.string(), run);
  const auto kept = std::as_bytes(std::span(orphans));
  if (!map_file(file, run, slots)) {
    unlink(file.c_str());
    spdlog::info("{} is not on a tmpfs with room, so a crash leaves unsent keys in doubt too", stem.string());
  } else if (std::cmp_not_equal(pwrite(file_.get(), kept.data(), kept.size(), memory_.size()), kept.size())) {
    spdlog::info("{} has no room for the unsent keys of earlier runs", file.string());
  }
  for (const Path& other : ended) unlink(other.c_str());
}

bool Unsent::map_file(const Path& file, std::uint64_t run, size_t slots) {
  const size_t bytes = sizeof(Header) + slots * sizeof(Slot);
  file_ = UniqueFd(open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const auto inode = seize(file_);
  void* memory = inode && posix_fallocate(file_.get(), 0, bytes) == 0
                     ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) return false;
  memory_ = {static_cast<std::byte*>(memory), bytes};
  auto* header = new (memory) Header{.slots = static_cast<std::uint32_t>(slots), .inode = *inode, .run = run};
  slots_ = {reinterpret_cast<Slot*>(header + 1), slots};
  return true;
}

Unsent::~Unsent() {
  if (!memory_.empty()) munmap(memory_.data(), memory_.size());
}

// False if its owner lives.
bool Unsent::read_orphans(const Path& file, Orphans& orphans) {
  const UniqueFd earlier(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const auto inode = seize(earlier);
  if (!inode) return false;
  Header header;
  if (read(earlier.get(), &header, sizeof header) != sizeof header || header.format > kFormat ||
      header.inode != inode)
    return true;
  read_each<Slot>(earlier, header.format == 1 ? kUsualSlots : header.slots, [&](const Slot& slot) {
    if (slot.number != 0) orphans.fresh.push_back({slot.key, header.run, slot.number});
  });
  read_each<Orphan>(earlier, kMaxOlderOrphans - orphans.older.size(),
                    [&](const Orphan& orphan) { orphans.older.push_back(orphan); });
  return true;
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
