// Counts the window of an answer's decoder among the bytes that a gateway holds. In br and zstd it takes
// megabytes, for as long as the answer lasts.
#pragma once

#include "proxy/hiding/body_masker.hpp"
#include "proxy/worker/context.hpp"

/// Of tcmalloc, which only shards load.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] void MallocExtension_ReleaseFreeMemory();

namespace seawall::proxy {

/// It must outlive the decoders that it follows.
class DecoderMemory {
 public:
  DecoderMemory(Context& context, const IpAddress& client)
      : context_(context), source_(source_of(client)), held_(context, client) {}
  DecoderMemory(const DecoderMemory&) = delete;
  DecoderMemory& operator=(const DecoderMemory&) = delete;
  ~DecoderMemory() {
    give_back_pages(bytes_, 0);
    leave_last_room();
  }

  /// Whether applications should be asked for codings with small windows only, for this client.
  static bool is_short(Context& context, const IpAddress& client) {
    return !HeldBytes(context, client).would_fit(kSmallBytes, HeldBytes::Need::can_do_without);
  }

  /// Whether a stream with this head has room to grow. It is better refused now than cut later.
  bool admits(const Head& head) {
    const bool is_large =
        head.has_item("Content-Encoding", "br") || head.has_item("Content-Encoding", "zstd");
    return !is_large || is_free(room_to_leave() + kLargeWindow + std::min(held_by_source(), kLargeWindow));
  }

  /// Call after each step, with all that the decoders take and the archives' part of it. False if a large
  /// window has grown into the room that requests need. No application can be asked for a smaller window in
  /// an archive, so that waits for room. The last room goes to one at a time, or half-grown ones would wait
  /// for each other.
  Task<bool> follow(Fiber& fiber, size_t bytes, size_t archive_bytes) {
    const size_t before = std::exchange(bytes_, bytes);
    give_back_pages(before, bytes);
    held_.grow_to(bytes, HeldBytes::Need::can_do_without);
    if (archive_bytes <= kSmallBytes) leave_last_room();
    if (bytes <= std::max(before, kSmallBytes)) co_return true;
    const Instant deadline = Clock::now() + context_.application_timeout;
    while (archive_bytes > kSmallBytes && !has_last_room_ && !is_free(kRoomForRequests + kLastRoom)) {
      if (Clock::now() >= deadline) co_return false;
      has_last_room_ = context_.usage.try_take(Usage::kLastRoom, 1);
      if (!has_last_room_) co_await fiber.wait(Clock::now());  // until the next sweep
    }
    co_return is_free(archive_bytes > kSmallBytes ? kRoomForRequests : room_to_leave());
  }
  Task<bool> follow(Fiber& fiber, const BodyMasker& masker) {
    return follow(fiber, masker.decoder_bytes(), masker.unpacking_bytes());
  }

 private:
  static constexpr size_t kSmallBytes = size_t{512} << 10;
  static constexpr size_t kRoomForRequests = size_t{32} << 20;
  /// The most that br allows.
  static constexpr size_t kLargeWindow = size_t{16} << 20;
  static constexpr size_t kRoomForOthers = size_t{20} << 20;
  /// The strongest preset of xz has a dictionary of 64 MiB.
  static constexpr size_t kLastRoom = size_t{72} << 20;

  /// A window counts only the pages that it has touched. If the allocator kept those of finished windows, the
  /// open ones would fill their own besides, past any limit.
  void give_back_pages(size_t before, size_t now) {
    size_t& freed = context_.bodies.freed_by_decoders;
    if (before > now + kSmallBytes) freed += before - now;
    if (freed < kRoomForRequests) return;
    freed = 0;
    if (MallocExtension_ReleaseFreeMemory != nullptr) MallocExtension_ReleaseFreeMemory();
  }
  [[nodiscard]] size_t held_by_source() const { return context_.usage.total(source_); }
  /// Streams that begin together are all admitted before any has grown. So a source that holds much must stop
  /// early enough for another's stream to begin.
  [[nodiscard]] size_t room_to_leave() const {
    return kRoomForRequests + std::min(held_by_source() / 10, kRoomForOthers);
  }
  bool is_free(size_t bytes) { return HeldBytes(context_).would_fit(bytes); }
  void leave_last_room() {
    if (std::exchange(has_last_room_, false)) context_.usage.add(Usage::kLastRoom, -1);
  }

  Context& context_;
  IpAddress source_;
  HeldBytes held_;
  size_t bytes_ = 0;
  bool has_last_room_ = false;
};

}  // namespace seawall::proxy
