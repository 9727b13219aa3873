#include "lab/history/machine.hpp"

#include <algorithm>
#include <set>

#include "lab/history/described.hpp"

namespace seawall::lab::history {
namespace {

/// Moves every time in a value. Zero means "never", and stays.
template <class T>
void shift(T& value, Duration offset) {
  if constexpr (std::is_same_v<T, Instant>) {
    if (value != Instant()) value += offset;
  } else if constexpr (Sequence<T>) {
    for (auto& item : value) shift(item, offset);
  } else if constexpr (DescribedStruct<T>) {
    for_each_field(value, [&](const char*, auto& field) { shift(field, offset); });
  }
}

/// Drift between the two widens the error.
ClockReading spanning(const ClockReading& a, const ClockReading& b) {
  const Duration lowest = std::min(a.offset - a.error, b.offset - b.error);
  const Duration highest = std::max(a.offset + a.error, b.offset + b.error);
  return {.offset = (lowest + highest) / 2, .error = (highest - lowest + 1ns) / 2};
}

}  // namespace

MachineHistory::MachineHistory(const Path& directory) : files_(record_files(directory / "history")) {
  if (files_.empty())
    throw InputError("{} holds no history: name the --out directory of a run", directory.string());
  const auto note = [this](Record& record) {
    if (const auto* reading = std::get_if<ClockReading>(&record)) {
      clock_ = spanning(clock_.value_or(*reading), *reading);
    } else {
      setup_ = std::get<Setup>(record);
    }
  };
  for (const Path& file : files_) read_records(file, note, kKindsOf<Setup, ClockReading>);
  if (!setup_)
    throw InputError("the history in {} does not say what was run: it has no setup record",
                     directory.string());
}

void MachineHistory::read(const Visit& visit) const {
  Coverage coverage{.clock_error = clock_ ? clock_->error : Duration()};
  if (!clock_ && setup_->machine != 0)
    coverage.gaps.push_back(
        fmt::format("machine {}'s clock was never compared with the first machine's", setup_->machine));
  const auto corrected = [&](Record& record) {
    if (clock_) std::visit([&](auto& value) { shift(value, clock_->offset); }, record);
    visit(record);
  };
  for (const Path& file : files_) {
    if (const auto gap = read_records(file, corrected)) coverage.gaps.push_back(*gap);
  }
  Record last = coverage;
  visit(last);
}

void check_one_run(std::span<const Setup> setups) {
  std::set<int> machines;
  for (Setup setup : setups) {
    const int machine = std::exchange(setup.machine, setups.front().machine);
    if (to_line(setup) != to_line(setups.front())) throw InputError("the directories hold different runs");
    if (!machines.insert(machine).second)
      throw InputError("two of the directories are machine {}'s", machine);
  }
}

}  // namespace seawall::lab::history
