#include "ledger/unsent.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <span>

#include "ledger/memory_file.hpp"

namespace seawall::ledger {
namespace {

constexpr std::uint64_t kFormat = 1;
constexpr size_t kSlots = 65'536;

}  // namespace

struct Unsent::Table {
  struct Slot {
    std::atomic<std::uint64_t> number;  ///< 0 while it is free, and while the key is being written.
    Key key;
  };

  std::uint64_t format;
  std::uint64_t inode;
  std::uint64_t run;
  std::array<Slot, kSlots> slots;

  Slot& slot_of(const Attempt& attempt) { return slots[attempt.number % slots.size()]; }
};

struct Unsent::Orphan {
  Key key;
  std::uint64_t run;
  std::uint64_t number;
};

Unsent::Unsent(const Path& file, std::uint64_t run) {
  const std::vector<Orphan> orphans = read_orphans(file);
  for (const Orphan& orphan : orphans)
    orphans_.push_back({.key = orphan.key, .owner_run = orphan.run, .number = orphan.number});
  const auto kept = std::as_bytes(std::span(orphans).first(std::min(orphans.size(), kSlots)));

  unlink(file.c_str());
  file_ = UniqueFd(open(file.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const auto inode = seize(file_);
  void* memory = inode && posix_fallocate(file_.get(), 0, sizeof(Table)) == 0
                     ? mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED) {
    spdlog::info("{} is not on a tmpfs with room, so a crash leaves unsent keys in doubt too", file.string());
    return;
  }
  table_ = static_cast<Table*>(memory);
  table_->format = kFormat;
  table_->inode = *inode;
  table_->run = run;
  if (std::cmp_not_equal(pwrite(file_.get(), kept.data(), kept.size(), sizeof(Table)), kept.size()))
    spdlog::info("{} has no room for the unsent keys of earlier runs", file.string());
}

Unsent::~Unsent() {
  if (table_ != nullptr) munmap(table_, sizeof(Table));
}

// The newest first.
std::vector<Unsent::Orphan> Unsent::read_orphans(const Path& file) {
  const UniqueFd earlier(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  const auto inode = seize(earlier);
  const auto table = std::make_unique<Table>();
  if (!inode || read(earlier.get(), table.get(), sizeof(Table)) != sizeof(Table)) return {};
  if (table->format != kFormat || table->inode != inode) return {};
  std::vector<Orphan> orphans;
  for (const Table::Slot& slot : table->slots) {
    if (slot.number != 0) orphans.push_back({slot.key, table->run, slot.number});
  }
  for (Orphan older{}; read(earlier.get(), &older, sizeof older) == sizeof older;) orphans.push_back(older);
  return orphans;
}

void Unsent::add(const Attempt& attempt) {
  if (table_ == nullptr) return;
  Table::Slot& slot = table_->slot_of(attempt);
  slot.number = 0;
  slot.key = attempt.key;
  slot.number = attempt.number;
}

void Unsent::remove(const Attempt& attempt) {
  if (table_ != nullptr && table_->slot_of(attempt).number == attempt.number)
    table_->slot_of(attempt).number = 0;
}

}  // namespace seawall::ledger
