// The pipe between the gateway's main process and one worker: length-prefixed messages, and sockets, over a
// Unix stream. Neither end ever blocks on the other.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "proxy/io/stream.hpp"

namespace seawall::proxy {

class Channel final : Poller::Listener {
 public:
  /// A message can carry this many sockets, which is under the kernel's limit of 253.
  static constexpr size_t kMaxSockets = 200;

  using OnMessage = std::function<void(std::string_view message)>;

  Channel(Poller& poller, UniqueFd socket, OnMessage on_message);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  void send(std::string_view message, std::vector<UniqueFd> sockets = {});
  /// The next of the sockets that came with messages so far.
  UniqueFd take_socket();

  /// False once the other process has gone, and all that it sent has been delivered.
  [[nodiscard]] bool is_open() const { return open_; }
  /// How many sockets wait here because the other process is behind.
  [[nodiscard]] size_t queued_sockets() const { return queued_sockets_; }

 private:
  struct Outgoing {
    std::string bytes;
    std::vector<UniqueFd> sockets;
    size_t sent = 0;
  };

  void on_ready(std::uint32_t events) override;
  void flush();
  /// Returns whether more may be waiting.
  bool receive();
  void deliver();

  Poller& poller_;
  UniqueFd socket_;
  OnMessage on_message_;
  std::deque<Outgoing> outgoing_;
  size_t queued_sockets_ = 0;
  InputBuffer input_;
  std::deque<UniqueFd> received_sockets_;
  bool open_ = true;
  bool awaits_room_ = true;
};

}  // namespace seawall::proxy
