// The main process's end of the worker processes that hold clients and bots.
#pragma once

#include "base/process.hpp"
#include "lab/traffic/board.hpp"
#include "lab/traffic/population.hpp"

namespace seawall::lab::traffic {

class Workers {
 public:
  /// Starts them, and they start connecting.
  Workers(const scenario::Scenario& scenario, double scale, const Population& population, const Stage& stage);

  [[nodiscard]] Board& board() const { return *board_; }
  /// Whether the clients have connected. Throws if a worker has died, or most clients cannot connect.
  bool are_connected();
  bool have_ended();

 private:
  TempDirectory directory_;
  Shared<Board> board_;
  Path log_;
  std::vector<Process> processes_;
  std::uint64_t openings_ = 0;
  std::uint64_t last_left_ = 0;
  Instant patience_until_;
};

}  // namespace seawall::lab::traffic
