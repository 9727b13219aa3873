#include "lab/world/flood/gateway_tap.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>

#include <fstream>
#include <set>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "lab/world/flood/forge.hpp"

namespace seawall::lab::world {
namespace {

namespace fs = std::filesystem;

/// Accepts a packet whose sequence number is marked_sequence().
template <class IpHeader>
constexpr auto kMarkFilter = std::to_array<sock_filter>({
    BPF_STMT(BPF_LD | BPF_H | BPF_ABS, sizeof(IpHeader) + offsetof(packet::TcpHeader, source_port)),
    BPF_STMT(BPF_MISC | BPF_TAX, 0),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(IpHeader, destination) - 4),  // the end of the source
    BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
    BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kMarkMultiplier),
    BPF_STMT(BPF_MISC | BPF_TAX, 0),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(IpHeader) + offsetof(packet::TcpHeader, sequence)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1),
    BPF_STMT(BPF_RET | BPF_K, 1),
    BPF_STMT(BPF_RET | BPF_K, 0),
});

/// The network namespace that a process holds open, other than the one it is in.
std::optional<NetworkNamespace> private_stack_of(pid_t process) {
  std::error_code gone;
  const Path directory = fmt::format("/proc/{}", process);
  const Path own = fs::read_symlink(directory / "ns/net", gone);
  for (fs::directory_iterator fd(directory / "fd", gone); fd != fs::directory_iterator();
       fd.increment(gone)) {
    const Path name = fs::read_symlink(*fd, gone);
    if (name == own || !name.string().starts_with("net:")) continue;
    if (auto found = NetworkNamespace::open(fd->path())) return found;
  }
  return std::nullopt;
}

/// A process, and the children of its main thread.
std::set<pid_t> family_of(pid_t process) {
  std::set<pid_t> family{process};
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process));
  for (pid_t child = 0; children >> child;) family.insert(child);
  return family;
}

template <class IpHeader>
UniqueFd listen_for_mark(const NetworkNamespace& stack, std::uint16_t ether_type) {
  UniqueFd socket;
  stack.visit([&] {
    socket.reset(check_errno(::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket"));
  });
  auto filter = kMarkFilter<IpHeader>;
  const sock_fprog program{filter.size(), filter.data()};
  check_errno(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
              "filter a packet socket");
  const sockaddr_ll every_device{.sll_family = AF_PACKET, .sll_protocol = htons(ether_type)};
  check_errno(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&every_device), sizeof every_device),
              "bind a packet socket");
  return socket;
}

}  // namespace

std::uint64_t GatewayTap::poll(std::optional<pid_t> gateway) {
  std::uint64_t count = 0;
  for (const auto& [process, socket] : sockets_) {
    // Nothing is ever read: the statistics count what the full queue drops too, and reset when asked.
    tpacket_stats counted{};
    socklen_t size = sizeof counted;
    ::getsockopt(socket.get(), SOL_PACKET, PACKET_STATISTICS, &counted, &size);
    count += counted.tp_packets;
  }

  const std::set<pid_t> processes = gateway ? family_of(*gateway) : std::set<pid_t>();
  std::erase_if(sockets_, [&](const auto& entry) { return !processes.contains(entry.first); });
  for (const pid_t process : processes) {
    if (sockets_.contains(process)) continue;
    const auto stack = private_stack_of(process);
    if (!stack) continue;
    sockets_.emplace(process, listen_for_mark<packet::Ipv4Header>(*stack, ETH_P_IP));
    sockets_.emplace(process, listen_for_mark<packet::Ipv6Header>(*stack, ETH_P_IPV6));
  }
  return count;
}

}  // namespace seawall::lab::world
