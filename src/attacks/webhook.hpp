// Posts the starts and ends of attacks, in order and one at a time, from a thread of its own.
#pragma once

#include "attacks/archive.hpp"
#include "base/thread_pool.hpp"
#include "config/mesh_config.hpp"

namespace seawall::attacks {

class Webhook {
 public:
  explicit Webhook(Loop& loop) : thread_(loop, 1) {}

  /// Call it every second, with the same archive throughout a term.
  void tick(Archive& archive, const config::MeshConfig& config, Instant now);
  /// Call it when the archive goes.
  void forget();

  [[nodiscard]] std::uint64_t failures() const { return failures_; }

 private:
  ThreadPool thread_;
  std::optional<Lifetime> sending_;
  int tries_ = 0;
  Instant next_try_;
  std::uint64_t failures_ = 0;
};

}  // namespace seawall::attacks
