// Counts the window of an answer's decoder among the bytes that a worker holds. In br and zstd it takes
// megabytes, for as long as the answer lasts.
#pragma once

#include "proxy/hiding/body_masker.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class DecoderMemory {
 public:
  DecoderMemory(Context& context, const IpAddress& client) : context_(context), held_(context, client) {}

  /// Whether applications should be asked for codings with small windows only, for this client.
  static bool is_short(Context& context, const IpAddress& client) {
    return !HeldBytes(context, client).grow_to(kSmallBytes, HeldBytes::Need::can_do_without);
  }

  /// Whether a stream with this head has room to grow. It is better refused now than cut later.
  bool admits(const Head& head) {
    const bool is_large =
        head.has_item("Content-Encoding", "br") || head.has_item("Content-Encoding", "zstd");
    return !is_large || HeldBytes(context_).grow_to(2 * kRoomForRequests);
  }

  /// Call after each step. False if a large window has grown into the room that requests need.
  /// An archive's window is given up instead, since no application can be asked for a smaller one.
  bool follow(BodyMasker& masker) {
    const size_t before = bytes_;
    const auto fits = [&] {
      bytes_ = masker.decoder_bytes();
      held_.grow_to(bytes_, HeldBytes::Need::can_do_without);
      return bytes_ <= std::max(before, kSmallBytes) || HeldBytes(context_).grow_to(kRoomForRequests);
    };
    if (fits()) return true;
    if (masker.archives().decoder_bytes() <= kSmallBytes) return false;
    masker.archives().give_up();
    return fits();
  }

 private:
  static constexpr size_t kSmallBytes = size_t{512} << 10;
  static constexpr size_t kRoomForRequests = size_t{32} << 20;

  Context& context_;
  HeldBytes held_;
  size_t bytes_ = 0;
};

}  // namespace seawall::proxy
