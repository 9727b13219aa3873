// The number of a gateway's requests that are not known to have been read, kept where its next run finds it:
// exactly in memory, and as its recent peak on disk, for a run after a reboot. An orderly end leaves it exact
// there too.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/files.hpp"
#include "base/thread_pool.hpp"
#include "base/unique_fd.hpp"
#include "ipc/shard_id.hpp"

namespace seawall::admission {

class UnreadFile {
 public:
  /// The file in memory. That of 0.3.0 ends after `count`, and version 1 after `boot`.
  struct Memory {
    struct alignas(64) Shard {
      std::atomic<std::uint32_t> count;
    };

    std::uint32_t count;  ///< The supervisor's.
    std::uint32_t version;
    std::uint32_t boot;
    std::array<Shard, ipc::kMostShards> shards;
  };

  UnreadFile(Loop& loop, const Path& in_memory, Path on_disk);
  UnreadFile(const UnreadFile&) = delete;
  UnreadFile& operator=(const UnreadFile&) = delete;
  ~UnreadFile();

  /// Of all processes. It starts as the previous run's, or as 0 if there are no files.
  [[nodiscard]] std::uint32_t get() const;
  /// The supervisor's own. It costs no system call, and outlives a crash of this process.
  void set(std::uint32_t count) { memory_->count = count; }
  /// For shards to map.
  [[nodiscard]] int fd() const { return file_.get(); }
  void clear_shard(size_t index) { memory_->shards.at(index).count = 0; }
  /// A random number that lasts as long as the copy in memory.
  [[nodiscard]] std::uint32_t boot() const { return memory_->boot; }

 private:
  /// No request waits for this.
  void save(Instant now);

  UniqueFd file_;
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
