// What is known of how a body's strings are laid out.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace seawall::proxy {

enum class Format : std::uint8_t { text, unknown, protobuf, message_pack, cbor, avro, thrift };

/// Whether its type says how its strings state their lengths, though it is not parsed.
constexpr bool declares_lengths(Format format) {
  return format > Format::protobuf;
}

/// Where a string of a binary format begins or ends.
struct Edge {
  std::uint64_t offset = 0;
  bool is_sure = false;
  size_t length = 0;  ///< Of the string that ends here, if it was found by its length.
};

}  // namespace seawall::proxy
