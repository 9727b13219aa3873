// What is known of how a body's strings are laid out.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace seawall::proxy {

enum class Format : std::uint8_t { text, unknown, protobuf, message_pack, cbor, avro };

/// Where a string of a binary format begins or ends.
struct Edge {
  std::uint64_t offset = 0;
  bool is_sure = false;
};

}  // namespace seawall::proxy
