// A connection of the kernel's TCP. It remembers what epoll has said, and so knows when a read is in vain.
#pragma once

#include "base/unique_fd.hpp"
#include "proxy/io/transport.hpp"

namespace seawall::proxy {

class SocketTransport final : public Transport {
 public:
  /// Takes a non-blocking socket.
  SocketTransport(Poller& poller, UniqueFd socket);
  ~SocketTransport() override;

  [[nodiscard]] Io connected() const override;
  Io read(std::span<char> into, size_t& count) override;
  Io write(std::string_view bytes, size_t& count) override;
  void shutdown() override;
  void reset_on_close(bool reset) override;
  void abort() override;
  void acknowledge_now() override;
  void narrow() override;
  [[nodiscard]] bool read_urgent_byte() const override { return read_urgent_byte_; }
  void urge_next_write() override { urges_ = true; }
  void expect_input() override { readable_ = true; }
  [[nodiscard]] bool was_reset() const override;
  [[nodiscard]] bool is_closing() const override;
  [[nodiscard]] bool was_ended_by_peer() const override { return was_ended_by_peer_; }
  [[nodiscard]] size_t unacknowledged_bytes() const override;
  [[nodiscard]] size_t held_bytes() const override;
  [[nodiscard]] Duration round_trip() const override;
  [[nodiscard]] int socket() const override { return socket_.get(); }

 private:
  void on_ready(std::uint32_t events) override;

  UniqueFd socket_;
  bool readable_ = false;
  bool writable_ = false;
  bool closing_ = false;     // a FIN or an error may be waiting behind the data
  bool peer_urges_ = false;  // so a read may stop short, at an urgent byte
  bool read_urgent_byte_ = false;
  bool urges_ = false;
  bool resets_on_close_ = false;
  bool reset_seen_ = false;
  bool was_ended_by_peer_ = false;
  bool failed_ = false;
};

}  // namespace seawall::proxy
