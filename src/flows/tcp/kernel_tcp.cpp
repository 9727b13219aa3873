#include "flows/tcp/kernel_tcp.hpp"

#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <filesystem>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "filter/cookie.hpp"
#include "flows/segments.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

template <class Value>
bool set(int socket, int option, const Value& value) {
  return ::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value) == 0;
}

std::uint8_t family_of(const packet::Address& address) {
  return address.is_v4() ? AF_INET : AF_INET6;
}

bool apply_to(int (*call)(int, const sockaddr*, socklen_t), int socket, const Endpoint& endpoint) {
  const auto name = to_asio<boost::asio::ip::tcp::endpoint>(endpoint);
  return call(socket, name.data(), name.size()) == 0;
}

template <class Value>
bool get(int socket, int option, Value& value, int level = IPPROTO_TCP) {
  socklen_t size = sizeof value;
  return ::getsockopt(socket, level, option, &value, &size) == 0;
}

bool restore_options(int socket, const TcpState& state) {
  std::vector<tcp_repair_opt> options = {
      {TCPOPT_MAXSEG, state.mss}, {TCPOPT_WINDOW, state.client_scale | std::uint32_t{state.our_scale} << 16}};
  if (state.sack) options.push_back({TCPOPT_SACK_PERMITTED, 0});
  if (state.timestamp) options.push_back({TCPOPT_TIMESTAMP, 0});
  const tcp_repair_window window = {.snd_wl1 = state.received - 1,
                                    .snd_wnd = state.client_window,
                                    .max_window = std::max<std::uint32_t>(state.client_window, 2 * state.mss),
                                    .rcv_wnd = filter::kServerWindow,
                                    .rcv_wup = state.received};
  return ::setsockopt(socket, IPPROTO_TCP, TCP_REPAIR_OPTIONS, options.data(),
                      std::span(options).size_bytes()) == 0 &&
         set(socket, TCP_TIMESTAMP, state.timestamp.value_or(0)) && set(socket, TCP_REPAIR_WINDOW, window);
}

packet::TcpPacket next_from_client(const TcpState& state, std::uint8_t flags) {
  return {.ip = {.source = state.flow.client, .destination = state.flow.service},
          .source_port = state.flow.client_port,
          .destination_port = state.flow.service_port,
          .sequence = state.received,
          .acknowledgement = state.acknowledged,
          .flags = flags,
          .window = static_cast<std::uint16_t>(std::min(state.client_window >> state.client_scale, 0xffffU))};
}

bool holds_no_bytes(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  return get(socket, SO_MEMINFO, memory, SOL_SOCKET) && memory[SK_MEMINFO_RMEM_ALLOC] == 0 &&
         memory[SK_MEMINFO_WMEM_QUEUED] == 0;
}

constexpr int kMostParkedBytes = 65536;

int queued(int socket, int queue) {
  int bytes = 0;
  ::ioctl(socket, queue, &bytes);
  return bytes;
}

/// Leaves an established socket in repair mode, at its send queue. `acknowledged` becomes the end of that.
std::optional<TcpState> freeze(int socket, TcpState state) {
  tcp_info info{};
  if (!get(socket, TCP_INFO, info) || info.tcpi_state != TCP_ESTABLISHED) return std::nullopt;
  tcp_repair_window window{};
  std::uint32_t timestamp = 0;
  if (!set(socket, TCP_REPAIR, TCP_REPAIR_ON) || !set<int>(socket, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE) ||
      !get(socket, TCP_QUEUE_SEQ, state.received) || !set<int>(socket, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE) ||
      !get(socket, TCP_QUEUE_SEQ, state.acknowledged) || !get(socket, TCP_REPAIR_WINDOW, window) ||
      !get(socket, TCP_TIMESTAMP, timestamp)) {
    set(socket, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
    return std::nullopt;
  }
  state.client_window = window.snd_wnd;
  state.mss = std::min<size_t>(state.mss, info.tcpi_snd_mss + (state.timestamp ? kTimestampBytes : 0));
  if (state.timestamp) state.timestamp = (timestamp + 2) & ~1U;
  return state;
}

}  // namespace

KernelTcp::KernelTcp()
    : network_(NetworkNamespace::create_owned()),
      device_(network_.add_device("tunnel", Framing::ip)),
      sockets_(network_),
      buffer_(kMaxPacketBytes) {
  network_.visit([this] {
    device_index_ = ::if_nametoindex("tunnel");
    control_ = netlink::open_socket(NETLINK_ROUTE);
  });
  network_.set("ipv6/conf/tunnel/disable_ipv6", "0");
  network_.set("ipv6/auto_flowlabels", "0");  // as on the fast path
  // TCP's settings under ipv4 hold for both families.
  // MTU probing is for paths whose "too big" errors never arrive. The kernel takes lost acknowledgements for
  // such a path too, and without a floor would shrink the segments to 48 bytes.
  network_.set("ipv4/tcp_mtu_probing", "1");
  network_.set("ipv4/tcp_retries1", "2");  // so it begins after 1.4 s
  network_.set("ipv4/tcp_mtu_probe_floor", std::to_string(kLeastMss));
  network_.set("ipv4/tcp_slow_start_after_idle", "0");
  network_.set("ipv4/tcp_no_metrics_save", "1");
  // A flood fills the way in and not the way out, so an answer should neither wait for acknowledgements nor
  // back off for long when they are lost. The counts keep the usual patience, of minutes, at the shorter gap.
  if (std::filesystem::exists("/proc/sys/net/ipv4/tcp_rto_max_ms")) {  // from Linux 6.15
    network_.set("ipv4/tcp_rto_max_ms", std::to_string(kLongestTimeout / 1ms));
    network_.set("ipv4/tcp_retries2", "120");
    network_.set("ipv4/tcp_orphan_retries", "50");
  }
  // The route's round trip sets the first timeout of a socket that has measured none, which would be 3 s.
  const std::string path =
      fmt::format("dev tunnel initcwnd {} rtt 130ms congctl bbr", kInitialWindowSegments);
  network_.configure({"link set tunnel addrgenmode none",
                      fmt::format("link set tunnel mtu {} txqueuelen 16384 up", kMaxPacketBytes),
                      "route add 0.0.0.0/0 " + path, "route add ::/0 " + path});
}

void KernelTcp::serve(const packet::Address& address) {
  if (addresses_.contains(address)) return;
  const IpAddress local = packet::ip_address_of(address);
  // Without IFA_F_NODAD, an IPv6 address could be bound only a moment later.
  netlink::Request request(RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE,
                           ifaddrmsg{.ifa_family = family_of(address),
                                     .ifa_prefixlen = static_cast<std::uint8_t>(local.bit_count()),
                                     .ifa_flags = IFA_F_NODAD,
                                     .ifa_index = device_index_});
  request.add(IFA_LOCAL, local.bytes());
  if (request.send(control_, [](const nlmsghdr&) {})) addresses_.insert(address);
}

UniqueFd KernelTcp::restore(const TcpState& state, ByteView unacknowledged, bool has_finished) {
  return restore_sent(state, {unacknowledged}, has_finished);
}

// In repair mode a FIN counts as sent. Later a window could hold it back, and Linux would drop every segment
// that acknowledges it.
UniqueFd KernelTcp::restore_sent(const TcpState& state, std::initializer_list<ByteView> writes,
                                 bool has_finished) {
  const packet::Flow& flow = state.flow;
  UniqueFd socket = sockets_.take(family_of(flow.service));
  const int fd = socket.get();
  const auto send = [fd](ByteView bytes) {
    return bytes.empty() || ::send(fd, bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
  };
  const bool restored =
      socket && set(fd, TCP_REPAIR, TCP_REPAIR_ON) && set<int>(fd, TCP_MAXSEG, state.mss) &&
      set<int>(fd, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE) && set(fd, TCP_QUEUE_SEQ, state.received) &&
      set<int>(fd, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE) && set(fd, TCP_QUEUE_SEQ, state.acknowledged) &&
      apply_to(::bind, fd, service_of(flow)) && apply_to(::connect, fd, client_of(flow)) &&
      restore_options(fd, state) && set(fd, TCP_NODELAY, 1) && std::ranges::all_of(writes, send) &&
      (!has_finished || ::shutdown(fd, SHUT_WR) == 0) && set(fd, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  return restored ? std::move(socket) : UniqueFd();
}

// No option sets the round trip. So the socket begins a byte early, and is shown that byte's acknowledgement
// with the timestamp of one round trip ago.
UniqueFd KernelTcp::restore(const TcpState& state, ByteView unacknowledged, bool has_finished,
                            Duration round_trip, std::uint32_t client_timestamp) {
  TcpState earlier = state;
  --earlier.acknowledged;
  ++earlier.client_window;
  constexpr std::array<std::uint8_t, 1> kByte{};  // in a segment of its own, since only whole ones are timed
  UniqueFd socket = restore_sent(earlier, {kByte, unacknowledged}, has_finished);
  if (!socket) return {};
  const auto then = static_cast<std::uint32_t>(state.timestamp.value() - round_trip / 1ms);
  packet::TcpPacket segment = next_from_client(state, packet::kAck);
  segment.options.timestamps = {client_timestamp, then};
  write(packet::build_tcp(segment));
  return socket;
}

void KernelTcp::repeat_clients_fin(const TcpState& state) const {
  write(packet::build_tcp(next_from_client(state, packet::kAck | packet::kFin)));
}

std::optional<TcpState> KernelTcp::retire(int socket, TcpState state) {
  return holds_no_bytes(socket) ? freeze(socket, state) : std::nullopt;
}

bool KernelTcp::is_busy(int socket) {
  return queued(socket, SIOCOUTQNSD) > 0 || queued(socket, SIOCOUTQ) > kMostParkedBytes;
}

std::optional<TcpState> KernelTcp::park(int socket, TcpState state, std::string& unacknowledged) {
  auto frozen = is_busy(socket) || queued(socket, SIOCINQ) > 0 ? std::nullopt : freeze(socket, state);
  if (!frozen) return std::nullopt;
  std::array<char, size_t{2} * kMostParkedBytes> bytes;  // the first segment may be partly acknowledged
  const ssize_t count = ::recv(socket, bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
  if (count < 0 || count > std::ssize(bytes)) return std::nullopt;
  unacknowledged.assign(bytes.data(), count);
  frozen->acknowledged -= count;
  return frozen;
}

std::optional<TcpState> KernelTcp::peek(int socket, TcpState state, std::string& unacknowledged) {
  if (queued(socket, SIOCOUTQ) == 0) return std::nullopt;
  const std::optional<TcpState> seen = park(socket, state, unacknowledged);
  set(socket, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  return seen;
}

void KernelTcp::write(ByteView packet) const {
  // A packet that the device will not take is lost like any other.
  [[maybe_unused]] const ssize_t size = ::write(device_.get(), packet.data(), packet.size());
}

ByteView KernelTcp::read() {
  const ssize_t size = ::read(device_.get(), buffer_.data(), buffer_.size());
  return ByteView(buffer_).first(std::clamp<ssize_t>(size, 0, std::ssize(buffer_)));
}

}  // namespace seawall::flows
