#include "lab/run/dashboard_door.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "base/error.hpp"
#include "config/mesh_config.hpp"

namespace seawall::lab::run {
namespace {

using asio::ip::tcp;
using Socket = std::shared_ptr<tcp::socket>;

asio::awaitable<void> pump(Socket from, Socket to) {
  boost::system::error_code failure;
  auto done = asio::redirect_error(asio::use_awaitable, failure);
  std::array<char, 16384> buffer{};
  while (!failure) {
    const size_t bytes = co_await from->async_read_some(asio::buffer(buffer), done);
    if (!failure) co_await asio::async_write(*to, asio::buffer(buffer, bytes), done);
  }
  ::shutdown(to->native_handle(), SHUT_WR);
}

asio::awaitable<void> join(Socket outer, UniqueFd socket) {
  const auto inner = std::make_shared<tcp::socket>(outer->get_executor(), tcp::v4(), socket.release());
  co_await inner->async_connect({asio::ip::address_v4::loopback(), config::Ports().controller_http},
                                asio::use_awaitable);
  asio::co_spawn(outer->get_executor(), pump(outer, inner), asio::detached);
  co_await pump(inner, outer);
}

asio::awaitable<void> accept_all(tcp::acceptor acceptor,
                                 std::function<const NetworkNamespace*()> controller) {
  for (;;) {
    auto outer = std::make_shared<tcp::socket>(co_await acceptor.async_accept(asio::use_awaitable));
    if (const NetworkNamespace* network = controller()) {
      asio::co_spawn(acceptor.get_executor(), join(outer, network->open_socket(SOCK_STREAM)), asio::detached);
    }
  }
}

}  // namespace

DashboardDoor DashboardDoor::open(std::uint16_t port) {
  try {
    Loop loop;
    tcp::acceptor acceptor(loop, {asio::ip::address_v4::loopback(), port});
    std::string url = fmt::format("http://127.0.0.1:{}/", acceptor.local_endpoint().port());
    return {UniqueFd(acceptor.release()), std::move(url)};
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot offer the dashboard on port {}: {}", port, error.code().message());
  }
}

void DashboardDoor::serve(Loop& loop, std::function<const NetworkNamespace*()> controller) {
  asio::co_spawn(loop, accept_all({loop, tcp::v4(), listener.release()}, std::move(controller)),
                 asio::detached);
}

}  // namespace seawall::lab::run
