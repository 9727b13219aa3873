// A Bloom filter that reads one cache line for a key. About 1 in 6,000 of the keys that it lacks pass it.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "ledger/storage/paged_vector.hpp"

namespace seawall::ledger::storage {

class Filter {
 public:
  static constexpr size_t kBitsPerKey = 22;

  /// A bit in each word of a line. It is the same for every filter.
  struct Probe {
    explicit Probe(std::uint64_t hash) : hash(hash) {
      const std::uint64_t mixed = hash * 0x94d049bb133111eb;
      for (size_t word = 0; word < bits.size(); ++word) bits[word] = 1ULL << (mixed >> (16 + 6 * word) & 63);
    }

    std::uint64_t hash;
    std::array<std::uint64_t, 8> bits{};
  };

  static size_t bytes_for(std::uint64_t keys) { return (keys * kBitsPerKey / 512 + 1) * sizeof(Line); }

  explicit Filter(std::uint64_t keys) : lines_(bytes_for(keys) / sizeof(Line)) {}

  void add(const Probe& probe) {
    Line& line = lines_[line_for(probe.hash)];
    for (size_t word = 0; word < line.size(); ++word) line[word] |= probe.bits[word];
  }

  [[nodiscard]] bool may_have(const Probe& probe) const {
    const Line& line = lines_[line_for(probe.hash)];
    std::uint64_t lacking = 0;
    for (size_t word = 0; word < line.size(); ++word) lacking |= probe.bits[word] & ~line[word];
    return lacking == 0;
  }

  void prefetch(std::uint64_t hash) const { __builtin_prefetch(&lines_[line_for(hash)]); }
  [[nodiscard]] std::span<const std::byte> bytes() const { return std::as_bytes(std::span(lines_)); }
  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(lines_)); }

 private:
  using Line = std::array<std::uint64_t, 8>;

  /// Lines are in the order of hashes, so a filter is filled from front to back.
  [[nodiscard]] size_t line_for(std::uint64_t hash) const { return __uint128_t{hash} * lines_.size() >> 64; }

  PagedVector<Line> lines_;
};

}  // namespace seawall::ledger::storage
