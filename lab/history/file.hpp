// A file of records: a line that names the format, compressed batches, and a seal with the count of records.
#pragma once

#include <fstream>
#include <functional>
#include <optional>

#include "lab/history/history.hpp"

namespace seawall::lab::history {

constexpr std::string_view kFileExtension = ".records";

/// A set of kinds of record, with a bit for each of Record's alternatives.
using Kinds = std::uint32_t;
constexpr Kinds kAllKinds = ~Kinds();
template <class... Kind>
constexpr Kinds kKindsOf = ((Kinds{1} << boost::mp11::mp_find<Record, Kind>::value) | ...);

struct Batch {
  void add(const Record& record);
  /// Keeps the memory.
  void clear();

  std::string bytes;
  Kinds kinds = 0;
  std::uint32_t records = 0;
};

class FileWriter {
 public:
  /// With `resume`, it goes on after the last whole batch of a file that a killed process left.
  explicit FileWriter(const Path& path, bool resume = false);

  void write(const Batch& batch);
  /// Marks the file as whole. One that could not be written stays unsealed.
  void seal();

 private:
  std::ofstream file_;
  std::uint32_t records_ = 0;
};

using Visit = std::function<void(Record&)>;

/// Returns what is missing from the file, in words. Batches with none of the `wanted` kinds are not read.
/// Throws InputError if it has another format.
std::optional<std::string> read_records(const Path& path, const Visit& visit, Kinds wanted = kAllKinds);
/// In order of name.
std::vector<Path> record_files(const Path& folder);

}  // namespace seawall::lab::history
