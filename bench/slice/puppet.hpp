// A puppet has a real transport, and sends the two real nodes what a site or gateway at full load would.
// Puppets do not talk to each other, so their cost grows only with their number.
#pragma once

#include <deque>

#include "bench/slice/script.hpp"
#include "flows/directory/publisher.hpp"
#include "mesh/udp_mesh.hpp"

namespace seawall::bench {

constexpr config::NodeId kRealGateway = config::node_id("gateway-0");
constexpr config::NodeId kRealSite = config::node_id("site-0");

/// Adds the whole round trip to what the puppets of one loop send.
class DelayLine {
 public:
  explicit DelayLine(Loop& loop) : ticker_(loop, 1ms, [this](Instant now) { release(now); }) {}

  mesh::Lane::Shell wrap(mesh::Lane::Shell& inner, Duration delay);

 private:
  struct Packet {
    Instant due;
    mesh::Lane::Shell* shell;
    Endpoint to;
    Bytes bytes;
  };
  void release(Instant now);

  std::map<Duration, std::deque<Packet>> lines_;
  Ticker ticker_;
};

class Puppet {
 public:
  /// `index` counts the nodes of its role.
  Puppet(Loop& loop, DelayLine& line, const Path& folder, Duration round_trip, int index,
         const Script& script);

  mesh::Lane& mesh() { return transport_.main_lane(); }
  /// That the real gateway has published. Only the first site counts them.
  [[nodiscard]] size_t opened_flows() const { return published_; }

 private:
  void send(config::NodeId to, mesh::Topic topic, const google::protobuf::MessageLite& message);
  /// In a phase of its own.
  void every(Duration period, std::function<void()> work);
  [[nodiscard]] packet::Flow flow(std::uint32_t number) const;
  /// How many connections it should open now.
  std::uint32_t take_owed();

  void play_member();
  void play_site();
  void play_clients();
  void play_directory();
  void play_gateway();

  Loop& loop_;
  const Script& script_;
  int index_;
  identity::Profile profile_;
  Random random_;
  mesh::SocketGroup sockets_;
  mesh::UdpShell shell_;
  mesh::Lane::Shell hooks_;
  mesh::Transport transport_;
  flows::Directory others_{[this](const auto&, const auto&, bool added) { published_ += added ? 1 : 0; }};
  flows::Publisher publisher_{mesh(), others_};
  std::deque<Timer> timers_;
  std::atomic<size_t> published_ = 0;
  std::uint32_t opened_ = 0;
  std::uint64_t beacons_ = 0;
  size_t told_ = 0;
  double owed_ = 0;
  Instant last_owed_ = Clock::now();
};

}  // namespace seawall::bench
