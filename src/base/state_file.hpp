// A file that follows some state in memory. It is written off the loop, and again until it is on disk.
#pragma once

#include "base/files.hpp"
#include "base/thread_pool.hpp"

namespace seawall {

class StateFile {
 public:
  StateFile(Loop& loop, Path path, mode_t mode = 0644);

  /// Replaces any content that still waits. `on_saved` is called once this content is on disk.
  void save(std::string content, std::function<void()> on_saved = [] {});
  /// Waits for one last try at writing the newest content. Nothing may be saved afterwards.
  void finish();

  [[nodiscard]] const Path& path() const { return path_; }
  /// Whether the last write failed.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Whether it did, or the present one has taken seconds.
  [[nodiscard]] bool is_stuck() const;

 private:
  struct Write {
    std::string content;
    std::function<void()> on_saved;
  };

  void write_next();

  Path path_;
  mode_t mode_;
  std::optional<Write> waiting_;
  std::shared_ptr<Write> writing_;
  std::optional<Instant> writing_since_;
  bool has_failed_ = false;
  Timer retry_;
  std::optional<ThreadPool> disk_;
};

}  // namespace seawall
