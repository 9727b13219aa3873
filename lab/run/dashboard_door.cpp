#include "lab/run/dashboard_door.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/error.hpp"
#include "config/mesh_config.hpp"
#include "lab/run/tcp_relay.hpp"

namespace seawall::lab::run {

using asio::ip::tcp;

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
  relay_to_loopback(loop, std::move(listener), std::move(controller), config::Ports().controller_http);
}

}  // namespace seawall::lab::run
