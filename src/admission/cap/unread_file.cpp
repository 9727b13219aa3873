#include "admission/cap/unread_file.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <fstream>

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/unique_fd.hpp"

namespace seawall::admission {

namespace {

constexpr Duration kPeakLasts = 10s;

bool store(const Path& file, std::uint32_t count) {
  write_file(file, fmt::format("{}\n", count));
  return true;
}

}  // namespace

UnreadFile::UnreadFile(Loop& loop, const Path& in_memory, Path on_disk)
    : on_disk_(std::move(on_disk)),
      disk_(std::in_place, loop, 1),
      saving_(loop, 100ms, [this](Instant now) { save(now); }) {
  if (!(std::ifstream(on_disk_) >> saved_)) saved_ = 0;
  const bool has_rebooted = !std::filesystem::exists(in_memory);
  file_ = UniqueFd(open(in_memory.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  check_errno(file_.get(), "open " + in_memory.string());
  errno = posix_fallocate(file_.get(), 0, sizeof(Memory));
  check_errno(errno == 0 ? 0 : -1, "write " + in_memory.string());
  void* memory = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  check_errno(memory == MAP_FAILED ? -1 : 0, "map " + in_memory.string());
  memory_ = static_cast<Memory*>(memory);
  set(has_rebooted ? saved_ : get());
  for (Memory::Shard& shard : memory_->shards) shard.count = 0;
  if (memory_->version == 0) memory_->boot = static_cast<std::uint32_t>(secret_number());
  memory_->version = 2;
}

std::uint32_t UnreadFile::get() const {
  std::uint32_t count = memory_->count;
  for (const Memory::Shard& shard : memory_->shards) count += shard.count;
  return count;
}

void UnreadFile::save(Instant now) {
  peak_ = std::max(peak_, get());
  if (is_saving_ || (peak_ <= saved_ && now < next_lowering_)) return;
  next_lowering_ = now + kPeakLasts;
  const std::uint32_t peak = std::exchange(peak_, 0);
  if (peak == saved_) return;
  is_saving_ = true;
  disk_->run([file = on_disk_, peak] { return store(file, peak); },
             [this, peak](const Outcome<bool>& outcome) {
               is_saving_ = false;
               if (!outcome.value && !has_failed_) spdlog::warn("{}", outcome.error);
               has_failed_ = !outcome.value;
               saved_ = has_failed_ ? 0 : peak;  // after a failure, the file may have either number
             });
}

UnreadFile::~UnreadFile() {
  disk_.reset();
  try {
    if (is_saving_ || has_failed_ || get() != saved_) store(on_disk_, get());
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
  munmap(memory_, sizeof(Memory));
}

}  // namespace seawall::admission
