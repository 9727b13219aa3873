// Passes parcels between this gateway's workers and the mesh, and tells workers when some may have been lost.
// It pairs each worker of a home with one worker of a host, and knows nothing of requests.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/tagged.hpp"
#include "detour/pipes.hpp"
#include "mesh/mesh.hpp"

namespace seawall::detour {

class Router {
 public:
  using WorkerId = std::uint32_t;

  struct Handlers {
    /// It may be for a worker that has died.
    std::function<void(WorkerId, wire::Parcel)> deliver;
    /// A living worker for another link's guests, if there is one.
    std::function<std::optional<WorkerId>()> choose_host;
  };

  struct Counters {
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
  };

  Router(mesh::Mesh& mesh, Handlers handlers);

  void send(WorkerId from, wire::Parcel parcel);
  void on_death(WorkerId worker);
  /// Gives up on gateways that have gone silent.
  void tick(Instant now);

  /// The round trip to a gateway, if a request sent there now would leave at once.
  [[nodiscard]] std::optional<Duration> reach(mesh::NodeId gateway) const;
  /// Whether answers are piling up on the way to some home.
  [[nodiscard]] bool is_congested() const;
  [[nodiscard]] const Counters& counters() const { return counters_; }

 private:
  struct Route {
    WorkerId worker = 0;
    bool may_have_pipes = false;
    std::optional<Instant> unreachable_since;
  };

  void receive(const mesh::Peer& from, ByteView payload);
  void break_here(const Link& link, Route& route);
  void break_there(const Link& link);
  [[nodiscard]] size_t backlog(const Link& link) const;

  mesh::Mesh& mesh_;
  Handlers handlers_;
  std::map<Link, Route> routes_;
  Counters counters_;
};

}  // namespace seawall::detour
