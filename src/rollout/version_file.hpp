// The newest rule version that a site or gateway has had. It shows a loss of the store even if every node has
// restarted.
#pragma once

#include "base/state_file.hpp"
#include "node/node.hpp"
#include "rollout/protocol.hpp"

namespace seawall::rollout {

class VersionFile {
 public:
  explicit VersionFile(node::Node& node);

  /// Does nothing unless that version is newer, or is the same and has become proven (see Ask::is_unproven).
  void save(Stamp stamp, bool is_proven, std::function<void()> on_saved = [] {});

  /// At first an earlier run's, or zero if the file is missing, damaged or another mesh's.
  [[nodiscard]] Stamp newest() const { return newest_; }
  [[nodiscard]] bool is_proven() const { return is_proven_; }
  [[nodiscard]] const StateFile& file() const { return file_; }

 private:
  [[nodiscard]] std::string to_line(Stamp stamp, bool is_proven) const;

  StateFile file_;
  std::uint64_t authority_;
  Stamp newest_;
  bool is_proven_ = false;
  bool is_from_0_2_0_ = false;  // The file, which then has only the version.
};

}  // namespace seawall::rollout
