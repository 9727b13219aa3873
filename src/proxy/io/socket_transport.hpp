// A connection of the kernel's TCP. It remembers what epoll has said, and so knows when a read is in vain.
#pragma once

#include "base/unique_fd.hpp"
#include "proxy/io/poller.hpp"
#include "proxy/io/transport.hpp"

namespace seawall::proxy {

class SocketTransport final : public Transport, Poller::Listener {
 public:
  /// A client's events bring new work, so they queue behind the others. See Poller::rank_last().
  enum class Peer : std::uint8_t { client, other };

  /// Takes a non-blocking socket.
  SocketTransport(Poller& poller, UniqueFd socket, Peer peer = Peer::other);
  ~SocketTransport() override;

  [[nodiscard]] Io connected() const override;
  Io read(std::span<char> into, size_t& count) override;
  Io write(std::string_view bytes, size_t& count) override;
  void shutdown() override;
  void reset_on_close(bool reset) override;
  void expect_input() override { readable_ = true; }
  bool must_give_way() override;
  [[nodiscard]] bool was_reset() const override;
  [[nodiscard]] bool is_closing() const override;
  [[nodiscard]] bool is_acknowledged() const override;
  [[nodiscard]] Duration round_trip() const override;

 private:
  void on_ready(std::uint32_t events) override;

  Poller& poller_;
  UniqueFd socket_;
  int reads_in_a_row_ = 0;
  bool readable_ = false;
  bool writable_ = false;
  bool closing_ = false;  // a FIN or an error may be waiting behind the data
  bool reset_seen_ = false;
  bool failed_ = false;
};

}  // namespace seawall::proxy
