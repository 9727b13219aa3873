#include "rollout/version_file.hpp"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/random.hpp"

namespace seawall::rollout {

VersionFile::VersionFile(node::Node& node)
    : file_(node.loop(), node.directories().state / "rules-version"), authority_(node.authority()) {
  if (!exists(file_.path())) return;
  Stamp stamp;
  const std::string line = read_file(file_.path());
  std::istringstream(line) >> stamp.version.value >> stamp.term.value;
  is_from_0_2_0_ = line == fmt::format("{}\n", stamp.version.value);
  is_proven_ = is_from_0_2_0_ || line == to_line(stamp, true);
  if (is_proven_ || line == to_line(stamp, false)) {
    newest_ = stamp;
  } else {
    spdlog::warn("ignoring {}, which is damaged or another mesh's", file_.path().string());
  }
}

void VersionFile::save(Stamp stamp, bool is_proven, std::function<void()> on_saved) {
  const bool is_outdated = is_from_0_2_0_ || (is_proven != is_proven_ && newest_.version != Version{});
  if (stamp.version < (is_outdated ? newest_.version : newest_.version.next())) return;
  is_from_0_2_0_ = false;
  newest_ = stamp;
  is_proven_ = is_proven;
  file_.save(to_line(stamp, is_proven), std::move(on_saved));
}

/// The version, its term, and a checksum that also shows whose mesh wrote them. A mark may follow that line.
std::string VersionFile::to_line(Stamp stamp, bool is_proven) const {
  const std::string numbers = fmt::format("{} {}", stamp.version.value, stamp.term.value);
  return fmt::format("{} {}\n{}", numbers, stable_hash(numbers) ^ authority_, is_proven ? "" : "unproven\n");
}

}  // namespace seawall::rollout
