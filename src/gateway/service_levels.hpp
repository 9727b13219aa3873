// A number for each service, in a plain array, so that it crosses from a shard as bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace seawall::gateway {

class ServiceLevels {
 public:
  std::uint64_t& operator[](std::uint64_t name_hash) {
    Place& place = *std::find_if(places_.begin(), places_.end() - 1, [&](const Place& some) {
      return some.name_hash == name_hash || some.name_hash == 0;
    });
    place.name_hash = name_hash;
    return place.level;
  }

  ServiceLevels& operator+=(const ServiceLevels& more) {
    for (const Place& place : more.places_) {
      if (place.name_hash == 0) break;
      (*this)[place.name_hash] += place.level;
    }
    return *this;
  }

  [[nodiscard]] std::uint64_t total() const {
    std::uint64_t sum = 0;
    for (const Place& place : places_) sum += place.level;
    return sum;
  }

 private:
  struct Place {
    std::uint64_t name_hash = 0;  ///< 0 while it is free.
    std::uint64_t level = 0;
  };

  std::array<Place, 64> places_{};  ///< As many as a mesh may have.
};

}  // namespace seawall::gateway
