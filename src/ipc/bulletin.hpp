// The latest of a series of messages, in shared memory. Posting one wakes no shard: each reads it when it has
// work for which it matters.
#pragma once

#include <atomic>
#include <cstring>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

namespace seawall::ipc {

class Bulletin {
 public:
  /// `memory` starts as zeros. One process posts.
  explicit Bulletin(std::span<std::uint8_t> memory)
      : head_(*reinterpret_cast<Head*>(memory.data())), body_(memory.subspan(sizeof(Head))) {}

  void post(std::string_view message) {
    if (message.size() > body_.size()) throw std::length_error("a message is too long for its bulletin");
    head_.version.fetch_add(1);
    head_.bytes = message.size();
    std::memcpy(body_.data(), message.data(), message.size());
    head_.version.fetch_add(1);
  }

  [[nodiscard]] bool has_news() const { return head_.version.load(std::memory_order_relaxed) != read_; }
  /// Nothing if it has returned this one before, or the next is being written. It never waits.
  std::optional<std::string> read_news() {
    const std::uint64_t version = head_.version.load(std::memory_order_acquire);
    if (version == read_ || version % 2 == 1) return std::nullopt;
    std::string message(reinterpret_cast<const char*>(body_.data()), head_.bytes);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (head_.version.load(std::memory_order_relaxed) != version) return std::nullopt;
    read_ = version;
    return message;
  }

 private:
  struct Head {
    std::atomic<std::uint64_t> version;  // odd during a write
    std::atomic<std::uint64_t> bytes;
  };

  Head& head_;
  std::span<std::uint8_t> body_;
  std::uint64_t read_ = 0;
};

}  // namespace seawall::ipc
