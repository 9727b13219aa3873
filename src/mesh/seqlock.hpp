#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>

namespace seawall::mesh {

/// A value in shared memory with one writer. Readers write nothing and never wait, so neither end can hold up
/// the other by dying or freezing.
template <class Value>
class Seqlock {
 public:
  void store(const Value& value) {
    Words words{};
    __builtin_memcpy(words.data(), &value, sizeof value);
    const std::uint64_t before = version_.load(std::memory_order_relaxed);
    version_.store(before + 1, std::memory_order_relaxed);
    for (size_t i = 0; i < words.size(); ++i) words_[i].store(words[i], std::memory_order_release);
    version_.store(before + 2, std::memory_order_release);
  }

  /// It differs after each store().
  [[nodiscard]] std::uint64_t version() const { return version_.load(std::memory_order_acquire); }

  /// Nothing if a store() is under way.
  [[nodiscard]] std::optional<Value> load() const {
    const std::uint64_t before = version();
    Words words;
    for (size_t i = 0; i < words.size(); ++i) words[i] = words_[i].load(std::memory_order_acquire);
    if (before % 2 != 0 || version() != before) return std::nullopt;
    return std::bit_cast<Value>(words);
  }

 private:
  using Words = std::array<std::uint64_t, sizeof(Value) / sizeof(std::uint64_t)>;
  static_assert(sizeof(Words) == sizeof(Value));

  std::atomic<std::uint64_t> version_;
  std::array<std::atomic<std::uint64_t>, std::tuple_size_v<Words>> words_;
};

}  // namespace seawall::mesh
