// A client's connection as the proxy reads and writes it, whether the fast path or the kernel has it.
#pragma once

#include <memory>

#include "flows/tcp/connection.hpp"
#include "proxy/io/socket_transport.hpp"

namespace seawall::gateway {

class ClientTransport final : public proxy::Transport, proxy::Poller::Listener, flows::TcpConnection::User {
 public:
  ClientTransport(proxy::Poller& poller, std::unique_ptr<flows::TcpConnection> connection);

  proxy::Io read(std::span<char> into, size_t& count) override;
  proxy::Io write(std::string_view bytes, size_t& count) override;
  void shutdown() override;
  void reset_on_close(bool reset) override;
  void expect_input() override;
  bool must_give_way() override { return kernel_ && socket().must_give_way(); }
  [[nodiscard]] bool was_reset() const override;
  [[nodiscard]] bool is_closing() const override;
  [[nodiscard]] bool is_acknowledged() const override;
  [[nodiscard]] Duration round_trip() const override;

 private:
  void on_ready(std::uint32_t /*events*/) override { wake(); }
  void on_news() override { poller_.enqueue(*this); }
  void on_socket(UniqueFd given) override;
  void on_socket_retired() override;
  /// Attached to whichever fiber this is.
  proxy::SocketTransport& socket();

  proxy::Poller& poller_;
  std::unique_ptr<flows::TcpConnection> connection_;
  std::unique_ptr<proxy::SocketTransport> kernel_;
  bool is_shut_down_ = false;
};

}  // namespace seawall::gateway
