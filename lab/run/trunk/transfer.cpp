#include "lab/run/trunk/transfer.hpp"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "base/process.hpp"
#include "lab/world/mesh/description.hpp"
#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::run {
namespace {

Path archive() {
  return world::inside("mesh.tar");
}

UniqueFd accept_machine(const TrunkSockets& sockets) {
  pollfd wait{.fd = sockets.transfer.get(), .events = POLLIN};
  if (::poll(&wait, 1, kStopCheckMs) <= 0) return {};
  boost::asio::ip::tcp::endpoint from;
  socklen_t size = from.capacity();
  UniqueFd asker(::accept4(sockets.transfer.get(), from.data(), &size, SOCK_CLOEXEC));
  if (std::ranges::count(sockets.machines, from_asio(from).address, &Endpoint::address) == 0) return {};
  return asker;
}

}  // namespace

void Transfer::offer() {
  run_checked(
      {.arguments = {"tar", "-C", world::inside(), "-czf", archive(), world::mesh_directory().filename()}});
  const std::string packed = read_file(archive());
  Bytes copy;
  world::append_number<std::uint64_t>(copy, fingerprint_);
  world::append_number<std::uint64_t>(copy, packed.size());
  copy.insert(copy.end(), packed.begin(), packed.end());
  const std::scoped_lock lock(mutex_);
  offer_ = std::make_shared<Bytes>(std::move(copy));
  if (!server_.joinable()) server_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
}

void Transfer::serve(const std::stop_token& stop) {
  struct Taker {
    UniqueFd socket;
    std::shared_ptr<const Bytes> has;
  };
  std::vector<Taker> takers;
  while (!stop.stop_requested()) {
    if (UniqueFd socket = accept_machine(sockets_)) takers.push_back({std::move(socket)});
    const auto offer = [&] {
      const std::scoped_lock lock(mutex_);
      return offer_;
    }();
    for (Taker& taker : takers) {
      if (std::exchange(taker.has, offer) == offer) continue;
      if (::send(taker.socket.get(), offer->data(), offer->size(), MSG_NOSIGNAL) != std::ssize(*offer))
        taker.socket.reset();
    }
    std::erase_if(takers, [](const Taker& taker) { return !taker.socket; });
  }
}

void Transfer::fetch() {
  set_option(sockets_.transfer, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 120});
  while (!unpack()) {
    if (check_errno(read_some(0), "get the mesh's keys from the first machine") == 0)
      throw Error("the first machine ended before it gave the mesh's keys");
  }
}

bool Transfer::refresh() {
  while (read_some(MSG_DONTWAIT) > 0) {
  }
  return unpack();
}

ssize_t Transfer::read_some(int flags) {
  std::array<std::uint8_t, 65536> buffer;
  const ssize_t bytes = ::recv(sockets_.transfer.get(), buffer.data(), buffer.size(), flags);
  if (bytes > 0) received_.insert(received_.end(), buffer.begin(), buffer.begin() + bytes);
  return bytes;
}

bool Transfer::unpack() {
  if (received_.size() < 2 * sizeof(std::uint64_t)) return false;
  world::FieldReader fields(received_);
  if (fields.number<std::uint64_t>() != fingerprint_) {
    throw InputError(
        "the first machine runs something else: give all the same scenario, options and start time");
  }
  const auto size = fields.number<std::uint64_t>();
  if (fields.rest().size() < size) return false;
  write_file(archive(), as_text(fields.take(size)), 0600);
  received_ = Bytes(fields.rest().begin(), fields.rest().end());
  run_checked({.arguments = {"tar", "-C", world::inside(), "-xzf", archive()}});
  return true;
}

}  // namespace seawall::lab::run
