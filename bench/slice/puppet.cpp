#include "bench/slice/puppet.hpp"

#include "admission/fairness/weight.hpp"
#include "admission/lease.pb.h"
#include "flows/segments.hpp"
#include "flows/tunnel.hpp"
#include "rollout/wire.pb.h"

namespace seawall::bench {
namespace {

using config::NodeId;
using mesh::Topic;

/// Its mesh.toml has only itself and the real nodes.
identity::Profile trimmed(const Path& folder) {
  identity::Profile profile = identity::Profile::load(folder);
  const auto is_other = [self = config::node_id(profile.self.name)](const config::Member& member) {
    return member.id != self && member.id != kRealGateway && member.id != kRealSite;
  };
  std::erase_if(profile.mesh.sites, [&](const config::Site& site) { return is_other(site.machines[0]); });
  for (config::Origin& origin : profile.mesh.origins) std::erase_if(origin.gateways, is_other);
  profile.mesh.controllers.clear();
  return profile;
}

std::int64_t now_ns() {
  return Clock::now().time_since_epoch().count();
}

}  // namespace

mesh::Lane::Shell DelayLine::wrap(mesh::Lane::Shell& inner, Duration delay) {
  mesh::Lane::Shell outer = inner;
  if (delay == 0s) return outer;
  outer.transmit = [&line = lines_[delay], &inner, delay](const Endpoint& to, ByteView packet) {
    line.push_back({Clock::now() + delay, &inner, to, {packet.begin(), packet.end()}});
  };
  return outer;
}

void DelayLine::release(Instant now) {
  for (auto& [delay, line] : lines_) {
    for (; !line.empty() && line.front().due <= now; line.pop_front())
      line.front().shell->transmit(line.front().to, line.front().bytes);
  }
}

Puppet::Puppet(Loop& loop, DelayLine& line, const Path& folder, Duration round_trip, int index,
               const Script& script)
    : loop_(loop),
      script_(script),
      index_(index),
      profile_(trimmed(folder)),
      random_(stable_hash(profile_.self.name)),
      sockets_(mesh::local_endpoint(profile_)),
      shell_(loop, sockets_.socket_for(mesh::kMainLane),
             [this](Instant now) { return transport_.poll(now); }),
      hooks_(shell_.hooks()),
      transport_(profile_, sockets_.local(), line.wrap(hooks_, round_trip)) {
  shell_.attach(mesh());
  play_member();
  if (profile_.self.role == config::Role::site) {
    play_site();
    if (index == 1) play_clients();
  } else {
    play_directory();
    play_gateway();
  }
}

void Puppet::send(NodeId to, Topic topic, const google::protobuf::MessageLite& message) {
  mesh().send_datagram(to, topic, as_bytes(message.SerializeAsString()));
}

void Puppet::every(Duration period, std::function<void()> work) {
  Instant due = Clock::now() + from_seconds(random_.uniform() * to_seconds(period));
  const auto on_due = [=, this, index = timers_.size(), work = std::move(work)](Instant now) mutable {
    work();
    while (due <= now) due += period;
    timers_[index].set(due);
  };
  timers_.emplace_back(loop_, on_due).set(due);
}

packet::Flow Puppet::flow(std::uint32_t number) const {
  const std::uint64_t bits = Random(stable_hash(profile_.self.name) + number)();
  return {static_cast<std::uint32_t>(bits), 0xcb007101, static_cast<std::uint16_t>(bits >> 32), 80};
}

std::uint32_t Puppet::take_owed() {
  const Duration elapsed = Clock::now() - last_owed_;
  last_owed_ += elapsed;
  owed_ += script_.size.opens_per_s_of_a_gateway() * to_seconds(std::min<Duration>(elapsed, 1s));
  const auto whole = static_cast<std::uint32_t>(owed_);
  owed_ -= whole;
  return whole;
}

void Puppet::play_member() {
  mesh().on_session([this](const mesh::Peer& peer) {
    flows::v1::DirectoryMessage message;
    message.mutable_subscribe()->set_run(peer.run.value);
    if (peer.id == kRealGateway)
      mesh().send_message(peer.id, Topic::directory, as_bytes(message.SerializeAsString()));
  });
  mesh().on_receive(Topic::reservations, [this](const mesh::Peer& from, ByteView bytes) {
    admission::Attestation attestation;
    attestation.set_part(mesh::decode<admission::Reservation>(bytes).value().part());
    mesh().send_message(from.id, Topic::attestations, as_bytes(attestation.SerializeAsString()));
  });
  mesh().on_receive(Topic::renewals, [this](const mesh::Peer& from, ByteView bytes) {
    admission::Testimony testimony;
    testimony.set_sent_at_ns(mesh::decode<admission::Renewal>(bytes).value().sent_at_ns());
    testimony.set_renewed(true);
    testimony.set_nodes(script_.size.sites + script_.size.gateways + 1);
    send(from.id, Topic::testimonies, testimony);
  });
  every(1s, [this] { mesh().send_message(kRealGateway, Topic::hearsay, as_bytes(script_.hearsay)); });
}

void Puppet::play_site() {
  every(200ms, [this] {
    rollout::wire::Ask ask;
    ask.set_run(mesh().run().value);
    ask.set_sent_ns(now_ns());
    ask.set_in_service(true);
    send(kRealGateway, Topic::lease, ask);
  });
  every(2s, [this] {
    for (const size_t size : {1, 1400}) mesh().send_datagram(kRealGateway, Topic::path_probes, Bytes(size));
  });
}

// Each client of the real gateway sends one byte, and resets its connection a hundred clients later.
void Puppet::play_clients() {
  constexpr std::uint32_t kOpenAtOnce = 100;
  mesh().on_receive(Topic::directory, [this](const mesh::Peer&, ByteView bytes) {
    const auto message = mesh::decode<flows::v1::DirectoryMessage>(bytes).value();
    if (message.has_update() && message.update().gateway() == kRealGateway.value)
      others_.apply(message.update(), Clock::now());
  });
  const auto pass_on = [this](flows::Frame::Kind kind, const packet::Flow& to, const Bytes& ip) {
    flows::send_frame(mesh(), flows::lane_of(mesh(), kRealGateway, to), {kind, 0, ip});
  };
  every(2ms, [=, this] {
    if (others_.runs().empty()) return;
    const filter::CookieKeys& keys = others_.runs().begin()->second.keys;
    for (std::uint32_t count = take_owed(); count > 0; --count, ++opened_) {
      const packet::Flow fresh = flow(opened_);
      const auto cookie = filter::Cookie::draft(0, keys.signing, {}).sign(keys.keys[keys.signing], fresh, 0);
      pass_on(flows::Frame::Kind::handshake, fresh,
              packet::build_tcp({.ip = {.source = fresh.client, .destination = fresh.service},
                                 .source_port = fresh.client_port,
                                 .destination_port = fresh.service_port,
                                 .sequence = 1,
                                 .acknowledgement = cookie.value() + 1,
                                 .flags = packet::kAck,
                                 .payload = as_bytes(std::string_view("G"))}));
      const packet::Flow old = flow(opened_ - kOpenAtOnce);
      pass_on(flows::Frame::Kind::segment, old, flows::reset_from_client(old, 2));
    }
  });
}

void Puppet::play_directory() {
  const Size& size = script_.size;
  transport_.set_packet_lanes(6);
  publisher_.set_keys({.keys = {{random_(), random_()}, {random_(), random_()}}});
  const auto held = static_cast<std::uint32_t>(size.connections / size.gateways);
  for (; opened_ < held; ++opened_) publisher_.open(flow(opened_), opened_);
  publisher_.flush();
  mesh().on_session([this](const mesh::Peer& peer) { publisher_.handle_session(peer); });
  mesh().on_receive(Topic::directory, [this](const mesh::Peer& from, ByteView bytes) {
    publisher_.handle(from, mesh::decode<flows::v1::DirectoryMessage>(bytes).value(), Clock::now());
  });
  // The real gateway is the keeper of one puppet. What the others would tell their keepers is left out.
  const bool is_kept = index_ == size.gateways - 1;
  if (is_kept) publisher_.set_keepers({kRealGateway});
  every(10ms, [=, this] {
    for (std::uint32_t count = take_owed(); count > 0; --count, ++opened_) {
      publisher_.open(flow(opened_), opened_);
      publisher_.close(flow(opened_ - held), opened_ - held);
    }
    if (is_kept) publisher_.flush();
  });
  const auto spread = [this] {
    publisher_.flush();
    publisher_.spread();
  };
  every((size.sites + size.gateways) * flows::Publisher::kSpreadGap, spread);
  every(600ms, [=, this] {
    spread();
    flows::v1::GatewayMessage message;
    message.mutable_beacon()->set_number(++beacons_);
    message.mutable_beacon()->set_wanted(1);
    message.mutable_beacon()->set_bearable(1);
    message.mutable_beacon()->set_position(publisher_.run().position);
    send(kRealSite, Topic::gateways, message);
  });
  if (size.regulars > 0)
    every(10s, [this] { mesh().send_message(kRealSite, Topic::gateways, as_bytes(script_.regulars)); });
}

void Puppet::play_gateway() {
  const Size& size = script_.size;
  const int origin = index_ / (size.gateways / 3);
  mesh().on_receive(Topic::lease, [this](const mesh::Peer& from, ByteView bytes) {
    const auto ask = mesh::decode<rollout::wire::Ask>(bytes).value();
    rollout::wire::Answer answer;
    answer.set_run(ask.run());
    answer.set_sent_ns(ask.sent_ns());
    send(from.id, Topic::lease, answer);
  });
  mesh().on_receive(Topic::path_probes, [this](const mesh::Peer& from, ByteView bytes) {
    mesh().send_datagram(from.id, Topic::path_probes, bytes);
  });
  every(1s, [=, this] {
    admission::Reservation reservation;
    reservation.set_origin(fmt::format("origin-{}", origin));
    reservation.set_part(3.0 / size.gateways);
    for (const NodeId to : {kRealGateway, kRealSite})
      mesh().send_message(to, Topic::reservations, as_bytes(reservation.SerializeAsString()));
  });
  every(origin == 0 ? 100ms : 1s, [this] {
    admission::Renewal renewal;
    renewal.set_sent_at_ns(now_ns());
    send(kRealGateway, Topic::renewals, renewal);
  });
  every(100ms, [=, this] {
    admission::Report report;
    report.set_sent_at_ns(now_ns());
    report.set_home(1.2 * size.rps / size.gateways);
    report.mutable_demand()->Resize(admission::kWeights, 0);
    report.set_demand(0, size.rps / size.gateways);
    report.set_connections(size.connections / size.gateways);
    report.set_baseline_age_s(600);
    send(kRealGateway, Topic::cap, report);
  });
  every(500ms, [this] {
    admission::News news = script_.news[told_++ % script_.news.size()];
    for (auto& source : *news.mutable_sources()) source.set_id(source.id() ^ index_);  // clients of its own
    send(kRealGateway, Topic::histories, news);
  });
}

}  // namespace seawall::bench
