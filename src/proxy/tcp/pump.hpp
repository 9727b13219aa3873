// One direction of a connection that is carried byte for byte. It reads only when all that it read before has
// been taken, so a slow receiver slows the sender, and it holds one read at most.
#pragma once

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class Pump {
 public:
  enum class State : std::uint8_t {
    open,
    finished,  ///< The sender has closed its side, and the receiver has been told.
    sender_failed,
    receiver_failed,
  };

  Pump(Stream& from, Stream& to) : from_(from), to_(to) {}

  /// Moves what it can without waiting, and returns how many bytes.
  size_t run();
  [[nodiscard]] State state() const { return state_; }
  /// Whether the receiver has yet to acknowledge some of what has come, and still can.
  [[nodiscard]] bool owes_bytes() const;

 private:
  Io send(std::string_view& unsent);

  Stream& from_;
  Stream& to_;
  State state_ = State::open;
  bool has_caught_up_ = false;
  bool is_urgent_ = false;  // the first byte of what it holds
};

}  // namespace seawall::proxy
