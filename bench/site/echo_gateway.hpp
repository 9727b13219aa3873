// A gateway that publishes its share of the flows, and answers each packet with one of the same size. To the
// site it has many shards. They share one thread and one socket here, so that the cores are left to the site.
#pragma once

#include <deque>
#include <thread>

#include "flows/directory/publisher.hpp"
#include "mesh/transport.hpp"
#include "mesh/udp_socket.hpp"

namespace seawall::bench {

struct Gateways {
  std::uint32_t count = 0;
  size_t shards = 0;
  Duration round_trip{};  ///< Only the main lanes' packets are delayed, which is how a site measures it.
  Duration turn{};
};

class EchoGateway {
 public:
  EchoGateway(const identity::Profile& profile, std::uint32_t index, const Gateways& all);

 private:
  struct Delayed {
    Instant due;
    Endpoint to;
    Bytes packet;
  };

  void run(const std::stop_token& stop);
  void echo(mesh::Lane& shard, const mesh::Peer& from, ByteView payload);
  void churn();
  mesh::Lane::Shell shell(size_t lane);

  Gateways all_;
  std::deque<Delayed> delayed_;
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
