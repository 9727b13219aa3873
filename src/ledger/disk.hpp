// What a voter needs of its storage. RocksDisk is the real one; the simulation has one that loses writes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "ledger/key.hpp"

namespace seawall::ledger {

/// Any method of a Disk may throw it. A commit that does so may or may not have happened.
class DiskError : public Error {
 public:
  using Error::Error;
};

struct Commit {
  using Records = std::vector<std::pair<Key, std::string>>;

  std::string head;
  std::vector<std::pair<std::uint64_t, std::string>> entries;
  Records records;
  /// Entries below this number, and records whose attempts all lie in those, are no longer needed.
  std::uint64_t first_entry = 0;
  /// What was written before this commit will expire earlier, so the two are best kept in different files.
  bool begins_age_step = false;
};

class Disk {
 public:
  virtual ~Disk() = default;

  /// Call it first, and again after an error. Returns the head of the last commit, if there was one.
  virtual std::optional<std::string> open() = 0;
  virtual std::optional<std::string> read_record(const Key& key) = 0;
  virtual std::optional<std::string> read_entry(std::uint64_t number) = 0;
  /// Atomic, and durable when it returns.
  virtual void commit(const Commit& commit) = 0;
  /// False while so little space is left that only claims already made should be finished.
  virtual bool has_room() = 0;
};

}  // namespace seawall::ledger
