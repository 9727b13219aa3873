// Nodes on a network in memory, with virtual time, delay, loss and broken paths.
#pragma once

#include <map>
#include <set>

#include "mesh/transport.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::mesh {

class SimulatedNetwork {
 public:
  struct Packet {
    std::string from;
    std::string to;
    Bytes bytes;
  };

  explicit SimulatedNetwork(const test::MeshShape& shape, std::uint64_t seed = 1)
      : files(shape), random_(seed) {
    for (const auto& entry : std::filesystem::directory_iterator(files.profiles())) {
      const std::string name = entry.path().filename();
      if (name.find('-') != std::string::npos) start(name);
    }
  }

  /// Starts a node, or starts it again.
  Lane& start(const std::string& name, wire::Dialect dialect = {}) {
    const auto profile = identity::Profile::load(files.directories(name).config);
    const Endpoint endpoint{profile.mesh.find_member(config::node_id(name))->address,
                            profile.mesh.ports.mesh};
    names_[endpoint] = name;
    Host& host = hosts_[name];
    host.endpoint = endpoint;
    host.next_poll = now;
    host.lanes.clear();
    host.transport = std::make_unique<Transport>(profile, endpoint, shell(name, host.next_poll), dialect);
    return host.transport->main_lane();
  }

  /// Starts another lane of a node, or starts it again.
  Lane& start_lane(const std::string& name, LaneId id) {
    Guest& guest = hosts_.at(name).lanes[id.value];
    guest.next_poll = now;
    guest.lane = std::make_unique<Lane>(transport(name).open_lane(id), shell(name, guest.next_poll));
    return *guest.lane;
  }

  Transport& transport(const std::string& name) { return *hosts_.at(name).transport; }
  Lane& operator[](const std::string& name) { return transport(name).main_lane(); }

  void inject(const Packet& packet) {
    const auto& lanes = hosts_.at(packet.to).lanes;
    const auto guest = lanes.find(packet.bytes[wire::kLaneOffset]);
    Lane& lane = guest == lanes.end() ? (*this)[packet.to] : *guest->second.lane;
    lane.prefetch(packet.bytes);
    lane.receive(hosts_.at(packet.from).endpoint, packet.bytes, now);
  }

  /// Returns whether `done` came true in time.
  bool run_for(Duration span, const std::function<bool()>& done = [] { return false; }) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      while (!in_flight_.empty() && in_flight_.begin()->first <= now)
        inject(in_flight_.extract(in_flight_.begin()).mapped());
      for (auto& [name, host] : hosts_) {
        if (host.next_poll <= now) host.next_poll = host.transport->poll(now);
        for (auto& [id, guest] : host.lanes) {
          if (guest.next_poll > now) continue;
          ++lane_polls;
          guest.next_poll = guest.lane->poll(now).value_or(Instant::max());
        }
      }
      if (done()) return true;
    }
    return false;
  }

  test::LoopbackMesh files;
  Instant now{1000s};
  Duration delay = 20ms;
  Duration jitter = 0ms;
  double loss = 0;
  std::set<std::pair<std::string, std::string>> cut;  ///< From, to.
  std::function<void(const Packet&)> tap;
  size_t lane_polls = 0;  ///< Of all but the main lanes.

 private:
  struct Guest {
    std::unique_ptr<Lane> lane;
    Instant next_poll;
  };
  struct Host {
    std::unique_ptr<Transport> transport;
    std::map<std::uint8_t, Guest> lanes;
    Endpoint endpoint;
    Instant next_poll;
  };

  Lane::Shell shell(const std::string& name, Instant& next_poll) {
    return {
        .transmit = [this, name](const Endpoint& to, ByteView bytes) { send(name, names_.at(to), bytes); },
        .request_poll = [this, &next_poll] { next_poll = now; }};
  }

  void send(const std::string& from, const std::string& to, ByteView bytes) {
    Packet packet{from, to, {bytes.begin(), bytes.end()}};
    if (tap) tap(packet);
    if (cut.contains({from, to}) || random_.chance(loss)) return;
    in_flight_.emplace(now + delay + Duration(random_.below(jitter.count() + 1)), std::move(packet));
  }

  Random random_;
  std::map<std::string, Host> hosts_;
  std::map<Endpoint, std::string> names_;
  std::multimap<Instant, Packet> in_flight_;
};

}  // namespace seawall::mesh
