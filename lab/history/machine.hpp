// What one machine recorded in DIR/history, read on the first machine's clock.
#pragma once

#include "lab/history/file.hpp"

namespace seawall::lab::history {

class MachineHistory {
 public:
  /// Throws InputError if the directory holds no history.
  explicit MachineHistory(const Path& directory);
  static bool is_in(const Path& directory) { return !record_files(directory / "history").empty(); }

  [[nodiscard]] const Setup& setup() const { return *setup_; }
  /// Visits every record, a file at a time, and last a Coverage.
  void read(const Visit& visit) const;

 private:
  std::vector<Path> files_;
  std::optional<Setup> setup_;
  std::optional<ClockReading> clock_;  // one for the whole run
};

/// Throws InputError unless they are of different machines of one run.
void check_one_run(std::span<const Setup> setups);

}  // namespace seawall::lab::history
