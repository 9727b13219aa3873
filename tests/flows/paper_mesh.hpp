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
    mesh::Topic topic;
    Bytes payload;
    bool reliable = false;
  };
  struct Post {
    std::deque<Letter> letters;
    std::map<mesh::NodeId, PaperMesh*> nodes;
  };

  PaperMesh(Post& post, const config::Member& member, mesh::RunId run)
      : post_(post), as_peer_{.id = member.id, .role = member.role, .run = run, .reachable = true} {
    post_.nodes[member.id] = this;
  }
  PaperMesh(const PaperMesh&) = delete;
  ~PaperMesh() override { post_.nodes.erase(self()); }

  [[nodiscard]] const mesh::Peer& as_peer() const { return as_peer_; }
  std::map<mesh::NodeId, mesh::Peer> sessions;
  Duration lag{};

  [[nodiscard]] mesh::NodeId self() const override { return as_peer_.id; }
  [[nodiscard]] mesh::RunId run() const override { return as_peer_.run; }
  [[nodiscard]] const mesh::Peer* find_peer(mesh::NodeId id) const override {
    const auto found = sessions.find(id);
    return found == sessions.end() ? nullptr : &found->second;
  }
  [[nodiscard]] std::vector<mesh::Peer> peers(config::Role role) const override {
    std::vector<mesh::Peer> found;
    for (const auto& [id, peer] : sessions) {
      if (peer.role == role) found.push_back(peer);
    }
    return found;
  }
  void send_datagram(mesh::NodeId to, mesh::Topic topic, ByteView payload) override {
    post_.letters.push_back({as_peer_, to, topic, {payload.begin(), payload.end()}});
  }
  void send_message(mesh::NodeId to, mesh::Topic topic, ByteView payload) override {
    post_.letters.push_back({as_peer_, to, topic, {payload.begin(), payload.end()}, true});
  }
  [[nodiscard]] size_t backlog_bytes(mesh::NodeId, mesh::Topic) const override { return 0; }
  [[nodiscard]] Duration input_lag(Instant) const override { return lag; }
  // The logic under test is handed its letters directly.
  void on_receive(mesh::Topic, Handler) override {}
  void on_session(SessionHandler) override {}

 private:
  Post& post_;
  mesh::Peer as_peer_;
};

}  // namespace seawall::flows
