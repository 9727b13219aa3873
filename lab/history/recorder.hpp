// Writes one process's part of the history. A file that was never sealed is a gap, so the run is invalid.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/history/file.hpp"

namespace seawall::lab::history {

/// `resumable` writes each record before add() returns, and goes on with a file that a killed process left.
enum class Writing : std::uint8_t { batched, resumable };

class Recorder {
 public:
  /// Writes `directory`/history/`name`.records.
  Recorder(const Path& directory, std::string_view name, Writing writing = Writing::batched);
  ~Recorder();

  /// Any thread may call it. A batched one never waits for the disk.
  void add(const Record& record) { add({&record, 1}); }
  /// A resumable file gets them in one write.
  void add(std::span<const Record> records);
  /// Writes what is queued and marks the file as whole. Later records are ignored.
  void seal();

 private:
  void write_until_sealed();

  Writing writing_;
  FileWriter file_;
  std::mutex mutex_;
  std::condition_variable sealing_;
  Batch queued_;
  bool sealed_ = false;
  std::thread writer_;
};

}  // namespace seawall::lab::history
