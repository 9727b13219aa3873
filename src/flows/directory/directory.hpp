// Which run of which gateway holds each connection. Every site and every gateway has a copy.
//
// Each run's flows are kept apart and changed only by that run's own ordered stream, so gateways need no
// order between them, and one's late "closed" cannot touch another's newer flow on the same ports.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>

#include "flows/flows.pb.h"
#include "mesh/mesh.hpp"
#include "packet/headers.hpp"

namespace seawall::flows {

using mesh::NodeId;
using mesh::RunId;
using Update = v1::DirectoryMessage::Update;

/// A run's word that it holds the connection that began with this cookie.
struct Claim {
  RunId run;
  std::uint32_t cookie = 0;

  /// How many bytes the service must have sent for a client to acknowledge this. Of several claims to the
  /// same ports, a packet belongs to the nearest.
  [[nodiscard]] std::uint32_t distance_to(std::uint32_t acknowledgement) const {
    return acknowledgement - cookie - 1;
  }
};

class Directory {
 public:
  using Flows = absl::flat_hash_map<packet::Flow, std::uint32_t>;

  /// How long the flows of an ended run are kept, so that their clients can be reset.
  static constexpr Duration kAfterlife = 30min;

  struct Run {
    NodeId gateway;
    Flows flows;
    bool complete = false;  ///< A whole snapshot has arrived.
    std::optional<Instant> ended;
    std::optional<Flows> unconfirmed;  ///< While a snapshot arrives: older flows that it has yet to repeat.
  };

  /// Called after a claim has been added or removed. It must not change the directory.
  using Observer = std::function<void(const packet::Flow&, const Claim&, bool added)>;
  explicit Directory(Observer observer) : observer_(std::move(observer)) {}

  void apply(const Update& update, Instant now);
  /// Notes a run that is in being, which ends the earlier runs of its gateway.
  void begin_run(NodeId gateway, RunId run, Instant now);
  void end_runs(NodeId gateway, Instant now);
  /// Forgets up to `most` flows of the chosen runs, and each such run once it has none.
  void forget(const std::function<bool(RunId, const Run&)>& is_chosen, size_t most);

  [[nodiscard]] std::optional<Claim> find(const packet::Flow& flow, std::uint32_t acknowledgement) const;
  [[nodiscard]] const Run* find_run(RunId run) const;
  [[nodiscard]] const std::map<RunId, Run>& runs() const { return runs_; }
  [[nodiscard]] size_t size() const;

 private:
  void open(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie);
  void close(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie);

  Observer observer_;
  std::map<RunId, Run> runs_;
};

/// Cuts a run's flows into updates of about a megabyte. `header` says whose they are.
void make_snapshot(const Update& header, const Directory::Flows& flows,
                   const std::function<void(const Update&)>& emit);

}  // namespace seawall::flows
