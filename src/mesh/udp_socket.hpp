// A UDP socket that moves many packets with each system call.
#pragma once

#include <netinet/in.h>

#include <functional>

#include "base/address.hpp"
#include "base/unique_fd.hpp"

namespace seawall::mesh {

class UdpSocket {
 public:
  explicit UdpSocket(const Endpoint& local);

  [[nodiscard]] int fd() const { return fd_.get(); }

  /// Copies the packet. It leaves at the next flush(), or sooner if many are waiting.
  void queue(const Endpoint& to, ByteView packet);
  /// A packet that the kernel will not take is lost, like any other.
  void flush();

  /// Handles one batch of what has arrived, without waiting.
  void receive(const std::function<void(const Endpoint& from, ByteView packet)>& handle);

 private:
  struct Queued {
    Endpoint to;
    size_t offset;
    size_t size;
  };

  UniqueFd fd_;
  std::vector<Queued> queued_;
  Bytes outgoing_;
  Bytes incoming_;
};

}  // namespace seawall::mesh
