// What admission is told about a request, and what it decides.
#pragma once

#include <functional>
#include <optional>

#include "admission/fairness/sources.hpp"
#include "admission/fairness/traits.hpp"
#include "config/mesh_config.hpp"

namespace seawall::admission {

using config::NodeId;

/// A request's whole stay: for its shard, the claim of its key, a permit and a detour. A refusal then comes
/// within 2 s.
constexpr Duration kLongWait = 1500ms;

struct Request {
  enum class Kind : std::uint8_t {
    brief,
    lasting,  ///< It may be a long-poll, a stream or a WebSocket: any safe method.
    upload,   ///< Its body goes on at the client's pace, and it holds its permit meanwhile.
  };

  SourceId source;
  size_t service = 0;       ///< From Counts::number_of().
  std::uint64_t route = 0;  ///< The same for requests that one handler is likely to get.
  Kind kind = Kind::brief;
  bool is_uploaded = false;  ///< From Shard::mark_uploaded().
  bool is_in_flood = false;  ///< The Shard sets it: far more is asked than its service's own limits allow.
  bool first = false;        ///< On its connection.
  bool eager = false;        ///< Its client sent it the moment that it had the last answer.
  bool follows_refusal = false;     ///< That answer was a refusal.
  bool exempt = false;              ///< The operator vouches for the source, so it always has weight 0.
  bool is_multiplexed = false;      ///< Its connection may carry other requests meanwhile.
  std::uint8_t peak_streams = 1;    ///< The most that it has carried at once.
  std::uint8_t streams_behind = 0;  ///< Those that wait for their turns.
  bool follows_shortage = false;    ///< One ahead of it lacked room while it waited for its own.
  bool may_detour = false;
  bool found_no_application = false;  ///< It had a permit, but no connection could be made.
  std::optional<NodeId> refused_by;   ///< The host of its last detour.
  bool stays_home = false;            ///< That was its second.
  Duration spent{};                   ///< Of its client's patience, before it was screened here.
  Duration waited_for_turn{};  ///< It counts as `spent`, but leaves time for a detour if there is room.
  /// For a request of another gateway's client: the weight that it has there.
  std::optional<Weight> guest;
  Traits traits;
  // Admission sets these:
  Standing standing{};
  bool is_from_bot = false;       ///< By its source's behaviour or by its traits. Only reports go by it.
  bool loses_connection = false;  ///< After its answer.
  Instant probed_until{};         ///< As in SourceEntry.
  Instant granted{};              ///< From its Decision, for settling its permit.
  Instant sent{};                 ///< Set by Shard::mark_sent().

  /// Whether it counts towards its source's and its traits' use. A guest has counted at its home.
  [[nodiscard]] bool is_weighed() const { return !guest && !exempt; }
};

struct Decision {
  enum class Kind : std::uint8_t {
    go,      ///< It has a permit and a place in flight.
    detour,  ///< Try `gateway`, which is at another origin and has reported room for this weight.
    // Refusals:
    over_cap,
    slow_down,       ///< Its source ignores refusals.
    busy,            ///< No place in flight, or the gateway cannot keep up.
    no_application,  ///< None here is reading or healthy.
  };

  Kind kind = Kind::go;
  Weight weight = 0;
  NodeId gateway{};
  /// Close the connection after the answer, so that its client lands where there is more room.
  bool move_client = false;
  bool is_in_flood = false;  ///< As in Request.
  Instant screened{};        ///< From which its wait counts.
  /// When its whole stay in the mesh is up, whatever it is waiting for. A later refusal would be too late.
  Instant deadline{};
  Standing standing{};       ///< Its source's, when it was screened.
  bool is_from_bot = false;  ///< As in Request.
  bool lacks_room = false;   ///< For a stream and those behind it to go without a wait.
  Instant not_before{};      ///< A refusal by Shard::screen() is delayed until then.
  Instant granted{};

  [[nodiscard]] bool is_refusal() const { return kind > Kind::detour; }
};

using OnDecision = std::function<void(Decision)>;

/// What only the gateway's other parts can know.
struct Conditions {
  /// In the order of MeshConfig::services. A service beyond its end is healthy.
  std::vector<bool> healthy;
  /// Likewise, the connections to each service's applications that it has descriptors and ports for.
  std::vector<double> places;
  bool withdrawn = false;  ///< It wants no clients, whatever its load.
  bool draining = false;
  bool takes_guests = true;
  bool lends = true;
  /// Whether that client is never to be evicted.
  std::function<bool(const IpAddress& client)> is_exempt;
};

}  // namespace seawall::admission
