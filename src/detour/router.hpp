// Passes parcels between one shard's pipes and the mesh, and tells the pipes when some may have been lost. It
// pairs its shard with one shard of each other gateway, and knows nothing of requests.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/silence.hpp"
#include "detour/pipes.hpp"
#include "mesh/mesh.hpp"

namespace seawall::detour {

class Router {
 public:
  static constexpr Duration kTickPeriod = 250ms;

  struct Host {
    std::uint64_t address = 0;  ///< As Pipes::open() takes it.
    Duration round_trip{};
  };

  struct Counters {
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  /// Shards with different values of `spread` choose different hosts, where there are enough.
  Router(mesh::Mesh& mesh, size_t spread, std::function<void(const wire::Parcel&)> deliver);

  void send(wire::Parcel parcel);
  /// Gives up on gateways and shards that have gone silent.
  void tick(Instant now);

  /// A shard of that gateway, if a request sent there now would leave at once.
  [[nodiscard]] std::optional<Host> reach(mesh::NodeId gateway) const;
  /// Whether answers are piling up on the way to some home.
  [[nodiscard]] bool is_congested() const;
  /// Whether a shard that can be reached has yet to confirm anything.
  [[nodiscard]] bool has_backlog() const;
  /// The counts since the last call.
  Counters take_counters() { return std::exchange(counters_, {}); }

 private:
  struct Route {
    bool may_have_pipes = false;
    std::optional<Silence> unreachable;
  };

  /// A frozen shard's gateway still answers pings, so only its acknowledgements show that it runs.
  struct Progress {
    size_t backlog = 0;  ///< When last looked at.
    std::optional<Silence> stuck;
    Duration stuck_for{};
  };

  void note_progress(std::uint64_t peer);
  [[nodiscard]] Duration stuck_for(std::uint64_t peer) const;
  void receive(const mesh::Peer& from, ByteView payload);
  void break_here(const Link& link, Route& route);
  void break_there(const Link& link);
  [[nodiscard]] size_t backlog(std::uint64_t peer) const;

  mesh::Mesh& mesh_;
  size_t spread_;
  std::function<void(const wire::Parcel&)> deliver_;
  std::map<Link, Route> routes_;
  std::map<std::uint64_t, Progress> progress_;
  Counters counters_;
};

}  // namespace seawall::detour
