#include "mesh/socket_group.hpp"

#include <linux/filter.h>

#include <boost/asio/ip/udp.hpp>
#include <thread>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "ipc/shard_id.hpp"
#include "mesh/lanes.hpp"
#include "mesh/udp_socket.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {
namespace {

/// The shards of a gateway that was killed finish their requests, and hold the port until then.
UniqueFd bind_when_free(const Endpoint& local) {
  for (const Instant limit = Clock::now() + ipc::kLongestOrphanhood + 1s; Clock::now() < limit;
       std::this_thread::sleep_for(10ms)) {
    try {
      return bind_udp(local);
    } catch (const Error&) {
      if (errno != EADDRINUSE) throw;
    }
  }
  return bind_udp(local);
}

template <class Value>
void set_option(const UniqueFd& socket, int option, const Value& value) {
  check_errno(::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof value), "share the mesh's port");
}

}  // namespace

// The first socket allows sharing only once it is bound, so it never joins the group of another process.
SocketGroup::SocketGroup(const Endpoint& local) {
  const UniqueFd& first = sockets_.emplace_back(bind_when_free(local));
  boost::asio::ip::udp::endpoint bound;
  socklen_t size = bound.capacity();
  check_errno(::getsockname(first.get(), bound.data(), &size), "read a socket's address");
  local_ = from_asio(bound);
}

UniqueFd SocketGroup::socket_for(LaneId lane) {
  while (sockets_.size() <= lane.value) add_socket();
  return duplicate(sockets_[lane.value].get());
}

void SocketGroup::add_socket() {
  const bool begins_group = sockets_.size() == 1;
  if (begins_group) set_option(sockets_.front(), SO_REUSEPORT, 1);
  sockets_.push_back(bind_udp(local_, true));
  if (begins_group) {
    std::array<sock_filter, 2> by_lane{
        {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, wire::kLaneOffset), BPF_STMT(BPF_RET | BPF_A, 0)}};
    set_option(sockets_.front(), SO_ATTACH_REUSEPORT_CBPF, sock_fprog{by_lane.size(), by_lane.data()});
  }
  // A lane must not replace the program.
  set_option(sockets_.back(), SO_LOCK_FILTER, 1);
}

}  // namespace seawall::mesh
