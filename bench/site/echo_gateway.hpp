// A gateway that publishes its share of the flows, and answers each packet with one of the same size. To the
// site it has many shards. They share one thread and one socket here, so that the cores are left to the site.
#pragma once

#include <deque>
#include <thread>

#include "flows/directory/publisher.hpp"
#include "mesh/transport.hpp"
#include "mesh/udp_socket.hpp"

namespace seawall::bench {

constexpr std::uint32_t kGateways = 6;

class EchoGateway {
 public:
  EchoGateway(const identity::Profile& profile, std::uint32_t index, size_t shards);

 private:
  void run(const std::stop_token& stop);
  void echo(mesh::Lane& shard, const mesh::Peer& from, ByteView payload);
  void churn();
  mesh::Lane::Shell shell(size_t lane);

  std::uint32_t next_to_close_;
  Endpoint local_;
  mesh::UdpSocket socket_;
  std::array<bool, mesh::kMaxLanes> wants_poll_{};
  mesh::Transport transport_;
  std::deque<mesh::Lane> shards_;
  flows::Directory others_{[](const auto&, const auto&, bool) {}};
  flows::Publisher publisher_{transport_.main_lane(), others_};
  std::jthread thread_;
};

}  // namespace seawall::bench
