#include "cli/check_ledger.hpp"

#include <unistd.h>

#include "ledger/sizing.hpp"
#include "ledger/storage/log_store.hpp"

namespace seawall::cli {
namespace {

namespace fs = std::filesystem;
using Level = filter::Finding::Level;

std::string in_gb(double bytes) {
  return fmt::format("{:.1f} GB", bytes / 1e9);
}

}  // namespace

LedgerRoom measure_ledger_room(const Path& state_directory) {
  std::error_code unreadable;
  Path existing = fs::absolute(state_directory);
  while (!fs::exists(existing, unreadable)) existing = existing.parent_path();
  const fs::space_info space = fs::space(existing);
  double disk_bytes = space.available - 2.0 * ledger::storage::LogStore::reserve_bytes(space.capacity);
  for (const auto& file : fs::recursive_directory_iterator(state_directory / "ledger", unreadable)) {
    const std::uint64_t size = file.file_size(unreadable);
    if (!unreadable) disk_bytes += size;
  }
  return {std::max(disk_bytes, 0.0), 1.0 * ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)};
}

// These are warnings, since traffic may never stay at the caps for a whole retention.
std::vector<filter::Finding> check_ledger(const config::MeshConfig& mesh, config::NodeId node,
                                          LedgerRoom room) {
  const ledger::Sizing need = ledger::sizing_of(mesh, node);
  if (need.keys_per_s == 0) return {};
  filter::Finding disk{
      Level::ok, "ledger",
      fmt::format("at the caps, {:.0f} keys/s need {} of disk and their answers about {}; it has {}",
                  need.keys_per_s, in_gb(need.key_bytes), in_gb(need.answer_bytes), in_gb(room.disk_bytes))};
  if (room.disk_bytes < need.key_bytes) {
    disk.level = Level::warning;
    disk.text += ", so it would refuse new keys";
    disk.remedy = "give the state directory a larger disk, add gateways, or lower ledger.retention_s";
  } else if (room.disk_bytes < need.key_bytes + need.answer_bytes) {
    disk.level = Level::warning;
    disk.text +=
        fmt::format(", so answers would last about {:.0f} s",
                    (room.disk_bytes - need.key_bytes) / need.keys_per_s / ledger::Sizing::kAnswerBytes);
    disk.remedy = "give the state directory a larger disk, add gateways, or lower ledger.answer_retention_s";
  }
  filter::Finding memory{Level::ok, "ledger",
                         fmt::format("at the caps it needs {} of this machine's {} of memory",
                                     in_gb(need.memory_bytes), in_gb(room.memory_bytes))};
  if (need.memory_bytes > room.memory_bytes / 2) {
    memory.level = Level::warning;
    memory.remedy = "it should need half at most; add memory or gateways, or lower ledger.retention_s";
  }
  return {disk, memory};
}

}  // namespace seawall::cli
