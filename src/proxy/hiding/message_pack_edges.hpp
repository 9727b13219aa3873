// Finds where the strings of MessagePack begin and end, by walking it from its start. A length, or the number
// behind a string, may be the byte of a digit.
#pragma once

#include "proxy/hiding/format.hpp"

namespace seawall::proxy {

class MessagePackEdges {
 public:
  /// Appends the edges up to the end of these bytes, which follow those of the last call.
  void read(std::string_view bytes, std::vector<Edge>& edges);
  /// False if it begins as a text does, such as an error page, and behind a byte that begins no item.
  [[nodiscard]] bool is_plausible() const { return is_plausible_; }

 private:
  void begin_item(std::uint8_t byte, std::vector<Edge>& edges);
  void begin_string(std::vector<Edge>& edges);

  std::uint64_t at_ = 0;
  std::uint64_t skip_to_ = 0;
  std::uint64_t length_ = 0;
  int length_bytes_ = 0;  // that are still to come
  bool has_type_ = false;
  bool is_in_string_ = false;
  bool is_plausible_ = true;
};

}  // namespace seawall::proxy
