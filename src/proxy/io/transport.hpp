// What carries a Stream's bytes: a socket of the kernel, a detour's pipe, or anything else that delivers them
// in order. No call waits. A transport wakes its fiber whenever a blocked call may be worth another try.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "proxy/io/task.hpp"

namespace seawall::detour {
class Pipe;
}

namespace seawall::proxy {

enum class Io : std::uint8_t {
  done,
  blocked,  ///< Nothing can be done now. From a Task: its deadline passed.
  closed,   ///< The peer has finished sending.
  failed,
};

/// What one read takes at most: two full TLS records.
constexpr size_t kReadBytes = 33 << 10;

/// Destroying it closes the connection. What was written is still delivered, unless reset_on_close() is on.
class Transport {
 public:
  Transport() = default;
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  virtual ~Transport() = default;

  /// Null while nobody waits, as when the connection rests in a pool.
  void attach(Fiber* fiber) { fiber_ = fiber; }

  /// `blocked` while the connection is being opened.
  [[nodiscard]] virtual Io connected() const { return Io::done; }
  /// Both set `count`, which is above 0 exactly if they are `done`. A read that will find nothing is cheap.
  virtual Io read(std::span<char> into, size_t& count) = 0;
  virtual Io write(std::string_view bytes, size_t& count) = 0;
  /// Removes what was written from the front of `bytes`.
  Io write_all(std::string_view& bytes) {
    Io result = Io::done;
    for (size_t count = 0; result == Io::done && !bytes.empty(); bytes.remove_prefix(count))
      result = write(bytes, count);
    return result;
  }
  /// Tells the peer that nothing more will be written.
  virtual void shutdown() = 0;
  /// While this is on, closing resets the connection, even if the cause is the death of this process.
  virtual void reset_on_close(bool reset) = 0;

  /// Makes the next read look, though no event has announced anything.
  virtual void expect_input() {}
  /// Call between reads, so that a fast peer cannot keep the process from its other connections. If it is
  /// true, wait: the fiber is woken in a later turn.
  virtual bool must_give_way() { return false; }

  [[nodiscard]] virtual bool was_reset() const = 0;
  /// Whether the peer has closed or half-closed, though what it sent before may still be unread.
  [[nodiscard]] virtual bool is_closing() const = 0;
  /// Whether the peer's TCP has confirmed all that was written.
  [[nodiscard]] virtual bool is_acknowledged() const = 0;
  [[nodiscard]] virtual Duration round_trip() const = 0;
  /// Null for a TCP connection.
  [[nodiscard]] virtual detour::Pipe* pipe() const { return nullptr; }

 protected:
  [[nodiscard]] Fiber* fiber() const { return fiber_; }
  /// Call it last, since the fiber may destroy this transport.
  void wake() const {
    if (fiber_ != nullptr) fiber_->wake();
  }

 private:
  Fiber* fiber_ = nullptr;
};

}  // namespace seawall::proxy
