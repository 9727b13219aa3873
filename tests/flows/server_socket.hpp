// The gateway's end of a connection, used as a socket is, whether or not the kernel has it.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include "flows/tcp/connection.hpp"

namespace seawall::flows {

enum class TcpKind : std::uint8_t {
  hybrid,
  kernel,  ///< It is handed over at the start, and again before each write.
};

class ServerSocket {
 public:
  ServerSocket() = default;
  ServerSocket(std::unique_ptr<TcpConnection> connection, const Instant& now, TcpKind kind = TcpKind::hybrid)
      : user_(std::make_unique<User>(std::move(connection))), now_(&now), kind_(kind) {
    if (kind_ == TcpKind::kernel) user_->connection->hand_over(now);
  }

  /// Both answer as the system calls do.
  ssize_t read(std::span<char> into) const {
    TcpConnection& connection = *user_->connection;
    const size_t count = std::min(into.size(), connection.unread().size());
    if (count == 0 && user_->socket) return ::read(user_->socket.get(), into.data(), into.size());
    if (count == 0 && connection.was_reset()) return fail(ECONNRESET);
    if (count == 0) return connection.client_has_finished() ? 0 : fail(EAGAIN);
    std::ranges::copy(connection.unread().first(count), into.begin());
    connection.consume(count);
    return static_cast<ssize_t>(count);
  }
  [[nodiscard]] ssize_t write(std::string_view bytes) const {
    if (kind_ == TcpKind::kernel) user_->connection->hand_over(*now_);
    const size_t count = user_->socket ? 0 : user_->connection->write(as_bytes(bytes), *now_);
    if (user_->socket) return ::send(user_->socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    return count > 0 ? static_cast<ssize_t>(count) : fail(was_reset() ? EPIPE : EAGAIN);
  }

  [[nodiscard]] bool was_reset() const {
    if (!user_->socket) return user_->connection->was_reset();
    pollfd state = {.fd = user_->socket.get()};
    return ::poll(&state, 1, 0) > 0 && (state.revents & POLLERR) != 0;
  }
  [[nodiscard]] bool is_in_kernel() const { return static_cast<bool>(user_->socket); }
  [[nodiscard]] TcpConnection& connection() const { return *user_->connection; }
  /// Hands it over, if the kernel does not have it.
  [[nodiscard]] int kernel_socket() const {
    user_->connection->hand_over(*now_);
    return user_->socket.get();
  }

  void shutdown() {
    user_->is_shut_down = true;
    user_->connection->finish(*now_);
  }
  void close() { user_.reset(); }
  void abort() {
    const linger at_once = {.l_onoff = 1};
    ::setsockopt(user_->socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    user_->connection->reset_on_close(true);
    close();
  }

 private:
  struct User final : TcpConnection::User {
    explicit User(std::unique_ptr<TcpConnection> opened) : connection(std::move(opened)) {
      connection->set_user(*this);
    }
    void on_news() override {}
    void on_socket(UniqueFd given) override {
      socket = std::move(given);
      if (is_shut_down) ::shutdown(socket.get(), SHUT_WR);
    }
    void on_socket_retired() override { socket.reset(); }

    std::unique_ptr<TcpConnection> connection;
    UniqueFd socket;
    bool is_shut_down = false;
  };

  static ssize_t fail(int error) {
    errno = error;
    return -1;
  }

  std::unique_ptr<User> user_;
  const Instant* now_ = nullptr;
  TcpKind kind_ = TcpKind::hybrid;
};

/// Either end of a connection.
class AnySocket {
 public:
  // NOLINTBEGIN(google-explicit-constructor)
  AnySocket(const UniqueFd& socket) : fd_(socket.get()) {}
  AnySocket(const ServerSocket& socket) : server_(&socket) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] ssize_t read(std::span<char> into) const {
    return server_ != nullptr ? server_->read(into) : ::read(fd_, into.data(), into.size());
  }
  [[nodiscard]] ssize_t write(std::string_view bytes) const {
    return server_ != nullptr ? server_->write(bytes) : ::send(fd_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  [[nodiscard]] bool was_reset() const {
    if (server_ != nullptr) return server_->was_reset();
    pollfd state = {.fd = fd_};
    return ::poll(&state, 1, 0) > 0 && (state.revents & POLLERR) != 0;
  }

 private:
  int fd_ = -1;
  const ServerSocket* server_ = nullptr;
};

}  // namespace seawall::flows
