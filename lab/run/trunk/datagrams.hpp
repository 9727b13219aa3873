// One of a machine's UDP sockets, for one thread to read. A datagram is a byte that picks the receiver's
// socket, the run's fingerprint, a byte that says whether it is a piece, and the message or piece.
#pragma once

#include <functional>

#include "lab/run/trunk/pieces.hpp"
#include "lab/run/trunk/sockets.hpp"

namespace seawall::lab::run {

class Datagrams {
 public:
  /// It uses `sockets.datagrams[socket]`. What the control socket sends reaches the other machine's, and what
  /// any other sends reaches one lane there, always the same. The sockets must outlive this.
  Datagrams(const TrunkSockets& sockets, size_t socket, std::uint64_t fingerprint);

  [[nodiscard]] int descriptor() const { return fd_; }
  /// The longest message that goes in one datagram.
  [[nodiscard]] size_t room() const;
  void send(int machine, ByteView message);
  /// Reads one datagram, or returns false. `flags` are those of recv().
  bool receive(int flags, const std::function<void(int machine, ByteView message)>& take);

 private:
  void transmit(int machine, bool is_piece, ByteView bytes);

  const TrunkSockets& sockets_;
  int fd_;
  std::uint8_t selector_;
  std::uint64_t fingerprint_;
  Bytes buffer_ = Bytes(65536);
  std::vector<Joiner> joiners_;  // by machine
};

}  // namespace seawall::lab::run
