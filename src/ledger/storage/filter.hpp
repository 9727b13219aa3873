// A Bloom filter that reads one cache line for a key. About 1 in 6,000 of the keys that it lacks pass it.
#pragma once

#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>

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

  /// It has pages of its own: huge ones spare a look-up its TLB misses, and all go back when it does.
  explicit Filter(std::uint64_t keys) : size_(bytes_for(keys) / sizeof(Line)) {
    void* pages =
        ::mmap(nullptr, bytes_for(keys), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    ::madvise(pages, bytes_for(keys), MADV_HUGEPAGE);
    lines_ = static_cast<Line*>(pages);
  }
  Filter(const Filter&) = delete;
  Filter& operator=(const Filter&) = delete;
  ~Filter() { ::munmap(lines_, size_ * sizeof(Line)); }

  void add(const Probe& probe) {
    Line& line = line_for(probe.hash);
    for (size_t word = 0; word < line.size(); ++word) line[word] |= probe.bits[word];
  }

  [[nodiscard]] bool may_have(const Probe& probe) const {
    const Line& line = line_for(probe.hash);
    std::uint64_t lacking = 0;
    for (size_t word = 0; word < line.size(); ++word) lacking |= probe.bits[word] & ~line[word];
    return lacking == 0;
  }

  void prefetch(std::uint64_t hash) const { __builtin_prefetch(&line_for(hash)); }
  [[nodiscard]] std::span<std::byte> bytes() const {
    return std::as_writable_bytes(std::span(lines_, size_));
  }

 private:
  using Line = std::array<std::uint64_t, 8>;

  /// Lines are in the order of hashes, so a filter is filled from front to back.
  [[nodiscard]] Line& line_for(std::uint64_t hash) const { return lines_[__uint128_t{hash} * size_ >> 64]; }

  size_t size_;
  Line* lines_ = nullptr;
};

}  // namespace seawall::ledger::storage
