#include "ledger/keys/earlier_runs.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <vector>

namespace seawall::ledger {

std::set<std::uint64_t> follow_earlier_runs(const Path& folder, std::string_view address, std::uint64_t run) {
  constexpr size_t kMaxRuns = 64;
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return {};
  const std::string place = fmt::format("{}/{}", address, status.st_ino);
  const Path file = folder / "ledger-runs";

  std::vector<std::uint64_t> earlier;
  std::ifstream in(file);
  std::string noted_at;
  in >> noted_at;
  for (std::uint64_t one = 0; noted_at == place && earlier.size() < kMaxRuns && in >> one;)
    earlier.push_back(one);
  std::ofstream(file) << fmt::format("{} {} {}\n", place, run, fmt::join(earlier, " "));
  return {earlier.begin(), earlier.end()};
}

}  // namespace seawall::ledger
