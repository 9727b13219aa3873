// The numbers and vectors of TLS's handshake messages (RFC 8446, 3).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seawall::proxy {

/// It gives what there is, and then nothing. Asking for more sets `is_cut`, which its vectors share.
class WireReader {
 public:
  WireReader(std::string_view bytes, bool& is_cut) : rest_(bytes), is_cut_(is_cut) {}

  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool empty() const { return rest_.empty(); }

  std::string_view take(size_t count) {
    is_cut_ |= count > rest_.size();
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::uint32_t number(size_t bytes) {
    std::uint32_t value = 0;
    for (const char byte : take(bytes)) value = value << 8 | static_cast<std::uint8_t>(byte);
    return value;
  }

  WireReader vector(size_t length_bytes) { return {take(number(length_bytes)), is_cut_}; }

 private:
  std::string_view rest_;
  bool& is_cut_;
};

/// The codes that RFC 8701 has clients pick at random.
inline bool is_grease(std::uint16_t code) {
  return (code & 0x0f0f) == 0x0a0a && code >> 8 == (code & 0xff);
}

inline std::string wire_number(std::uint32_t value, size_t bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(value >> 8 * bytes);
  return text;
}

inline std::string wire_vector(std::string_view content, size_t length_bytes) {
  return wire_number(content.size(), length_bytes).append(content);
}

inline std::string wire_extension(std::uint16_t type, std::string_view body) {
  return wire_number(type, 2) + wire_vector(body, 2);
}

inline std::string wire_message(std::uint8_t type, std::string_view body) {
  return wire_number(type, 1) + wire_vector(body, 3);
}

}  // namespace seawall::proxy
