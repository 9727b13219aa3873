#include "lab/run/trunk/transfer.hpp"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "base/process.hpp"
#include "lab/world/mesh/description.hpp"

namespace seawall::lab::run {
namespace {

Path archive() {
  return world::inside("mesh.tar");
}

void serve_one(const TrunkSockets& sockets, std::string_view offer) {
  pollfd wait{.fd = sockets.transfer.get(), .events = POLLIN};
  if (::poll(&wait, 1, kStopCheckMs) <= 0) return;
  boost::asio::ip::tcp::endpoint from;
  socklen_t size = from.capacity();
  const UniqueFd asker(::accept4(sockets.transfer.get(), from.data(), &size, SOCK_CLOEXEC));
  if (std::ranges::count(sockets.machines, from_asio(from).address, &Endpoint::address) > 0)
    ::send(asker.get(), offer.data(), offer.size(), MSG_NOSIGNAL);
}

}  // namespace

std::jthread offer_mesh_directory(const TrunkSockets& sockets, const std::string& label) {
  run_checked(
      {.arguments = {"tar", "-C", world::inside(), "-czf", archive(), world::mesh_directory().filename()}});
  return std::jthread([&sockets, offer = label + read_file(archive())](const std::stop_token& stop) {
    while (!stop.stop_requested()) serve_one(sockets, offer);
  });
}

void fetch_mesh_directory(const TrunkSockets& sockets, const std::string& label) {
  set_option(sockets.transfer, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 60});
  std::string offer;
  std::array<char, 65536> buffer{};
  while (const ssize_t bytes = check_errno(::read(sockets.transfer.get(), buffer.data(), buffer.size()),
                                           "get the mesh's keys from the first machine")) {
    offer.append(buffer.data(), bytes);
  }
  if (!offer.starts_with(label)) {
    throw InputError(
        "the first machine runs something else: give all the same scenario, options and start time");
  }
  write_file(archive(), offer.substr(label.size()), 0600);
  run_checked({.arguments = {"tar", "-C", world::inside(), "-xzf", archive()}});
}

}  // namespace seawall::lab::run
