#pragma once

#include <cstdint>

namespace seawall::test {

/// Goes to a test's shard with a client's socket. The reply is 'y' or 'n', and the number in decimal.
struct Handover {
  std::uint64_t number = 0;
  std::uint32_t client = 0;
  std::uint32_t service = 0;
};

}  // namespace seawall::test
