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
constexpr Duration kBfdDetection = 1s;

}  // namespace

BgpSpeakers::BgpSpeakers(const Layout& layout, const NetworkNamespace& routers, Handler on_change)
    : layout_(layout),
      on_change_(std::move(on_change)),
      listener_(routers.open_socket(SOCK_STREAM)),
      held_(layout.cable_count()) {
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
    end_silent_sessions();
    waits.clear();
    for (const auto& [cable, peer] : peers_) waits.push_back({.fd = peer.socket.get(), .events = POLLIN});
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

void BgpSpeakers::miss_bfd(CableIndex cable) {
  const std::scoped_lock lock(mutex_);
  bfd_expiries_.emplace(Clock::now() + kBfdDetection, cable);
}

void BgpSpeakers::end_silent_sessions() {
  const std::scoped_lock lock(mutex_);
  while (!bfd_expiries_.empty() && bfd_expiries_.begin()->first <= Clock::now()) {
    const CableIndex cable = bfd_expiries_.extract(bfd_expiries_.begin()).mapped();
    peers_.erase(cable);
    hold(cable, {});
  }
}

void BgpSpeakers::add_peer(UniqueFd socket) {
  const auto cable = layout_.cable_at(traffic::local_endpoint(socket.get()).address.v4());
  if (!cable) return;
  const BgpPeering peering{
      layout_.topology.networks[layout_.topology.links[layout_.link_of(*cable)].neighbour].asn, kMeshAsn,
      Layout::neighbour_address(*cable), layout_.service().address};
  // A site that dials again has restarted, so its old session and routes go.
  auto& peer =
      peers_.insert_or_assign(*cable, Peer{std::move(socket), {peering, Clock::now()}}).first->second;
  serve(*cable, peer, false);
}

bool BgpSpeakers::serve(CableIndex cable, Peer& peer, bool readable) {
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

  connected &= !peer.session.end();
  hold(cable, connected ? Adjacency{true, peer.session.prepends(), peer.session.flows(),
                                    peer.session.prepends(internet::kIpv6)}
                        : Adjacency{});
  if (connected) return true;
  spdlog::info("BGP between {} and {} ended: {}", layout_.stations()[layout_.station_of(cable)].name,
               layout_.topology.links[layout_.link_of(cable)].name,
               peer.session.end().value_or("the connection closed"));
  return false;
}

void BgpSpeakers::hold(CableIndex cable, const Adjacency& adjacency) {
  if (std::exchange(held_[cable], adjacency) != adjacency) on_change_(cable, adjacency, Clock::now());
}

}  // namespace seawall::lab::world
