// Tells every site and gateway which flows this gateway opens and closes, and offers them its copies of the
// flows of runs that can no longer speak for themselves.
//
// A new connection waits until its flow would outlive this gateway. For that it is enough to tell the keeper,
// a gateway that would offer it to all the others. They get the changes in larger batches. Meanwhile the site
// that carried the handshake knows the flow by its cookie.
#pragma once

#include <deque>
#include <set>
#include <string>

#include "flows/directory/directory.hpp"

namespace seawall::flows {

class Publisher {
 public:
  /// For each subscriber, so that a gateway under load spreads 400 updates a second.
  static constexpr Duration kSpreadGap = 2500us;

  /// `others` is this gateway's copy of the other runs.
  Publisher(mesh::Mesh& mesh, const Directory& others)
      : mesh_(mesh), others_(others), own_{.gateway = mesh.self()} {}

  /// Changes wait for flush().
  void open(const packet::Flow& flow, std::uint32_t cookie);
  void close(const packet::Flow& flow, std::uint32_t cookie);
  /// Tells the keeper, or everybody if there is none.
  void flush();
  /// Tells the others what only the keeper knows.
  void spread();
  [[nodiscard]] bool owes_spread() const { return spread_position_ != own_.position; }
  /// The least time between flushes under load. It is short, because a new connection waits for it. It grows
  /// with the mesh, so that even without a keeper a gateway sends at most 10,000 updates a second.
  [[nodiscard]] Duration gathering_time() const { return subscribers_.size() * 100us; }
  /// The same between spreads.
  [[nodiscard]] Duration spreading_time() const { return subscribers_.size() * kSpreadGap; }
  /// The keeper is the first of these that follows this run closely.
  void set_keepers(std::vector<NodeId> candidates) { candidates_ = std::move(candidates); }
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
    v1::DirectoryMessage message;
  };

  [[nodiscard]] std::optional<NodeId> choose_keeper() const;
  [[nodiscard]] Update make_update(std::string changes) const;
  /// Makes the next update, for the keeper or else for everybody.
  void publish(std::optional<NodeId> keeper, bool with_keys = false);
  void serve_requests(Instant now);
  void serve(const Request& request, Instant now);
  void broadcast(const v1::DirectoryMessage& message, std::optional<NodeId> but = {});

  mesh::Mesh& mesh_;
  const Directory& others_;
  Directory::Run own_;
  std::string pending_;
  std::vector<NodeId> candidates_;
  std::optional<NodeId> keeper_;  // the only subscriber that has unspread_
  std::string unspread_;
  std::uint64_t spread_position_ = 0;
  std::set<NodeId> subscribers_;
  std::deque<Request> requests_;
  Instant next_offer_;
  std::function<void(const Update&)> on_update_;
};

}  // namespace seawall::flows
