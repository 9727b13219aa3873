#include "tests/flows/rig.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "base/asio_address.hpp"
#include "base/error.hpp"

namespace seawall::flows {
namespace {

const Endpoint kService = *Endpoint::parse("203.0.113.1:443");
const Endpoint kIpv6Service = *Endpoint::parse("[2001:db8::1]:443");

config::Member member(config::Role role, const std::string& name, double longitude) {
  return {.name = name, .id = config::node_id(name), .role = role, .location = {0, longitude}};
}

/// A delayed acknowledgement would come on the kernel's time, at any step of the test.
void acknowledge_now(const UniqueFd& socket) {
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

}  // namespace

Rig::Site::Site(Rig& rig, size_t index)
    : mesh(rig.post, rig.config.sites[index].machines[0], rig.last_run_ = rig.last_run_.next(),
           kThreadsOfASite),
      logic(
          mesh, rig.config, edge, [this](const Arrival& arrival) { arrivals.push_back(arrival); }, rig.now) {
  for (size_t thread = 0; thread < kThreadsOfASite; ++thread) {
    forwarders.push_back(&logic.add_forwarder(lanes.emplace_back(mesh, mesh::packet_lane(thread)),
                                              [this](ByteView ip, Link link) { edge.send({}, ip, link); }));
  }
  edge.on_reset_recent = [this, &rig](RunId run) {
    for (Forwarder* forwarder : forwarders) forwarder->reset_recent(run, rig.now);
  };
}

Rig::Shard::Shard(Rig& rig, Gateway& gateway, size_t index)
    : mesh(gateway.mesh, mesh::packet_lane(index)),
      logic(mesh, rig.config, gateway.supervisor.shards().spent_cookies(index), rig.max_sockets,
            {.admit = [&gateway](const Caller&) { return gateway.admitting; },
             .accept =
                 [&gateway, &rig](Connection made) {
                   gateway.accepted.push_back(
                       {made.id, made.caller, {std::move(made.tcp), rig.now, rig.tcp_kind}});
                 }},
            rig.now) {}

Rig::Gateway::Gateway(Rig& rig, size_t index)
    : mesh(rig.post, *rig.config.gateways()[index], rig.last_run_ = rig.last_run_.next(), rig.shard_count),
      supervisor(mesh, rig.config, rig.disks[index].path() / "flows.log", rig.now),
      shards(rig.start_shards(*this)),
      logic(shards.front()->logic) {
  supervisor.set_room({1, 1}, rig.now);
}

std::vector<std::unique_ptr<Rig::Shard>> Rig::start_shards(Gateway& gateway) {
  std::vector<std::unique_ptr<Shard>> shards(shard_count);
  for (size_t i = 0; i < shards.size(); ++i) shards[i] = std::make_unique<Shard>(*this, gateway, i);
  return shards;
}

void Rig::restart_shard(size_t gateway, size_t index) {
  Gateway& owner = *gateways[gateway];
  const mesh::Address address = owner.shards[index]->mesh.as_peer().address();
  std::erase_if(post.letters, [&](const auto& letter) {
    return letter.from.address() == address || mesh::Address(letter.to, letter.lane) == address;
  });
  owner.shards[index] = std::make_unique<Shard>(*this, owner, index);
  owner.supervisor.shards().handle_lane(owner.shards[index]->mesh.as_peer());
}

Rig::Controller::Controller(Rig& rig, size_t index)
    : mesh(rig.post, rig.config.controllers[index], rig.last_run_ = rig.last_run_.next()),
      witness(mesh, rig.config) {}

Rig::Rig() {
  config.services = {{.name = "pay", .endpoint = kService, .second_address = kIpv6Service.address}};
  for (size_t i = 0; i < kCount; ++i) {
    const auto step = static_cast<double>(i);
    config.sites.push_back({.machines = {{member(config::Role::site, fmt::format("site{}", i), -step)}}});
    config.controllers.push_back({member(config::Role::controller, fmt::format("controller{}", i), 0)});
    config.origins.push_back({.applications = {{"pay", {}}},
                              .gateways = {{member(config::Role::gateway, fmt::format("gateway{}", i), 0)}}});
  }
  outside.set("ipv4/tcp_invalid_ratelimit", "0");  // probes come on virtual time
  outside.configure({"link set uplink addrgenmode none", "address add 198.51.100.7/32 dev uplink",
                     "link set uplink txqueuelen 16384 up", "route add default dev uplink",
                     "address add 2001:db8:c::7/128 dev uplink nodad", "route add ::/0 dev uplink"});
  for (size_t i = 0; i < kCount; ++i) {
    join(controllers.emplace_back(std::make_unique<Controller>(*this, i))->mesh);
    start_gateway(i);
    start_site(i);
  }
  advance(1s);
}

void Rig::start_site(size_t index) {
  kill_site(index);
  sites[index] = std::make_unique<Site>(*this, index);
  join(sites[index]->mesh);
}

void Rig::start_gateway(size_t index) {
  kill_gateway(index);
  gateways[index] = std::make_unique<Gateway>(*this, index);
  join(gateways[index]->mesh);
  for (const auto& shard : gateways[index]->shards)
    gateways[index]->supervisor.shards().handle_lane(shard->mesh.as_peer());
}

void Rig::kill_site(size_t index) {
  sites[index].reset();
  update_reachability();
}

void Rig::kill_gateway(size_t index) {
  gateways[index].reset();
  update_reachability();
}

void Rig::cut_off(NodeId node, bool cut) {
  cut_off_.erase(node);
  if (cut) cut_off_.insert(node);
  update_reachability();
}

void Rig::pause_gateway(size_t index, bool paused) {
  const NodeId node = gateways[index]->mesh.self();
  paused_.erase(node);
  if (paused) paused_.insert(node);
  update_reachability();
}

void Rig::update_reachability() {
  for (const auto& [id, mesh] : post.nodes) {
    for (auto& [other, peer] : mesh->sessions) {
      peer.reachable = post.nodes.contains(other) && !paused_.contains(other) && !cut_off_.contains(id) &&
                       !cut_off_.contains(other);
    }
  }
}

void Rig::join(PaperMesh& mesh) {
  std::erase_if(post.letters, [&](const auto& letter) {
    return letter.to == mesh.self() || letter.from.id == mesh.self();
  });
  for (const auto& [id, other] : post.nodes) {
    const bool both_sites =
        mesh.as_peer().role == config::Role::site && other->as_peer().role == config::Role::site;
    if (other == &mesh || both_sites) continue;
    begin_session(mesh, other->as_peer());
    begin_session(*other, mesh.as_peer());
  }
  update_reachability();
}

void Rig::begin_session(PaperMesh& mesh, const mesh::Peer& peer) {
  mesh.sessions[peer.id] = peer;
  for (size_t i = 0; i < kCount; ++i) {
    if (sites[i] && &sites[i]->mesh == &mesh) sites[i]->logic.handle_session(peer, now);
    if (!gateways[i] || &gateways[i]->mesh != &mesh) continue;
    gateways[i]->supervisor.handle_session(peer, now);
    for (const auto& shard : gateways[i]->shards) shard->logic.handle_lane(peer);
  }
}

void Rig::deliver(const PaperMesh::Letter& letter, Gateway& gateway) {
  if (mesh::is_packet_lane(letter.lane)) {
    gateway.shards.at(mesh::packet_lane_index(letter.lane))
        ->logic.handle(letter.topic, letter.from, letter.payload, now);
  } else if (letter.topic == mesh::Topic::directory) {
    gateway.supervisor.handle_directory(letter.from, letter.payload, now);
  } else if (letter.topic == mesh::Topic::flows &&
             gateway.supervisor.shards().handle_report(letter.from, letter.payload)) {
    gateway.supervisor.shards().publish();
    if (spreads_at_once) gateway.supervisor.publisher().spread();
  }
}

void Rig::deliver(const PaperMesh::Letter& letter, Site& site) {
  if (letter.topic != mesh::Topic::tunnel)
    return site.logic.handle(letter.topic, letter.from, letter.payload, now);
  site.forwarders.at(mesh::packet_lane_index(letter.lane))->handle_frame(letter.from, letter.payload, now);
}

bool Rig::deliver_letters() {
  bool any = false;
  std::deque<PaperMesh::Letter> held;
  for (; !post.letters.empty(); post.letters.pop_front()) {
    const PaperMesh::Letter& letter = post.letters.front();
    const bool is_local = letter.to == letter.from.id;
    const bool cut = !is_local && (cut_off_.contains(letter.to) || cut_off_.contains(letter.from.id));
    if (paused_.contains(letter.to) || (cut && letter.reliable) || (!is_local && delays(letter))) {
      held.push_back(letter);
    } else if (!cut) {
      any = true;
      for (size_t i = 0; i < kCount; ++i) {
        if (sites[i] && sites[i]->mesh.self() == letter.to) deliver(letter, *sites[i]);
        if (gateways[i] && gateways[i]->mesh.self() == letter.to) deliver(letter, *gateways[i]);
      }
    }
  }
  post.letters = std::move(held);
  return any;
}

bool Rig::carry_packets() {
  const size_t before = from_clients.size() + to_clients.size();
  Bytes buffer(2000);
  for (ssize_t size; (size = ::read(device_.get(), buffer.data(), buffer.size())) > 0;) {
    const Bytes ip = from_clients.emplace_back(buffer.begin(), buffer.begin() + size);
    const auto segment = packet::parse_tcp(ip);
    if (const auto site = segment ? route(*segment) : std::nullopt) inject(*site, ip);
  }
  for (size_t i = 0; i < kCount; ++i) {
    if (gateways[i] && !paused_.contains(gateways[i]->mesh.self())) {
      for (const auto& shard : gateways[i]->shards) {
        shard->logic.connections().pump(now);
        shard->logic.report();
      }
      gateways[i]->supervisor.shards().publish();
      if (spreads_at_once) gateways[i]->supervisor.publisher().spread();
    }
    if (!sites[i]) continue;
    for (const Bytes& ip : std::exchange(sites[i]->edge.sent, {})) {
      to_clients.push_back(ip);
      if (delivers(ip)) check_errno(::write(device_.get(), ip.data(), ip.size()), "deliver a packet");
    }
  }
  return from_clients.size() + to_clients.size() > before;
}

void Rig::inject(size_t site, ByteView ip) {
  if (!sites[site]) return;
  const auto clean = sites[site]->edge.filter(ip);
  if (!clean) return;
  const mesh::Address lane = lane_of(sites[site]->mesh, sites[site]->mesh.self(), clean->flow);
  sites[site]->forwarders[mesh::packet_lane_index(lane.lane)]->handle_packet(*clean, now);
}

void Rig::settle() {
  for (bool busy = true; busy;) {
    busy = carry_packets();
    busy |= deliver_letters();
  }
}

void Rig::advance(Duration span) {
  for (const Instant end = now + span; now < end; settle()) {
    now += SiteLogic::kTickPeriod;
    const bool slow_tick = ++ticks_ % (GatewayLogic::kTickPeriod / SiteLogic::kTickPeriod) == 0;
    for (size_t i = 0; i < kCount; ++i) {
      if (sites[i]) sites[i]->logic.tick(now);
      if (gateways[i] && !paused_.contains(gateways[i]->mesh.self())) {
        for (const auto& shard : gateways[i]->shards) shard->logic.tick(now, idle_share);
        if (slow_tick) gateways[i]->supervisor.tick(now);
      }
      if (slow_tick && i < controllers.size()) controllers[i]->witness.tick();
    }
  }
}

bool Rig::eventually(const std::function<bool()>& condition) {
  for (const Instant limit = Clock::now() + 30s; Clock::now() < limit; std::this_thread::sleep_for(200us)) {
    // Virtual time may stand still, and the clients' kernel would miss the acknowledgements that are delayed.
    for (const auto& gateway : gateways) {
      if (!gateway || paused_.contains(gateway->mesh.self())) continue;
      for (const auto& shard : gateway->shards) shard->logic.connections().tcp().tick(now);
    }
    settle();
    if (condition()) return true;
  }
  return false;
}

bool Rig::in_real_time(const std::function<bool()>& condition) {
  return eventually([&, began = Clock::now(), virtually_began = now] {
    if (now - virtually_began < Clock::now() - began) advance(SiteLogic::kTickPeriod);
    return condition();
  });
}

packet::Flow Rig::flow_from(std::uint16_t port) const {
  const Endpoint& service = over_ipv6 ? kIpv6Service : kService;
  return {packet::address_of(*IpAddress::parse(over_ipv6 ? "2001:db8:c::7" : "198.51.100.7")),
          packet::address_of(service.address), port, service.port};
}

UniqueFd Rig::dial(std::uint16_t port) {
  using SocketAddress = boost::asio::ip::tcp::endpoint;
  const auto to = to_asio<SocketAddress>(over_ipv6 ? kIpv6Service : kService);
  UniqueFd socket = outside.open_socket(SOCK_STREAM, to.protocol().family());
  const int on = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  const SocketAddress from(to.protocol(), port);
  check_errno(::bind(socket.get(), from.data(), from.size()), "bind a client");
  std::ignore = ::connect(socket.get(), to.data(), to.size());
  pollfd connected = {.fd = socket.get(), .events = POLLOUT};
  EXPECT_TRUE(eventually([&] { return ::poll(&connected, 1, 0) > 0; }));
  return socket;
}

Rig::Call Rig::call(size_t gateway, std::uint16_t port) {
  Call made{dial(port)};
  say(made.client, "?");
  auto& accepted = gateways[gateway]->accepted;
  if (!eventually([&] { return !accepted.empty(); })) throw Error("the gateway accepted nothing");
  made.server = std::move(accepted.front());
  accepted.pop_front();
  char first = 0;
  EXPECT_EQ(made.server.socket.read({&first, 1}), 1);
  EXPECT_TRUE(carries(made.server.socket, made.client, "!"));
  acknowledge_now(made.client);
  settle();
  return made;
}

void Rig::vanish(UniqueFd& client) {
  const int on = 1;
  ASSERT_EQ(::setsockopt(client.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on), 0);
  client = {};
}

Rig::Call Rig::replace_elsewhere(Call& old) {
  vanish(old.client);
  gateways[0]->supervisor.set_room({}, now);
  settle();
  return call(1, old.server.caller.client.port);
}

bool Rig::carries(AnySocket from, AnySocket to, const std::string& text) {
  std::string_view unsent = text;
  std::string received;
  std::string buffer(size_t{1} << 16, '\0');
  bool broken = false;
  const bool finished = eventually([&] {
    unsent.remove_prefix(std::max<ssize_t>(from.write(unsent), 0));
    ssize_t size = 0;
    while ((size = to.read(buffer)) > 0) received.append(buffer, 0, size);
    broken = size == 0 || errno != EAGAIN;
    return broken || received.size() >= text.size();
  });
  return finished && !broken && received == text;
}

bool Rig::converses(const Call& call) {
  if (!carries(call.client, call.server.socket, "request") ||
      !carries(call.server.socket, call.client, "answer"))
    return false;
  acknowledge_now(call.client);
  settle();
  return true;
}

void Rig::say(AnySocket socket, std::string_view text) {
  EXPECT_EQ(socket.write(text), std::ssize(text));
}

}  // namespace seawall::flows
