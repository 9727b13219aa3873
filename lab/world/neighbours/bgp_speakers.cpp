#include "lab/world/neighbours/bgp_speakers.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::world {
namespace {

constexpr std::uint16_t kBgpPort = 179;
/// Waking for each keepalive of 300 sessions would cost a sixth of a core.
constexpr Duration kStep = 20ms;

}  // namespace

BgpSpeakers::BgpSpeakers(const Layout& layout, const NetworkNamespace& routers, Handler on_change)
    : layout_(layout),
      on_change_(std::move(on_change)),
      listener_(routers.open_socket(SOCK_STREAM)),
      held_(layout.topology.links.size()) {
  const int on = 1;
  ::setsockopt(listener_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (traffic::bind_to(listener_.get(), {IpAddress(), kBgpPort}) != 0) check_errno(-1, "bind BGP's port");
  check_errno(::listen(listener_.get(), SOMAXCONN), "listen for BGP");
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void BgpSpeakers::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "lab-bgp");
  std::vector<pollfd> waits;
  while (!stop.stop_requested()) {
    waits.clear();
    for (const auto& [link, peer] : peers_) waits.push_back({.fd = peer.socket.get(), .events = POLLIN});
    std::this_thread::sleep_for(kStep);
    ::poll(waits.data(), waits.size(), 0);

    auto wait = waits.begin();
    for (auto peer = peers_.begin(); peer != peers_.end(); ++wait) {
      peer = serve(peer->first, peer->second, wait->revents != 0) ? std::next(peer) : peers_.erase(peer);
    }
    while (UniqueFd socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      add_peer(std::move(socket));
    }
  }
}

void BgpSpeakers::add_peer(UniqueFd socket) {
  const auto link = layout_.link_at(traffic::local_endpoint(socket.get()).address.v4());
  if (!link) return;
  const BgpPeering peering{layout_.topology.networks[layout_.topology.links[*link].neighbour].asn, kMeshAsn,
                           Layout::neighbour_address(*link), layout_.service().address};
  // A site that dials again has restarted, so its old session and routes go.
  auto& peer = peers_.insert_or_assign(*link, Peer{std::move(socket), {peering, Clock::now()}}).first->second;
  serve(*link, peer, false);
}

bool BgpSpeakers::serve(LinkIndex link, Peer& peer, bool readable) {
  const Instant now = Clock::now();
  bool connected = true;
  if (readable) {
    std::array<std::uint8_t, 4096> buffer{};
    const ssize_t bytes = ::read(peer.socket.get(), buffer.data(), buffer.size());
    connected = bytes > 0;
    if (connected) peer.session.handle_bytes(ByteView(buffer).first(bytes), now);
  }
  peer.session.handle_time(now);
  if (const Bytes output = peer.session.poll_output(); !output.empty()) {
    connected &= ::send(peer.socket.get(), output.data(), output.size(), MSG_NOSIGNAL) == std::ssize(output);
  }

  hold(link, connected ? peer.session.prepends() : std::nullopt);
  if (connected && !peer.session.end()) return true;
  const internet::Link& cable = layout_.topology.links[link];
  spdlog::info("BGP between {} and {} ended: {}", layout_.topology.sites[cable.site].name, cable.name,
               peer.session.end().value_or("the connection closed"));
  return false;
}

void BgpSpeakers::hold(LinkIndex link, internet::Announcement announcement) {
  if (std::exchange(held_[link], announcement) != announcement) on_change_(link, announcement, Clock::now());
}

}  // namespace seawall::lab::world
