// Sends each gateway datagrams that carry no valid seal. A gateway that answers one can be found by scanning.
#pragma once

#include "base/random.hpp"
#include "base/unique_fd.hpp"
#include "lab/history/recorder.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

class Knocker {
 public:
  Knocker(const Stage& stage, history::Recorder& recorder);

  /// Records whether each gateway answered the last knock, and knocks again.
  void knock(Instant now);

 private:
  history::Recorder& recorder_;
  Random random_{0, "knocks"};
  std::vector<UniqueFd> sockets_;
  std::optional<Instant> last_knock_;
};

}  // namespace seawall::lab::traffic
