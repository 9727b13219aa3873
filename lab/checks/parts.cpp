#include "lab/checks/parts.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "lab/checks/dealer.hpp"
#include "lab/checks/judge.hpp"

namespace seawall::lab::checks {
namespace {

constexpr size_t kBatchBytes = 256 << 10;

std::vector<Summary> summarise_histories(std::span<const Path> directories, const Path& scratch) {
  const std::vector<history::MachineHistory> machines(directories.begin(), directories.end());
  std::vector<history::Setup> setups;
  setups.reserve(machines.size());
  for (const history::MachineHistory& machine : machines) setups.push_back(machine.setup());
  history::check_one_run(setups);

  std::filesystem::create_directories(scratch);
  const TempDirectory folder(scratch);
  for (const history::MachineHistory& machine : machines) deal(machine, folder.path());
  std::vector<Summary> parts;
  parts.reserve(setups.front().witnesses);
  for (int part = 0; part < setups.front().witnesses; ++part) parts.push_back(summarise(folder.path(), part));
  return parts;
}

}  // namespace

void deal(const history::MachineHistory& machine, const Path& folder) {
  const history::Setup& setup = machine.setup();
  std::vector<history::FileWriter> files;
  files.reserve(setup.witnesses);
  for (int part = 0; part < setup.witnesses; ++part)
    files.emplace_back(history::part_file(folder, part, setup.machine));
  std::vector<history::Batch> batches(files.size());
  Dealer dealer(setup, [&](int part, const history::Record& record) {
    history::Batch& batch = batches[part];
    batch.add(record);
    if (batch.bytes.size() < kBatchBytes) return;
    files[part].write(batch);
    batch.clear();
  });
  machine.read([&](const history::Record& record) { dealer.add(record); });
  dealer.finish();
  for (size_t part = 0; part < files.size(); ++part) {
    files[part].write(batches[part]);
    files[part].seal();
  }
}

Summary summarise(const Path& folder, int part) {
  history::History records;
  for (const Path& file : history::record_files(history::part_folder(folder, part))) {
    const auto gap =
        history::read_records(file, [&](history::Record& record) { records.add(std::move(record)); });
    if (gap) records.gaps.push_back(*gap);
  }
  if (records.all<history::Setup>().empty())
    throw Error("no records could be dealt into {}: is its disk full?", folder.string());
  records.sort();
  return summarise(records, part);
}

report::Report judge_directories(std::span<const Path> directories, const Path& scratch) {
  std::vector<Summary> parts;
  for (const Path& directory : directories) {
    if (!std::filesystem::is_directory(directory))
      throw InputError("{} is not a directory: name the --out directory of a run", directory.string());
    if (std::filesystem::exists(directory / kSummaryFile))
      parts.push_back(read_summary(directory / kSummaryFile));
  }
  if (parts.empty() ||
      std::ranges::count_if(directories, history::MachineHistory::is_in) >= parts.front().setup.machines)
    parts = summarise_histories(directories, scratch);
  return merge(std::move(parts));
}

}  // namespace seawall::lab::checks
