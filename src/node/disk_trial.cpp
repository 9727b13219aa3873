#include "node/disk_trial.hpp"

namespace seawall::node {

constexpr Duration kRest = 250ms;

bool DiskTrial::passes(Instant now) {
  if (now >= next_) begin();
  return now < good_until_;
}

void DiskTrial::begin() {
  next_ = Instant::max();
  thread_.run(
      [directories = node_.directories()] {
        for (const Path& folder : {directories.state, directories.runtime}) {
          write_file(folder / "restart-trial", "\n");
          std::filesystem::remove(folder / "restart-trial");
        }
        return true;
      },
      [this, began = Clock::now()](const Outcome<bool>&) {
        const Instant now = Clock::now();
        next_ = now + kRest;
        good_until_ = now - began <= longest_write_ ? next_ + longest_write_ : now;
      });
}

}  // namespace seawall::node
