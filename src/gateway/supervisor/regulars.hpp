// Keeps the histories of a gateway's busy clients on disk, so that a restart does not make newcomers of them.
#pragma once

#include "admission/fairness/sources.hpp"
#include "base/loop.hpp"
#include "base/state_file.hpp"
#include "config/mesh_config.hpp"

namespace seawall::gateway {

class Regulars {
 public:
  /// The file is only a head start, so one that is missing or unreadable is no error.
  Regulars(Loop& loop, Path file, admission::Sources& sources);

  /// Those whose connections pass a closed door. Nothing if it has given them in the last 10 s, or
  /// longer if they are many.
  std::optional<std::vector<Prefix>> for_sites(const config::MeshConfig& config, Instant now);

 private:
  void load();
  void save(Instant now);

  StateFile file_;
  admission::Sources& sources_;
  Instant next_for_sites_;
  std::string saved_;
  Ticker saving_;
};

}  // namespace seawall::gateway
