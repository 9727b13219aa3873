// Packets that wait together, end to end in one buffer, each behind a label. The same bytes cross between
// machines.
#pragma once

#include <cstring>

#include "lab/world/wire/ports.hpp"
#include "packet/headers.hpp"

namespace seawall::lab::world {

class Batch {
  struct Label {
    packet::Be16 bytes;
    packet::Be16 tag;
    packet::Be32 port;  // its kind in the first byte
  };
  static constexpr int kIndexBits = 24;

 public:
  static constexpr size_t kLabelBytes = sizeof(Label);

  /// `tag` is the caller's, and comes back with the packet.
  void add(Port to, ByteView packet, std::uint16_t tag = 0) {
    Label label{};
    label.bytes = packet.size();
    label.tag = tag;
    label.port = static_cast<std::uint32_t>(to.kind) << kIndexBits | to.index;
    const auto* start = reinterpret_cast<const std::uint8_t*>(&label);
    bytes_.insert(bytes_.end(), start, start + sizeof label);
    bytes_.insert(bytes_.end(), packet.begin(), packet.end());
  }

  void clear() { bytes_.clear(); }
  [[nodiscard]] ByteView bytes() const { return bytes_; }

  /// Calls `visit(port, packet, tag)` for each whole packet in what bytes() gave, here or elsewhere.
  template <class Visit>
  static void unpack(ByteView bytes, const Visit& visit) {
    for (Label label{}; bytes.size() >= sizeof label; bytes = bytes.subspan(sizeof label + label.bytes)) {
      std::memcpy(&label, bytes.data(), sizeof label);
      if (sizeof label + label.bytes > bytes.size()) return;
      const Port port{static_cast<PortKind>(label.port >> kIndexBits), label.port & ((1U << kIndexBits) - 1)};
      visit(port, bytes.subspan(sizeof label, label.bytes), std::uint16_t{label.tag});
    }
  }

 private:
  Bytes bytes_;
};

}  // namespace seawall::lab::world
