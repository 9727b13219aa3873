// Fields in network byte order, for the protocols that the lab's routers speak.
#pragma once

#include <stdexcept>
#include <utility>

#include "base/bytes.hpp"

namespace seawall::lab::world {

template <class Number>
void append_number(Bytes& out, std::type_identity_t<Number> value) {
  for (int shift = 8 * (sizeof value - 1); shift >= 0; shift -= 8) out.push_back(value >> shift);
}

/// Takes fields off the front of a message. Throws std::out_of_range if it is cut short.
class FieldReader {
 public:
  explicit FieldReader(ByteView bytes) : rest_(bytes) {}

  [[nodiscard]] ByteView rest() const { return rest_; }

  ByteView take(size_t count) {
    if (count > rest_.size()) throw std::out_of_range("the message is cut short");
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

  template <class Number>
  Number number() {
    Number value = 0;
    for (const std::uint8_t byte : take(sizeof value)) value = value << 8 | byte;
    return value;
  }

 private:
  ByteView rest_;
};

}  // namespace seawall::lab::world
