#pragma once

#include <compare>
#include <utility>

namespace seawall {

/// A number that mixes only with its own kind: `using Version = Tagged<struct VersionTag, uint64_t>;`
template <class Tag, class Number>
struct Tagged {
  Number value{};

  constexpr auto operator<=>(const Tagged&) const = default;
  [[nodiscard]] constexpr Tagged next() const { return {static_cast<Number>(value + 1)}; }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Tagged tagged) {
    return Hash::combine(std::move(hash), tagged.value);
  }
};

}  // namespace seawall
