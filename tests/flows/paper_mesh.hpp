// A mesh without sockets, delay or loss, in which the test decides who is up and when messages arrive.
#pragma once

#include <deque>
#include <map>

#include "mesh/mesh.hpp"

namespace seawall::flows {

class PaperMesh : public mesh::Mesh {
 public:
  struct Letter {
    mesh::Peer from;
    mesh::NodeId to;
    mesh::LaneId lane;
    mesh::Topic topic;
    Bytes payload;
    bool reliable = false;
  };
  struct Post {
    std::deque<Letter> letters;
    std::map<mesh::NodeId, PaperMesh*> nodes;
  };

  PaperMesh(Post& post, const config::Member& member, mesh::RunId run, std::uint8_t packet_lanes = 0)
      : post_(post),
        main_(*this),
        as_peer_{.id = member.id,
                 .role = member.role,
                 .run = run,
                 .reachable = true,
                 .packet_lanes = packet_lanes} {
    post_.nodes[member.id] = this;
  }
  /// Another lane of a node.
  PaperMesh(PaperMesh& main, mesh::LaneId lane) : post_(main.post_), main_(main), as_peer_(main.as_peer_) {
    as_peer_.lane = lane;
    as_peer_.generation = ++main.lanes_started_;
  }
  PaperMesh(const PaperMesh&) = delete;
  ~PaperMesh() override {
    if (this == &main_) post_.nodes.erase(self());
  }

  [[nodiscard]] const mesh::Peer& as_peer() const { return as_peer_; }
  std::map<mesh::NodeId, mesh::Peer> sessions;  ///< The main lane's count for all.
  Duration lag{};                               ///< So does this.

  [[nodiscard]] mesh::NodeId self() const override { return as_peer_.id; }
  [[nodiscard]] mesh::RunId run() const override { return as_peer_.run; }
  [[nodiscard]] mesh::LaneId lane() const override { return as_peer_.lane; }
  [[nodiscard]] std::uint64_t hash_seed() const override { return 0; }
  [[nodiscard]] const mesh::Peer* find_lane(mesh::Address to) const override {
    return to.node == self() ? &main_.as_peer_ : find_peer(to.node);
  }
  [[nodiscard]] const mesh::Peer* find_peer(mesh::NodeId id) const override {
    const auto found = main_.sessions.find(id);
    return found == main_.sessions.end() ? nullptr : &found->second;
  }
  [[nodiscard]] std::vector<mesh::Peer> peers(config::Role role) const override {
    std::vector<mesh::Peer> found;
    for (const auto& [id, peer] : main_.sessions) {
      if (peer.role == role) found.push_back(peer);
    }
    return found;
  }
  void send_datagram(mesh::Address to, mesh::Topic topic, ByteView payload) override {
    post_.letters.push_back({as_peer_, to.node, to.lane, topic, {payload.begin(), payload.end()}});
  }
  void send_message(mesh::Address to, mesh::Topic topic, ByteView payload) override {
    post_.letters.push_back({as_peer_, to.node, to.lane, topic, {payload.begin(), payload.end()}, true});
  }
  [[nodiscard]] size_t backlog_bytes(mesh::Address, mesh::Topic) const override { return 0; }
  [[nodiscard]] Duration input_lag(Instant) const override { return main_.lag; }
  // The logic under test is handed its letters directly.
  void on_receive(mesh::Topic, Handler) override {}
  void on_session(SessionHandler) override {}
  void on_lane(SessionHandler) override {}

 private:
  Post& post_;
  PaperMesh& main_;
  mesh::Peer as_peer_;
  std::uint32_t lanes_started_ = 0;
};

}  // namespace seawall::flows
