// The big-endian numbers and length-prefixed strings that TLS messages are made of.
#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "base/error.hpp"

namespace seawall::lab::traffic::tls {

/// These take from the front of `rest`, and throw Error if it is too short.
inline std::string_view take_bytes(std::string_view& rest, size_t count) {
  if (rest.size() < count) throw Error("a TLS message is cut short");
  return std::exchange(rest, rest.substr(count)).substr(0, count);
}

inline size_t take_number(std::string_view& rest, size_t width) {
  size_t number = 0;
  for (const char byte : take_bytes(rest, width)) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

inline std::string_view take_prefixed(std::string_view& rest, size_t width) {
  return take_bytes(rest, take_number(rest, width));
}

inline std::string number(size_t value, size_t width) {
  std::string bytes;
  while (width-- > 0) bytes += static_cast<char>(value >> (8 * width));
  return bytes;
}

inline std::string prefixed(std::string_view bytes, size_t width) {
  return number(bytes.size(), width).append(bytes);
}

}  // namespace seawall::lab::traffic::tls
