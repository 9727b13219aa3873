#include "bench/site/echo_gateway.hpp"

#include "bench/site/clients.hpp"
#include "flows/tunnel.hpp"

namespace seawall::bench {
namespace {

constexpr Duration kChurnPeriod = 9ms;
/// Among all gateways: the mission's 13,000 connections a second.
constexpr std::uint32_t kChurnedFlows = 120;

}  // namespace

EchoGateway::EchoGateway(const identity::Profile& profile, std::uint32_t index, const Gateways& all)
    : all_(all),
      next_to_close_(kActiveFlows + index),
      local_{profile.mesh.gateways()[index]->address, profile.mesh.ports.mesh},
      socket_(local_),
      transport_(profile, local_, shell(0)) {
  for (std::uint32_t number = index; number < kFlows; number += all.count)
    publisher_.open(flow_number(number), 0);
  publisher_.flush();
  transport_.main_lane().on_receive(mesh::Topic::directory, [this](const mesh::Peer& from, ByteView payload) {
    publisher_.handle(from, mesh::decode<flows::v1::DirectoryMessage>(payload).value(), Clock::now());
  });
  transport_.set_packet_lanes(all.shards);
  for (size_t i = 0; i < all.shards; ++i) {
    const mesh::LaneId lane = mesh::packet_lane(i);
    mesh::Lane& shard = shards_.emplace_back(transport_.open_lane(lane), shell(lane.value));
    shard.on_receive(mesh::Topic::tunnel, std::bind_front(&EchoGateway::echo, this, std::ref(shard)));
  }
  thread_ = std::jthread(std::bind_front(&EchoGateway::run, this));
}

mesh::Lane::Shell EchoGateway::shell(size_t lane) {
  return {.transmit =
              [this, lane](const Endpoint& to, ByteView packet) {
                if (lane != 0) return socket_.queue(to, packet, packet[mesh::wire::kLaneOffset]);
                delayed_.push_back({Clock::now() + all_.round_trip, to, Bytes(packet.begin(), packet.end())});
              },
          .request_poll = [this, lane] { wants_poll_[lane] = true; }};
}

void EchoGateway::echo(mesh::Lane& shard, const mesh::Peer& from, ByteView payload) {
  const flows::Frame frame = flows::parse_frame(payload).value();
  if (frame.kind == flows::Frame::Kind::exit) return;
  std::array<std::uint8_t, flows::kMaxPacketBytes> reply;
  std::ranges::copy(frame.ip, reply.begin());
  auto& ip = *reinterpret_cast<packet::Ipv4Header*>(reply.data());
  auto& tcp = *reinterpret_cast<packet::TcpHeader*>(&reply[sizeof ip]);
  std::swap(ip.source, ip.destination);
  std::swap(tcp.source_port, tcp.destination_port);
  flows::send_frame(shard, from.address(),
                    {flows::Frame::Kind::reply, frame.link, ByteView(reply).first(frame.ip.size())});
}

void EchoGateway::churn() {
  for (std::uint32_t i = 0; i < kChurnedFlows / all_.count; ++i, next_to_close_ += all_.count) {
    publisher_.close(flow_number(next_to_close_), 0);
    publisher_.open(flow_number(next_to_close_ + kFlows), 0);
  }
  publisher_.flush();
}

void EchoGateway::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "bench-gateway");
  for (Instant next_churn; !stop.stop_requested();) {
    const Instant now = Clock::now();
    const bool is_behind = socket_.receive([&](const Endpoint& from, ByteView packet) {
      const mesh::LaneId id{packet[mesh::wire::kLaneOffset]};
      (mesh::is_packet_lane(id) ? shards_.at(mesh::packet_lane_index(id)) : transport_.main_lane())
          .receive(from, packet, now);
    });
    if (now >= next_churn) {
      next_churn = std::max(next_churn + kChurnPeriod, now);
      churn();
    }
    transport_.poll(now);
    for (mesh::Lane& shard : shards_) {
      if (std::exchange(wants_poll_[shard.lane().value], false)) shard.poll(now);
    }
    for (; !delayed_.empty() && delayed_.front().due <= Clock::now(); delayed_.pop_front()) {
      const Delayed& first = delayed_.front();
      socket_.queue(first.to, first.packet, first.packet[mesh::wire::kLaneOffset]);
    }
    socket_.flush();
    if (!is_behind) std::this_thread::sleep_until(now + all_.turn);
  }
}

}  // namespace seawall::bench
