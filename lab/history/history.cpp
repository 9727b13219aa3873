#include "lab/history/history.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <set>

#include "lab/history/described.hpp"

namespace seawall::lab::history {
namespace {

struct File {
  std::vector<Record> records;
  std::optional<std::string> gap;
};

File read_history_file(const Path& path) {
  std::ifstream input(path);
  File file;
  const auto gap = [&](std::string_view what) {
    file.gap = fmt::format("{} {}", path.string(), what);
    return std::move(file);
  };
  std::string line;
  if (!std::getline(input, line)) return gap("is empty");
  const Json header = Json::parse(line, nullptr, false);
  if (!header.is_object() || header.value("format", Json()) != kFormatVersion) {
    throw InputError("{} is not a history in format {}", path.string(), kFormatVersion);
  }
  for (size_t number = 2; std::getline(input, line); ++number) {
    absl::StripAsciiWhitespace(&line);
    if (line.empty()) continue;
    if (line.starts_with("{\"sealed\":")) {
      if (line == fmt::format("{{\"sealed\":{}}}", file.records.size())) return file;
      return gap(fmt::format("holds {} records but ends with {}", file.records.size(), line));
    }
    try {
      file.records.push_back(from_line(line));
    } catch (const InputError& error) {
      return gap(fmt::format("is damaged at line {}: {}", number, error.what()));
    }
  }
  return gap("was cut short: its process ended before the run did");
}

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

struct Correction {
  Duration offset{};
  Duration error{};
};

/// One offset for the whole run. Drift between readings widens the error.
std::optional<Correction> correction_of(const std::vector<File>& files) {
  std::optional<Duration> lowest;
  std::optional<Duration> highest;
  for (const File& file : files) {
    for (const Record& record : file.records) {
      const auto* reading = std::get_if<ClockReading>(&record);
      if (reading == nullptr) continue;
      lowest = std::min(lowest.value_or(Duration::max()), reading->offset - reading->error);
      highest = std::max(highest.value_or(Duration::min()), reading->offset + reading->error);
    }
  }
  if (!lowest) return std::nullopt;
  const Duration error = (*highest - *lowest) / 2;
  return Correction{*lowest + error, error};
}

std::vector<File> read_machine(const Path& directory) {
  std::set<Path> paths;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(directory / "history", unreadable)) {
    if (entry.path().extension() == ".jsonl") paths.insert(entry.path());
  }
  if (paths.empty())
    throw InputError("{} holds no history: name the --out directory of a run", directory.string());
  std::vector<std::future<File>> reading;
  reading.reserve(paths.size());
  for (const Path& path : paths) reading.push_back(std::async(std::launch::async, read_history_file, path));
  std::vector<File> files;
  files.reserve(paths.size());
  for (auto& file : reading) files.push_back(file.get());
  return files;
}

void check_one_run(History& history, size_t machines) {
  const std::vector<Setup>& setups = history.all<Setup>();
  if (setups.empty()) throw InputError("the history does not say what was run: it has no setup record");
  for (Setup setup : setups) {
    setup.machine = setups.front().machine;
    if (to_line(setup) != to_line(setups.front())) throw InputError("the directories hold different runs");
  }
  const auto expected = static_cast<size_t>(setups.front().machines);
  if (machines > expected)
    throw InputError("the run used {} machine(s), but {} directories were named", expected, machines);
  if (machines < expected)
    history.gaps.push_back(fmt::format("only {} of {} machines' histories are here", machines, expected));
}

}  // namespace

History History::load(std::span<const Path> directories) {
  History history;
  std::set<Path> seen;
  size_t uncorrected = 0;
  for (const Path& directory : directories) {
    std::vector<File> files = read_machine(directory);
    if (!seen.insert(std::filesystem::canonical(directory)).second)
      throw InputError("{} is named twice", directory.string());
    const std::optional<Correction> correction = correction_of(files);
    uncorrected += correction ? 0 : 1;
    // Two machines can each be off in opposite directions.
    if (correction) history.clock_error = std::max(history.clock_error, 2 * correction->error);
    for (File& file : files) {
      if (file.gap) history.gaps.push_back(*file.gap);
      for (Record& record : file.records) {
        if (correction) std::visit([&](auto& value) { shift(value, correction->offset); }, record);
        history.add(std::move(record));
      }
    }
  }
  check_one_run(history, directories.size());
  if (uncorrected > 1)
    history.gaps.emplace_back("a machine's clock was never compared with the first machine's");
  history.sort();
  return history;
}

void History::add(Record record) {
  std::visit([this]<class Kind>(Kind& value) { std::get<List<Kind>>(records_).push_back(std::move(value)); },
             record);
}

void History::sort() {
  boost::mp11::tuple_for_each(records_, []<class Kind>(List<Kind>& list) {
    if constexpr (requires { &Kind::at; }) std::ranges::stable_sort(list, {}, &Kind::at);
  });
}

}  // namespace seawall::lab::history
