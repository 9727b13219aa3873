// Writes the pcapng format, in which a packet can carry a comment. Wireshark and tcpdump read it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seawall::filter {

class Pcapng {
 public:
  /// Begins a file of Ethernet frames.
  Pcapng();

  void add(std::uint64_t unix_us, std::string_view captured, std::uint32_t frame_bytes,
           std::string_view comment);

  [[nodiscard]] const std::string& bytes() const { return file_; }

 private:
  void add_block(std::uint32_t type, const std::string& body);

  std::string file_;
};

}  // namespace seawall::filter
