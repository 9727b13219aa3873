#include "flows/gateway/tcp_stack.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <filesystem>

#include "base/address.hpp"
#include "base/error.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// Entering the namespace costs more than a socket does, so sockets are made in batches.
constexpr size_t kSocketBatch = 16;

template <class Value>
bool set(int socket, int option, const Value& value) {
  return ::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value) == 0;
}

bool apply_to(int (*call)(int, const sockaddr*, socklen_t), int socket, std::uint32_t address,
              std::uint16_t port) {
  const sockaddr_in name = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
  return call(socket, reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

bool restore_options(int socket, const Handshake& handshake, const packet::TcpPacket& first) {
  const filter::CookieOptions agreed = handshake.cookie.options();
  const bool scaled = agreed.window_scale != filter::kNoWindowScale;
  const std::uint32_t client_scale = scaled ? agreed.window_scale : 0;
  const std::uint32_t our_scale = scaled ? filter::kServerWindowScale : 0;

  std::vector<tcp_repair_opt> options = {{TCPOPT_MAXSEG, agreed.mss},
                                         {TCPOPT_WINDOW, client_scale | our_scale << 16}};
  if (agreed.sack) options.push_back({TCPOPT_SACK_PERMITTED, 0});
  if (first.options.timestamps) options.push_back({TCPOPT_TIMESTAMP, 0});
  const std::uint32_t client_window = std::uint32_t{first.window} << client_scale;
  const tcp_repair_window window = {.snd_wl1 = handshake.client_isn,
                                    .snd_wnd = client_window,
                                    .max_window = client_window,
                                    .rcv_wnd = filter::kServerWindow,
                                    .rcv_wup = handshake.client_isn + 1};
  return ::setsockopt(socket, IPPROTO_TCP, TCP_REPAIR_OPTIONS, options.data(),
                      std::span(options).size_bytes()) == 0 &&
         set(socket, TCP_TIMESTAMP, handshake.cookie.timestamp()) && set(socket, TCP_REPAIR_WINDOW, window);
}

}  // namespace

TcpStack::TcpStack()
    : network_(NetworkNamespace::create()),
      device_(network_.add_device("tunnel", Framing::ip)),
      buffer_(kMaxPacketBytes) {
  // MTU probing is for paths whose "too big" errors never arrive. The kernel takes lost acknowledgements for
  // such a path too, and without a floor would shrink the segments to 48 bytes. This one fits an MTU of 576.
  network_.set("ipv4/tcp_mtu_probing", "1");
  network_.set("ipv4/tcp_retries1",
               "2");  // so it begins after 1.4 s, well before the answer counts as stalled
  network_.set("ipv4/tcp_mtu_probe_floor", "512");
  network_.set("ipv4/tcp_slow_start_after_idle", "0");
  network_.set("ipv4/tcp_no_metrics_save", "1");
  // A flood fills the way in and not the way out, so an answer should neither wait for acknowledgements nor
  // back off for long when they are lost. The counts keep the usual patience, of minutes, at the shorter gap.
  if (std::filesystem::exists("/proc/sys/net/ipv4/tcp_rto_max_ms")) {  // from Linux 6.15
    network_.set("ipv4/tcp_rto_max_ms", "2000");
    network_.set("ipv4/tcp_retries2", "120");
    network_.set("ipv4/tcp_orphan_retries", "50");
  }
  network_.configure({"link set tunnel addrgenmode none",
                      fmt::format("link set tunnel mtu {} txqueuelen 16384 up", kMaxPacketBytes),
                      "route add default dev tunnel initcwnd 32 congctl bbr"});
}

void TcpStack::serve(std::uint32_t address) {
  if (!addresses_.insert(address).second) return;
  network_.configure({fmt::format("address add {}/32 dev tunnel", IpAddress::from_v4(address).to_string())});
}

UniqueFd TcpStack::adopt(const Handshake& handshake, const packet::TcpPacket& first) {
  const packet::Flow& flow = handshake.flow;
  serve(flow.service);
  UniqueFd socket = take_socket();
  const int fd = socket.get();
  const bool adopted =
      socket && set(fd, TCP_REPAIR, TCP_REPAIR_ON) &&
      set<int>(fd, TCP_MAXSEG, handshake.cookie.options().mss) &&
      set<int>(fd, TCP_REPAIR_QUEUE, TCP_SEND_QUEUE) &&
      set(fd, TCP_QUEUE_SEQ, handshake.cookie.value() + 1) &&
      set<int>(fd, TCP_REPAIR_QUEUE, TCP_RECV_QUEUE) && set(fd, TCP_QUEUE_SEQ, handshake.client_isn + 1) &&
      apply_to(::bind, fd, flow.service, flow.service_port) &&
      apply_to(::connect, fd, flow.client, flow.client_port) && restore_options(fd, handshake, first) &&
      set(fd, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP) && set(fd, TCP_NODELAY, 1);
  return adopted ? std::move(socket) : UniqueFd();
}

UniqueFd TcpStack::take_socket() {
  if (spare_sockets_.empty()) {
    try {
      network_.visit([&] {
        while (spare_sockets_.size() < kSocketBatch) {
          UniqueFd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
          if (!socket) return;
          spare_sockets_.push_back(std::move(socket));
        }
      });
    } catch (const Error&) {
      return {};  // no descriptor is left even for the way back
    }
  }
  if (spare_sockets_.empty()) return {};
  UniqueFd socket = std::move(spare_sockets_.back());
  spare_sockets_.pop_back();
  return socket;
}

void TcpStack::write(ByteView packet) const {
  // A packet that the device will not take is lost like any other.
  [[maybe_unused]] const ssize_t size = ::write(device_.get(), packet.data(), packet.size());
}

ByteView TcpStack::read() {
  const ssize_t size = ::read(device_.get(), buffer_.data(), buffer_.size());
  return ByteView(buffer_).first(std::clamp<ssize_t>(size, 0, std::ssize(buffer_)));
}

}  // namespace seawall::flows
