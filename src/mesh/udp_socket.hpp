// A UDP socket that moves many packets with each system call. Packets of one size for one lane of one peer
// also cross the kernel's stack as one, by segmentation offload.
//
// Receive offload stays off: a card would merge packets for different lanes, and one socket would get all.
#pragma once

#include <functional>
#include <memory>

#include "base/address.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::mesh {

/// Non-blocking, with deep buffers. With `joins`, it shares the port of a socket that allows that.
UniqueFd bind_udp(const Endpoint& local, bool joins = false);

class UdpSocket {
 public:
  using Handler = std::function<void(const Endpoint& from, ByteView packet)>;
  using Preview = std::function<void(ByteView packet)>;

  explicit UdpSocket(const Endpoint& local);
  explicit UdpSocket(UniqueFd socket);

  [[nodiscard]] int fd() const { return fd_.get(); }

  /// Copies the packet. It leaves at the next flush(), or sooner if many are waiting.
  void queue(const Endpoint& to, ByteView packet, std::uint8_t lane = 0);
  /// A packet that the kernel will not take is lost, like any other.
  void flush();

  /// Handles what has arrived, up to some hundreds of packets, without waiting. True if more may be left.
  /// `preview` gets each few packets before `handle` gets the first of them.
  bool receive(const Handler& handle, const Preview& preview = [](ByteView) {});
  /// For a handler: receive() returns after the few packets that it has already fetched.
  void end_turn() { is_turn_over_ = true; }
  /// How long ago the packet that was received last had arrived, by the wall clock.
  [[nodiscard]] Duration last_wait() const;

 private:
  struct Queued {
    Endpoint to;
    std::uint8_t lane;
    size_t offset;
    size_t size;
  };

  /// Returns whether more may be waiting.
  bool receive_batch(const Handler& handle, const Preview& preview);
  [[nodiscard]] size_t train_length(size_t first) const;

  UniqueFd fd_;
  std::vector<Queued> queued_;
  Bytes outgoing_;
  std::unique_ptr<std::uint8_t[]> incoming_;
  bool can_segment_ = true;
  bool is_turn_over_ = false;
};

}  // namespace seawall::mesh
