// Tells every site and gateway which flows this gateway opens and closes, and offers them its copies of the
// flows of runs that can no longer speak for themselves.
#pragma once

#include <deque>
#include <set>
#include <string>

#include "flows/directory/directory.hpp"

namespace seawall::flows {

class Publisher {
 public:
  /// `others` is this gateway's copy of the other runs.
  Publisher(mesh::Mesh& mesh, const Directory& others)
      : mesh_(mesh), others_(others), own_{.gateway = mesh.self()} {}

  /// Changes wait for flush().
  void open(const packet::Flow& flow, std::uint32_t cookie);
  void close(const packet::Flow& flow, std::uint32_t cookie);
  void flush();
  /// The least time between updates. It is short, because a new connection waits for it, and grows with the
  /// mesh, so that a gateway sends at most 10,000 updates a second.
  [[nodiscard]] Duration gathering_time() const { return subscribers_.size() * 100us; }
  /// Announces the end of this run.
  void retire(Instant now, bool has_successor = false);
  void set_keys(const filter::CookieKeys& keys);

  void handle_session(const mesh::Peer& peer);
  void handle(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now);
  /// Call a few times a second.
  void tick(Instant now);

  /// Also given each update of this run's own, for the gateway's disk.
  void on_update(std::function<void(const Update&)> handler) { on_update_ = std::move(handler); }
  [[nodiscard]] RunId id() const { return mesh_.run(); }
  [[nodiscard]] const Directory::Run& run() const { return own_; }

 private:
  struct Request {
    NodeId from;
    RunId run;
  };

  void publish(bool with_keys);
  void serve_requests(Instant now);
  void serve(const Request& request, Instant now);
  void broadcast(const v1::DirectoryMessage& message);

  mesh::Mesh& mesh_;
  const Directory& others_;
  Directory::Run own_;
  std::string pending_;
  std::set<NodeId> subscribers_;
  std::deque<Request> requests_;
  Instant next_offer_;
  std::function<void(const Update&)> on_update_;
};

}  // namespace seawall::flows
