// A running digest of the store's checksums. It shows a key that has vanished, come back or gone back to an
// old value together with its checksum, as happens when a page of the database is lost.
//
// Writes that are in flight together take effect in any order, or not at all. So the digest is the sum of
// several parts, each under its own key. A write takes a free part, adds to it what it changes, and stores it
// in the same transaction. Writes that touch the same key take turns.
//
// A part also says how many writes every part had had, which shows a write that has vanished whole.
#pragma once

#include <array>
#include <condition_variable>
#include <map>
#include <mutex>

#include "store/store.hpp"

namespace seawall::store {

constexpr const char* kDigestFolder = "/digest/";

/// For one term. Any thread may use it.
class Digest {
 public:
  /// The parts for a store that has these checksums, and no digest yet.
  static std::vector<Entry> first_parts(const std::vector<Entry>& checksums);
  static bool agrees(const std::vector<Entry>& checksums, const std::vector<Entry>& parts);

  /// They must agree.
  Digest(const std::vector<Entry>& checksums, const std::vector<Entry>& parts);

  /// Waits for its turn, and calls `commit` with the part to store along with this change to the checksums.
  /// If that throws, the outcome is unknown, so every later call throws Error.
  void apply(const Write& change, const std::function<void(Entry part)>& commit);

 private:
  static constexpr size_t kParts = 8;
  /// Each from its first key up to its second, and sorted.
  using Ranges = std::vector<std::pair<std::string, std::string>>;

  /// Stored as decimal numbers with spaces between.
  struct Part {
    std::uint64_t sum = 0;
    std::array<std::uint64_t, kParts> writes{};
  };

  static Entry encode(size_t index, const Part& part);
  static std::optional<Part> decode(const Entry& entry);
  static Ranges ranges_of(const Write& write);
  static bool overlap(const Ranges& first, const Ranges& second);

  std::mutex mutex_;
  std::condition_variable turn_;
  std::map<std::string, std::uint64_t> hashes_;  ///< As they will be once the writes in flight commit.
  std::array<std::uint64_t, kParts> sums_{};
  std::array<std::uint64_t, kParts> committed_{};
  std::array<std::optional<Ranges>, kParts> in_flight_;
  bool has_failed_ = false;
};

}  // namespace seawall::store
