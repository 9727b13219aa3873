// The supervisor's half of its shards' ends of the tunnels. It passes their flows to the directory, gives
// them the cookie keys, and keeps what a dead shard's successor needs.
#pragma once

#include "base/unique_fd.hpp"
#include "flows/directory/publisher.hpp"
#include "flows/shard.pb.h"
#include "flows/shard/figures.hpp"

namespace seawall::flows {

class ShardRoster {
 public:
  /// `others` has the flows of the other runs.
  ShardRoster(mesh::Mesh& mesh, Publisher& publisher, const Directory& others)
      : mesh_(mesh), publisher_(publisher), others_(others) {}

  /// The same file for each start of the shard. See CookieChecker.
  UniqueFd spent_cookies(size_t index);

  void handle_lane(const mesh::Peer& peer);
  /// Returns whether a connection now waits for publish().
  bool handle_report(const mesh::Peer& from, ByteView payload);
  /// Sends the sites what the shards have reported, and only then tells the shards.
  void publish();
  /// Call when the publisher has new keys.
  void send_orders();
  /// Has the shards give up so many lingering flows, each in proportion to those that it holds.
  void make_room(size_t excess);
  /// Another gateway claims these ports. If a shard does too, it is told.
  void contest(const packet::Flow& flow);

  [[nodiscard]] size_t spent_count(size_t key_index) const;
  [[nodiscard]] Figures figures() const;

 private:
  struct Shard {
    std::uint32_t generation = 0;
    bool has_started = false;
    std::uint64_t reported = 0;
    std::uint64_t published = 0;
    std::array<std::uint64_t, 2> spent{};
    std::uint64_t lingering = 0;
    Figures figures;
  };

  void send_orders(size_t index, shard::Orders orders = {});
  [[nodiscard]] bool has_rival(const packet::Flow& flow) const;
  [[nodiscard]] bool belongs_to(size_t index, const packet::Flow& flow) const;

  mesh::Mesh& mesh_;
  Publisher& publisher_;
  const Directory& others_;
  std::map<size_t, Shard> shards_;
  std::map<size_t, UniqueFd> spent_cookies_;
  Figures of_the_dead_;
};

}  // namespace seawall::flows
