// Writes one process's part of the history. A file that was never sealed is a gap, so the run is invalid.
#pragma once

#include <condition_variable>
#include <fstream>
#include <mutex>
#include <thread>

#include "lab/history/history.hpp"

namespace seawall::lab::history {

class Recorder {
 public:
  /// Writes `directory`/history/`name`.jsonl.
  Recorder(const Path& directory, std::string_view name);
  ~Recorder();

  /// Any thread may call it. It never waits for the disk.
  void add(Record record);
  /// Writes what is queued and marks the file as whole. Later records are ignored.
  void seal();

 private:
  void write_until_sealed();

  std::ofstream file_;
  std::mutex mutex_;
  std::condition_variable sealing_;
  std::vector<Record> queued_;
  bool sealed_ = false;
  std::thread writer_;
};

}  // namespace seawall::lab::history
