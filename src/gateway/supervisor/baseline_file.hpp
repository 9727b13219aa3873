// Keeps the baseline of request traits on disk. If all gateways restarted in a flood, none could learn it
// again before that ended.
#pragma once

#include "admission/fairness/histories.hpp"
#include "base/state_file.hpp"

namespace seawall::gateway {

class BaselineFile {
 public:
  /// A file that is missing, unreadable or old is ignored.
  BaselineFile(Loop& loop, Path file, admission::Histories& histories);

 private:
  void load();
  void save(Instant now);

  StateFile file_;
  admission::Histories& histories_;
  Ticker saving_;
};

}  // namespace seawall::gateway
