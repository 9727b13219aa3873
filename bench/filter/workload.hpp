// The mission's site at full size: its rules, its flows, its flood, and what must become of each frame.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <thread>

#include "base/random.hpp"
#include "bench/filter/slot.hpp"
#include "filter/tables/tables.hpp"

namespace seawall::bench {

constexpr uint32_t kRules = 1'000'000;
constexpr uint32_t kFlows = 4'000'000;
constexpr uint32_t kFrames = 1U << 21;
constexpr filter::TableSizes kFullSize = {.flows = 4'500'000, .doubled = true, .packets_per_s = 67e6};

/// Shares of packets. The rest is UDP, reflected or not.
struct Mix {
  double syn = 0;
  double ack = 0;
};
constexpr Mix kMissionMix = {.syn = 0.4, .ack = 0.25};

struct Flood {
  std::vector<Slot> frames;
  std::vector<bool> is_answered;
  uint64_t answers = 0;
};

Flood make_flood(Random& random, Mix mix, const std::function<packet::Flow()>& draw_flow,
                 const std::function<bool(const packet::Flow&)>& is_blocked);

class Workload {
 public:
  /// Half the rules are /24s, 40% are single addresses, and the others lie between /16 and /31.
  explicit Workload(uint64_t seed);

  [[nodiscard]] const std::vector<rules::Change>& rules() const { return rules_; }
  [[nodiscard]] const std::vector<packet::Flow>& flows() const { return flows_; }

  /// Every frame has a new source. With `with_rules` false, it expects every SYN to be answered.
  Flood flood(Mix mix, bool with_rules = true);

  /// Configures the service and six gateways, and opens every gate.
  static void open(filter::Tables& tables);
  /// Also loads the rules and the flows.
  void fill(filter::Tables& tables) const;

 private:
  [[nodiscard]] bool is_blocked(uint32_t source) const;

  Random random_;
  std::vector<rules::Change> rules_;
  absl::flat_hash_set<Prefix> blocked_;
  std::vector<packet::Flow> flows_;
};

/// An address that a client could have. Floods use odd ones only.
uint32_t draw_source(Random& random);
Slot slot_of(const Bytes& frame);

/// Versions of rule changes, which add and remove even single addresses and so change no flood frame's fate.
class Churn {
 public:
  explicit Churn(bool is_ipv6 = false) : is_ipv6_(is_ipv6) {}

  std::span<const rules::Change> next(size_t changes);

 private:
  bool is_ipv6_;
  Random random_{1, "churn"};
  std::vector<rules::Change> version_;
};

/// Calls `apply` from another thread with 50,000 changes a second, in 20 versions.
std::jthread keep_changing(std::function<void(std::span<const rules::Change>)> apply, bool is_ipv6 = false);
void commit(filter::Tables& tables, std::span<const rules::Change> changes);

}  // namespace seawall::bench
