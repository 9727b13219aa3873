#include "lab/run/tcp_relay.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace seawall::lab::run {
namespace {

using asio::ip::tcp;
using Socket = std::shared_ptr<tcp::socket>;

void reset(tcp::socket& socket) {
  boost::system::error_code ignored;
  std::ignore = socket.set_option(tcp::socket::linger(true, 0), ignored);
  std::ignore = socket.close(ignored);
}

asio::awaitable<void> pump(Socket from, Socket to) {
  boost::system::error_code failure;
  std::ignore = to->set_option(tcp::no_delay(true), failure);
  auto done = asio::redirect_error(asio::use_awaitable, failure);
  std::array<char, 16384> buffer{};
  while (!failure) {
    const size_t bytes = co_await from->async_read_some(asio::buffer(buffer), done);
    if (failure == asio::error::eof) {
      std::ignore = to->shutdown(tcp::socket::shutdown_send, failure);
      co_return;
    }
    if (failure) co_return reset(*to);
    // If this fails, the other direction's read does too, once it has passed on what came before.
    co_await asio::async_write(*to, asio::buffer(buffer, bytes), done);
  }
}

asio::awaitable<void> join(Socket near, UniqueFd socket, std::uint16_t port) {
  const auto far = std::make_shared<tcp::socket>(near->get_executor(), tcp::v4(), socket.release());
  co_await far->async_connect({asio::ip::address_v4::loopback(), port}, asio::use_awaitable);
  asio::co_spawn(near->get_executor(), pump(near, far), asio::detached);
  co_await pump(far, near);
}

asio::awaitable<void> accept_all(tcp::acceptor acceptor, std::function<const NetworkNamespace*()> far_side,
                                 std::uint16_t port) {
  for (;;) {
    auto near = std::make_shared<tcp::socket>(co_await acceptor.async_accept(asio::use_awaitable));
    if (const NetworkNamespace* network = far_side())
      asio::co_spawn(acceptor.get_executor(), join(near, network->open_socket(SOCK_STREAM), port),
                     asio::detached);
  }
}

}  // namespace

void relay_to_loopback(Loop& loop, UniqueFd listener, std::function<const NetworkNamespace*()> far_side,
                       std::uint16_t port) {
  asio::co_spawn(loop, accept_all({loop, tcp::v4(), listener.release()}, std::move(far_side), port),
                 asio::detached);
}

}  // namespace seawall::lab::run
