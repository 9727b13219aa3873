// Which run of which gateway holds each connection, and the cookie keys for those still to come. Every site
// and every gateway has a copy.
//
// Each run's flows are kept apart and changed only by that run's own ordered stream, so gateways need no
// order between them, and one's late "closed" cannot touch another's newer flow on the same ports.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "filter/cookie.hpp"
#include "flows/directory/flow_cookies.hpp"
#include "flows/directory/holder_index.hpp"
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
  /// same ports, the nearest is the likeliest, until the connection has run past another's cookie.
  [[nodiscard]] std::uint32_t distance_to(std::uint32_t acknowledgement) const {
    return acknowledgement - cookie - 1;
  }
};

using Claims = absl::InlinedVector<Claim, 2>;

class Directory {
 public:
  /// How long the flows of an ended run are kept, so that their clients can be reset.
  static constexpr Duration kAfterlife = 30min;
  /// How long its clients are spared that for a successor.
  static constexpr Duration kSuccession = 30s;
  /// And for the snapshot of a run that comes unannounced, in case we have missed a hand-over.
  static constexpr Duration kDoubt = 2s;

  /// A run keeps its updates of this long before the last, for copies that are a little behind.
  static constexpr Duration kTail = 3s;

  /// An update, which led on from the position `after`.
  struct Step {
    std::uint64_t after = 0;
    Instant arrived;
    std::string changes;
  };

  struct Run {
    NodeId gateway;
    FlowCookies flows;
    filter::CookieKeys keys;
    std::uint64_t position = 0;
    bool complete = false;           ///< A whole snapshot has arrived.
    bool awaited = false;            ///< A new session has begun, and its snapshot is still to come.
    bool is_bequeathed = false;      ///< It has ended in a hand-over, within kSuccession.
    bool may_be_bequeathed = false;  ///< Only a new run has shown its end, within kDoubt.
    std::optional<Instant> ended;
    std::optional<FlowCookies>
        unconfirmed;  ///< While a snapshot arrives: older flows that it has yet to repeat.
    std::deque<Step> tail;

    /// Its flows are just those of its position.
    [[nodiscard]] bool is_whole() const { return complete && !unconfirmed; }
    [[nodiscard]] bool is_handing_over() const { return is_bequeathed || may_be_bequeathed; }
  };

  /// Called after a claim has been added or removed. It must not change the directory.
  using Observer = std::function<void(const packet::Flow&, const Claim&, bool added)>;
  explicit Directory(Observer observer) : observer_(std::move(observer)) {}

  void apply(const Update& update, Instant now);
  /// Notes a new session with a run, which ends the other runs of its gateway.
  void begin_session(NodeId gateway, RunId run, Instant now);
  void end_runs(NodeId gateway, Instant now, RunId but = {});
  void end_successions(Instant now);
  /// Forgets up to `most` flows of the chosen runs, the first to end first, and `with_runs` each such run
  /// once it has none. A run that stays known, though empty, is not copied again from a node that offers it.
  void forget(const std::function<bool(RunId, const Run&)>& is_chosen, size_t most, bool with_runs = false);

  [[nodiscard]] Claims find(const packet::Flow& flow) const;
  [[nodiscard]] const Run* find_run(RunId run) const;
  /// A gateway's runs but one, from the oldest to the latest.
  [[nodiscard]] std::vector<RunId> runs_of(NodeId gateway, RunId but = {}) const;
  [[nodiscard]] const std::map<RunId, Run>& runs() const { return runs_; }
  [[nodiscard]] size_t size() const;

 private:
  /// `any_ended` says whether any run has.
  void open(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie, bool any_ended);
  void close(RunId id, Run& run, const packet::Flow& flow, std::uint32_t cookie);
  /// Its next run has listed all that it inherits.
  void settle_succession(NodeId gateway);
  /// Call it after each flow that has left a run's table.
  void note_removal(const packet::Flow& flow, const Claim& claim);

  Observer observer_;
  std::map<RunId, Run> runs_;
  HolderIndex holders_;
};

/// An update that says whose it is, and has no changes.
Update describe_run(RunId id, const Directory::Run& run, Instant now);
void add_keys(Update& update, const filter::CookieKeys& keys);
/// What a whole copy at the position `after` lacks, unless the run's tail is too short.
std::optional<Update> make_catch_up(RunId id, const Directory::Run& run, std::uint64_t after, Instant now);
/// Cuts a run into updates of about a megabyte.
void make_snapshot(RunId id, const Directory::Run& run, Instant now,
                   const std::function<void(const Update&)>& emit);

}  // namespace seawall::flows
