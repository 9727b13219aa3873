#include "lab/history/history.hpp"

#include <algorithm>

#include "lab/history/machine.hpp"

namespace seawall::lab::history {

History History::load(std::span<const Path> directories) {
  History history;
  for (const Path& directory : directories)
    MachineHistory(directory).read([&](Record& record) { history.add(std::move(record)); });
  check_one_run(history.all<Setup>());
  history.sort();
  return history;
}

void History::add(Record record) {
  if (const auto* coverage = std::get_if<Coverage>(&record)) {
    gaps.insert(gaps.end(), coverage->gaps.begin(), coverage->gaps.end());
    // Two machines can each be off in opposite directions.
    clock_error = std::max(clock_error, 2 * coverage->clock_error);
  }
  std::visit([this]<class Kind>(Kind& value) { std::get<List<Kind>>(records_).push_back(std::move(value)); },
             record);
}

void History::sort() {
  boost::mp11::tuple_for_each(records_, []<class Kind>(List<Kind>& list) {
    if constexpr (requires { &Kind::at; }) std::ranges::stable_sort(list, {}, &Kind::at);
  });
}

}  // namespace seawall::lab::history
