// What a request has in common with others, beyond its source's address.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/tagged.hpp"

namespace seawall::admission {

/// The numbers are part of the mesh's wire format.
enum class Trait : std::uint8_t {
  route,         ///< The service, the method and the path without its identifiers.
  shape,         ///< The rough lengths of the query and the body.
  credential,    ///< Known only by a keyed digest.
  fingerprint,   ///< The JA4 of the TLS hello.
  header_order,  ///< The fields' names, as they were spelled.
  agent,
  software,  ///< The last three together.
  network,   ///< An IPv4 /16 or an IPv6 /32.
  newcomer,  ///< Its software and route, if its source has no history. Admission sets this and the next two.
  connection,  ///< Whether it is the first on its connection.
  standing,    ///< Its source's Standing.
};

constexpr auto kTraitNames =
    std::to_array<std::string_view>({"route", "shape", "credential", "fingerprint", "header_order", "agent",
                                     "software", "network", "newcomer", "connection", "standing"});
constexpr size_t kTraits = kTraitNames.size();

constexpr size_t index_of(Trait trait) {
  return static_cast<size_t>(trait);
}

/// One value of one trait, such as one agent. It is the same at every gateway.
using TraitValue = Tagged<struct TraitValueTag, std::uint64_t>;

/// The trait is in the top four bits. The next is clear only in the Baseline's own sums.
constexpr int kTraitShift = 60;
constexpr std::uint64_t kSingleValue = std::uint64_t{1} << (kTraitShift - 1);

constexpr TraitValue value_of(Trait trait, std::uint64_t digest) {
  return {index_of(trait) << kTraitShift | kSingleValue | digest % kSingleValue};
}

constexpr Trait trait_of(TraitValue value) {
  return static_cast<Trait>(value.value >> kTraitShift);
}

/// A value for each trait. Lacking a trait is a value like any other.
class Traits {
 public:
  constexpr Traits() {
    for (size_t index = 0; index < kTraits; ++index) set(static_cast<Trait>(index), 0);
  }

  constexpr void set(Trait trait, std::uint64_t digest) {
    values_[index_of(trait)] = value_of(trait, digest);
  }
  constexpr TraitValue operator[](Trait trait) const { return values_[index_of(trait)]; }
  [[nodiscard]] auto begin() const { return values_.begin(); }
  [[nodiscard]] auto end() const { return values_.end(); }

 private:
  std::array<TraitValue, kTraits> values_;
};

/// Puts one request's traits into words. They are its client's bytes, so escape them wherever they are shown.
class TraitTexts {
 public:
  [[nodiscard]] virtual std::string text_of(Trait trait) const = 0;

 protected:
  ~TraitTexts() = default;
};

}  // namespace seawall::admission
