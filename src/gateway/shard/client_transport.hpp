// A client's connection as the proxy reads and writes it, whether the fast path or the kernel has it.
#pragma once

#include <memory>

#include "flows/shard_end.hpp"
#include "gateway/shard/intake.hpp"
#include "proxy/io/socket_transport.hpp"

namespace seawall::gateway {

class ClientTransport final : public proxy::Transport, flows::TcpConnection::User, Intake::Waiter {
 public:
  ClientTransport(Intake& intake, std::unique_ptr<flows::TcpConnection> connection, config::NodeId site);

  proxy::Io read(std::span<char> into, size_t& count) override;
  proxy::Io write(std::string_view bytes, size_t& count) override;
  void shutdown() override;
  void reset_on_close(bool reset) override;
  void expect_input() override;
  void abort() override;
  void acknowledge_now() override;
  void narrow() override;
  void defer_accept() override { connection_->defer_accept(); }
  void accept() override { connection_->accept(Clock::now()); }
  [[nodiscard]] bool read_urgent_byte() const override { return kernel_ && kernel_->read_urgent_byte(); }
  void urge_next_write() override;
  [[nodiscard]] bool was_reset() const override;
  [[nodiscard]] bool is_closing() const override;
  [[nodiscard]] size_t unacknowledged_bytes() const override;
  [[nodiscard]] size_t held_bytes() const override;
  [[nodiscard]] Duration round_trip() const override;
  [[nodiscard]] std::uint32_t site() const override { return site_.value; }

 private:
  void on_news() override;
  void on_intake() override { poller_.enqueue(*this); }
  void on_socket(UniqueFd given) override;
  void on_socket_retired() override;
  [[nodiscard]] bool is_in_conversation() const;

  Intake& intake_;
  std::unique_ptr<flows::TcpConnection> connection_;
  std::unique_ptr<proxy::SocketTransport> kernel_;
  Instant last_active_;  // since the handshake, which the first request follows at once
  config::NodeId site_;
  bool is_past_handshake_ = false;
  bool is_shut_down_ = false;
  bool is_narrow_ = false;
};

}  // namespace seawall::gateway
