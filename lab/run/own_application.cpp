#include "lab/run/own_application.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/error.hpp"
#include "lab/run/tcp_relay.hpp"

namespace seawall::lab::run {

using asio::ip::tcp;

OwnApplication OwnApplication::find(std::uint16_t port) {
  Loop loop;
  boost::system::error_code failure;
  if (tcp::socket(loop).connect({asio::ip::address_v4::loopback(), port}, failure))
    throw InputError("cannot connect to 127.0.0.1:{}: {}. Start your server first", port, failure.message());
  return {NetworkNamespace::current(), port};
}

void OwnApplication::serve(Loop& loop, world::World& world) const {
  for (const world::StationIndex station : world.layout().with_role(world::Role::application)) {
    world.fleet().at(station).host()->network().visit([&] {
      tcp::acceptor acceptor(loop, {tcp::v4(), world::kApplicationPort});
      relay_to_loopback(loop, UniqueFd(acceptor.release()), [this] { return &host; }, port);
    });
  }
}

}  // namespace seawall::lab::run
