// What each way out costs a site for one reply. journal/decisions/site/site-threads.md has the results. It
// needs root.
//
//   this thread ──▶ near ── veth ── far, which is not the frame's receiver and so drops it at once
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/mman.h>
#include <xdp/xsk.h>

#include <algorithm>
#include <fstream>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "base/time.hpp"
#include "packet/packet.hpp"

using namespace seawall;

namespace {

constexpr std::uint32_t kBatch = 32;
constexpr std::uint64_t kPackets = 320'000;

std::uint64_t packets_sent() {
  std::ifstream lines("/proc/thread-self/net/dev");
  std::string word;
  while (lines >> word && word != "far:") continue;
  std::uint64_t packets = 0;
  lines >> word >> packets;
  return packets;
}

void measure(std::string_view name, const std::function<void()>& send_batch) {
  std::array<double, 5> runs{};
  for (double& nanoseconds : runs) {
    const std::uint64_t before = packets_sent();
    const Instant start = Clock::now();
    for (std::uint64_t sent = 0; sent < kPackets; sent += kBatch) send_batch();
    nanoseconds = to_seconds(Clock::now() - start) * 1e9 / kPackets;
    if (packets_sent() - before < kPackets) throw Error("{} lost packets", name);
  }
  std::ranges::sort(runs);
  fmt::print("{}: {:.0f} ns ({:.0f} to {:.0f})\n", name, runs[2], runs.front(), runs.back());
}

template <class Address>
void measure_socket(const std::string& name, int fd, Address to, ByteView bytes) {
  iovec data{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  std::array<mmsghdr, kBatch> messages;
  messages.fill({.msg_hdr = {.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = &data, .msg_iovlen = 1}});
  measure(name + ", one a call", [&] {
    for (const mmsghdr& message : messages) ::sendmsg(fd, &message.msg_hdr, 0);
  });
  measure(name + ", in batches", [&] { ::sendmmsg(fd, messages.data(), kBatch, 0); });
}

void measure_af_xdp(ByteView frame) {
  constexpr size_t kRoom = XSK_UMEM__DEFAULT_FRAME_SIZE;
  auto* area = static_cast<std::uint8_t*>(
      ::mmap(nullptr, kBatch * kRoom, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  xsk_umem* umem = nullptr;
  xsk_socket* socket = nullptr;
  xsk_ring_prod fill{};
  xsk_ring_prod out{};
  xsk_ring_cons done{};
  const xsk_socket_config config{.tx_size = 2048, .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD};
  if (xsk_umem__create(&umem, area, kBatch * kRoom, &fill, &done, nullptr) != 0 ||
      xsk_socket__create(&socket, "near", 0, umem, nullptr, &out, &config) != 0)
    throw Error("cannot open an AF_XDP socket");
  measure("AF_XDP, copying, in batches", [&] {
    std::uint32_t first = 0;
    xsk_ring_prod__reserve(&out, kBatch, &first);
    for (std::uint32_t i = 0; i < kBatch; ++i) {
      std::ranges::copy(frame, area + i * kRoom);
      *xsk_ring_prod__tx_desc(&out, first + i) = {i * kRoom, static_cast<std::uint32_t>(frame.size())};
    }
    xsk_ring_prod__submit(&out, kBatch);
    for (std::uint32_t left = kBatch; left > 0;) {
      ::sendto(xsk_socket__fd(socket), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      const std::uint32_t count = xsk_ring_cons__peek(&done, left, &first);
      xsk_ring_cons__release(&done, count);
      left -= count;
    }
  });
  xsk_socket__delete(socket);
  xsk_umem__delete(umem);
}

}  // namespace

int main() {
  const NetworkNamespace network = NetworkNamespace::create();
  network.configure({"link add near type veth peer name far", "link set far up"});
  network.configure(bring_up("near", "192.0.2.1/24"));
  network.configure({"neigh add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near"});
  check_errno(::setns(network.fd(), CLONE_NEWNET), "enter the namespace");

  const Bytes payload(600);
  const Bytes ip =
      packet::build_tcp({.ip = {.source = 0xcb007101, .destination = 0xc6336407}, .payload = payload});
  const Bytes frame = packet::build_frame({{{2, 0, 0, 0, 0, 2}}, {{2, 0, 0, 0, 0, 1}}}, ip);
  const UniqueFd raw(::socket(AF_INET, SOCK_RAW, IPPROTO_RAW));
  measure_socket("raw IP", raw.get(), sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(0xc0000202)}},
                 ip);
  const UniqueFd frames(::socket(AF_PACKET, SOCK_RAW, 0));
  const sockaddr_ll near{AF_PACKET, htons(0x0800), static_cast<int>(::if_nametoindex("near"))};
  measure_socket("AF_PACKET", frames.get(), near, frame);
  const int on = 1;
  ::setsockopt(frames.get(), SOL_PACKET, PACKET_QDISC_BYPASS, &on, sizeof on);
  measure_socket("AF_PACKET past the qdisc", frames.get(), near, frame);
  measure_af_xdp(frame);
}
