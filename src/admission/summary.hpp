// The messages between a supervisor and its shards: an allowance each tick, and summaries in reply.
#pragma once

#include <map>
#include <vector>

#include "admission/request.hpp"
#include "base/bytes.hpp"

namespace seawall::admission {

constexpr Duration kTickPeriod = 100ms;

/// Counts are since the shard's last summary.
struct Summary {
  struct SourceUsage {
    SourceId source;
    Usage usage;
  };
  struct TraitUsage {
    TraitValue value;
    Activity activity;
  };
  struct TraitText {
    TraitValue value;
    std::vector<char> text;
  };
  struct Opened {
    std::uint64_t connection = 0;
    IpAddress client;
    bool can_evict = true;
    std::uint8_t source_bits = 64;  ///< As for source_of().
  };

  Demand asked;                     ///< Requests, with guests and without those that went on a detour.
  std::int32_t first_requests = 0;  ///< Light ones.
  std::uint32_t detours = 0;
  std::uint32_t guests = 0;
  double opening = 1;           ///< How far its CPU lets the door be open.
  bool sheds = false;           ///< It is short of CPU for the heaviest sources.
  bool holds_regulars = false;  ///< As in Strain, like the next.
  bool is_behind = false;
  std::vector<SourceUsage> usage;
  std::vector<TraitUsage> traits;
  std::vector<TraitText> texts;  ///< For Allowance::unnamed.
  std::vector<Opened> opened;
  std::vector<std::uint64_t> closed;
};

/// A gateway at another origin, and its origin's room for one service.
struct Detour {
  NodeId gateway;
  Demand demand;
  double capacity = 0;
  bool is_draining = false;  ///< It would cut a request that lasts.

  [[nodiscard]] double room_for(Weight weight) const {
    return std::max(0.0, capacity - demand.below(weight + 1));
  }
};

/// How a gateway stands to one of a service's limits, which are for its whole origin.
struct Portion {
  int whole = 0;  ///< 0 for no limit.
  int usable = 0;
  int spare = 0;  ///< Further places that its siblings would give it.
  int held_elsewhere = 0;
  bool is_full = false;
};

struct Allowance {
  struct Service {
    bool healthy = true;
    /// Demand from this weight up does not fit into the origins that have the service.
    Weight excess_from = kFlooder;
    double places = HUGE_VAL;  ///< The requests in flight that it has descriptors and ports for.
    Portion in_flight;
    Portion rate;
    double most_detours_per_s = 0;
    std::vector<Detour> detours;
    /// Gateways at this origin, for what a loan cannot make room for.
    std::vector<Detour> siblings;
  };

  /// The last permits, which weights from there up leave free so that a bunch of light requests need not
  /// wait.
  Weight headroom_from = kChurner;
  int headroom = 0;
  bool overloaded = false;             ///< Light demand has exceeded the caps for longer than a burst would.
  bool swamped = false;                ///< By so much that closing the door will not mend it.
  bool is_mesh_busy = false;           ///< Its demand is over kBusyLoad, so flooders are refused.
  bool short_of_connections = false;   ///< Sockets or flow entries are filling up.
  bool short_of_flows = false;         ///< The sites' tables are nearly full.
  bool crowded_by_flows = false;       ///< They are so even without the connections that have closed.
  double moving_share = 0;             ///< Of the answers, after which the connection should close.
  std::map<size_t, Service> services;  ///< By number.
  std::vector<SourceId> evicted;       ///< The sources that are losing many connections.
  bool is_short = false;               ///< Of room of any kind. Only then do traits weigh.
  std::vector<TraitValue> unnamed;     ///< The supervisor would like their texts.

  [[nodiscard]] const Service& terms(size_t service) const;
  /// Demand from this weight up fits for none of the services that are healthy here.
  [[nodiscard]] Weight excess_from() const;
};

/// Both ends run the same program, so the form has no version. Decoding gives nothing for damaged bytes.
Bytes encode(const Summary& summary);
Bytes encode(const Allowance& allowance);
std::optional<Summary> decode_summary(ByteView bytes);
std::optional<Allowance> decode_allowance(ByteView bytes);

}  // namespace seawall::admission
