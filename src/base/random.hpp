#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>
#include <span>
#include <string_view>

namespace seawall {

/// FNV-1a: a hash that is the same in every process and release. Not for hostile input.
constexpr std::uint64_t stable_hash(std::string_view text) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char c : text) hash = (hash ^ static_cast<std::uint8_t>(c)) * 0x100000001b3;
  return hash;
}

/// A seeded generator (SplitMix64) whose draws are the same with every standard library. Not for secrets.
class Random {
 public:
  using result_type = std::uint64_t;

  /// Streams of one seed are independent, so a new use of chance does not disturb the others.
  explicit Random(std::uint64_t seed, std::string_view stream = "") : state_(seed) {
    state_ = (*this)() ^ stable_hash(stream);
  }

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  /// In [0, bound).
  std::uint64_t below(std::uint64_t bound) { return (static_cast<__uint128_t>((*this)()) * bound) >> 64; }
  /// In [low, high).
  double uniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>((*this)() >> 11) * 0x1p-53;
  }
  bool chance(double probability) { return uniform() < probability; }
  double exponential(double mean) { return -mean * std::log(1 - uniform()); }
  double normal() {
    const double radius = std::sqrt(exponential(2));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

 private:
  std::uint64_t state_;
};

/// Fills `out` from the kernel's generator, for keys and for identifiers that must not repeat.
void fill_secret(std::span<std::uint8_t> out);
std::uint64_t secret_number();

}  // namespace seawall
