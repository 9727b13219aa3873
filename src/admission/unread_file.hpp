// The number of a gateway's requests that are not known to have been read, kept where its next run finds it:
// exactly in memory, and as its recent peak on disk, for a run after a reboot. An orderly end leaves it exact
// there too.
#pragma once

#include <cstdint>

#include "base/files.hpp"
#include "base/thread_pool.hpp"

namespace seawall::admission {

class UnreadFile {
 public:
  UnreadFile(Loop& loop, const Path& in_memory, Path on_disk);
  UnreadFile(const UnreadFile&) = delete;
  UnreadFile& operator=(const UnreadFile&) = delete;
  ~UnreadFile();

  /// 0 if there are no files.
  [[nodiscard]] std::uint32_t get() const { return memory_->count; }
  /// It costs no system call, and outlives a crash of this process.
  void set(std::uint32_t count) { memory_->count = count; }
  /// A random number that lasts as long as the copy in memory.
  [[nodiscard]] std::uint32_t boot() const { return memory_->boot; }

 private:
  /// A file of 0.3.0 ends after `count`.
  struct Memory {
    std::uint32_t count;
    std::uint32_t version;
    std::uint32_t boot;
  };

  /// No request waits for this.
  void save(Instant now);

  Memory* memory_;
  Path on_disk_;
  std::uint32_t saved_ = 0;
  std::uint32_t peak_ = 0;  // since the last saving
  Instant next_lowering_;
  bool is_saving_ = false;
  bool has_failed_ = false;
  std::optional<ThreadPool> disk_;
  Ticker saving_;
};

}  // namespace seawall::admission
