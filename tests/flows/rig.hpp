// Real kernel sockets at both ends, and the product's own logic between them on virtual time.
//
//   clients ── TUN ──▶ site 0, 1 or 2 ══ paper mesh ══ gateway 0, 1 or 2 ── TUN ── accepted sockets
//                                                      three controllers, as witnesses
//
// Each gateway is an origin of its own. All round trips are equal, so gateway 0 comes first.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "flows/gateway/gateway_logic.hpp"
#include "flows/shard/shard_logic.hpp"
#include "flows/site/site_logic.hpp"
#include "tests/flows/paper_edge.hpp"
#include "tests/flows/paper_mesh.hpp"
#include "tests/flows/server_socket.hpp"

namespace seawall::flows {

class Rig : public testing::Test {
 protected:
  static constexpr size_t kCount = 3;
  static constexpr size_t kThreadsOfASite = 2;

  struct Accepted {
    FlowId id;
    Caller caller;
    ServerSocket socket;
  };
  struct Site {
    Site(Rig& rig, size_t index);
    PaperMesh mesh;
    PaperEdge edge;
    std::vector<Arrival> arrivals;
    SiteLogic logic;
    std::deque<PaperMesh> lanes;
    std::vector<Forwarder*> forwarders;
  };
  struct Gateway;
  struct Shard {
    Shard(Rig& rig, Gateway& gateway, size_t index);
    PaperMesh mesh;
    ShardLogic logic;
  };
  struct Gateway {
    Gateway(Rig& rig, size_t index);
    PaperMesh mesh;
    bool admitting = true;
    std::deque<Accepted> accepted;
    GatewayLogic supervisor;
    std::vector<std::unique_ptr<Shard>> shards;
    ShardLogic& logic;  ///< Of the first shard, which must not be restarted.
  };
  struct Controller {
    Controller(Rig& rig, size_t index);
    PaperMesh mesh;
    Witness witness;
  };
  /// Both ends of one connection.
  struct Call {
    UniqueFd client;
    Accepted server;
  };

  Rig();

  /// Each replaces the node if it is running.
  void start_site(size_t index);
  void start_gateway(size_t index);
  void restart_shard(size_t gateway, size_t index);
  void kill_site(size_t index);
  void kill_gateway(size_t index);
  /// A node that is cut off runs on. A paused one does not, and its letters wait.
  void cut_off(NodeId node, bool cut);
  void pause_gateway(size_t index, bool paused);

  /// Carries packets and letters until there are none.
  void settle();
  void advance(Duration span);
  /// Settles until the condition holds, giving the kernels' own timers up to half a minute.
  [[nodiscard]] bool eventually(const std::function<bool()>& condition);
  /// The same, while virtual time runs about as fast as the kernels' clocks.
  [[nodiscard]] bool in_real_time(const std::function<bool()>& condition);

  /// The flow of a client that dials from that port.
  [[nodiscard]] packet::Flow flow_from(std::uint16_t port) const;
  /// Connects, and sends nothing.
  UniqueFd dial(std::uint16_t port = 0);
  /// Connects, and has one exchange with the gateway.
  Call call(size_t gateway = 0, std::uint16_t port = 0);
  /// Closes without a packet, as a NAT forgets.
  static void vanish(UniqueFd& client);
  /// Leaves the flow at gateway 0 open, and connects from the same port to gateway 1.
  Call replace_elsewhere(Call& old);
  /// Whether `text`, written to one socket, comes out of the other unchanged.
  [[nodiscard]] bool carries(AnySocket from, AnySocket to, const std::string& text);
  [[nodiscard]] bool converses(const Call& call);
  /// An ICMP error comes out as a segment with nothing in it.
  static packet::TcpPacket segment_of(ByteView ip) {
    return packet::parse_tcp(ip).value_or(packet::TcpPacket());
  }
  static void say(AnySocket socket, std::string_view text);
  static bool was_reset(AnySocket socket) { return socket.was_reset(); }
  void inject(size_t site, ByteView ip);

  bool over_ipv6 = false;  ///< For clients that dial from now on.
  TcpKind tcp_kind = TcpKind::hybrid;
  bool spreads_at_once = true;  ///< Or a flow is known only to its gateway's keeper until the next beacon.
  double idle_share = 1;
  size_t max_sockets = 10'000;
  config::MeshConfig config;
  std::uint8_t shard_count = 1;  ///< For gateways that start from now on.
  Instant now = Instant(1h);
  NetworkNamespace outside = NetworkNamespace::create();
  std::array<TempDirectory, kCount> disks;
  PaperMesh::Post post;
  std::array<std::unique_ptr<Site>, kCount> sites;
  std::array<std::unique_ptr<Gateway>, kCount> gateways;
  std::vector<std::unique_ptr<Controller>> controllers;

  /// The site that a client's packet reaches, if any.
  std::function<std::optional<size_t>(const packet::TcpPacket&)> route = [](const auto&) { return 0; };
  /// Whether a site's packet reaches the client.
  std::function<bool(ByteView)> delivers = [](ByteView) { return true; };
  /// Whether a letter is held up, with all that follow it on its way.
  std::function<bool(const PaperMesh::Letter&)> delays = [](const auto&) { return false; };
  std::vector<Bytes> from_clients;
  std::vector<Bytes> to_clients;

 private:
  std::vector<std::unique_ptr<Shard>> start_shards(Gateway& gateway);
  void deliver(const PaperMesh::Letter& letter, Site& site);
  void deliver(const PaperMesh::Letter& letter, Gateway& gateway);
  void join(PaperMesh& mesh);
  void begin_session(PaperMesh& mesh, const mesh::Peer& peer);
  void update_reachability();
  bool deliver_letters();
  bool carry_packets();

  UniqueFd device_ = outside.add_device("uplink", Framing::ip);
  std::set<NodeId> cut_off_;
  std::set<NodeId> paused_;
  mesh::RunId last_run_;
  std::uint64_t ticks_ = 0;
};

struct Stack {
  TcpKind kind = TcpKind::hybrid;
  bool is_ipv6 = false;
};

/// Runs each test several times. Instantiate it with kEitherTcp or kEitherTcpAndFamily.
class RigOnEitherTcp : public Rig, public testing::WithParamInterface<Stack> {
 protected:
  RigOnEitherTcp() {
    tcp_kind = GetParam().kind;
    over_ipv6 = GetParam().is_ipv6;
  }
};

inline const auto kEitherTcp = testing::Values(Stack{TcpKind::hybrid}, Stack{TcpKind::kernel});
inline const auto kEitherTcpAndFamily =
    testing::Values(Stack{TcpKind::hybrid}, Stack{TcpKind::kernel}, Stack{TcpKind::hybrid, true});

inline std::ostream& operator<<(std::ostream& out, const Stack& stack) {
  return out << (stack.kind == TcpKind::kernel ? "kernel" : "hybrid") << (stack.is_ipv6 ? "_on_ipv6" : "");
}

}  // namespace seawall::flows
