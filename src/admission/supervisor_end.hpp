// Decides who is served: it keeps an origin under its cap, and shares all that is scarce fairly by source.
// docs/internals/admission.md has the design. This is the shell that gives the Supervisor its clock,
// datagrams and shards. It adds the status section "cap" and its metrics.
#pragma once

#include "admission/cap/custody.hpp"
#include "admission/cap/former_siblings.hpp"
#include "admission/cap/lease_end.hpp"
#include "admission/cap/reservations.hpp"
#include "admission/fairness/suspects.hpp"
#include "admission/shard_end.hpp"
#include "admission/supervisor.hpp"
#include "ipc/shard_pool.hpp"
#include "node/node.hpp"

namespace seawall::admission {

class SupervisorEnd {
 public:
  using OnBan = std::function<void(const Supervisor::Ban& ban)>;

  SupervisorEnd(node::Node& node, ipc::ShardPool& shards, OnBan on_ban);

  /// Call every kTickPeriod, just after Supervisor::set_conditions(). It passes them on to the shards.
  void tick();

  /// For a hand-over, once nothing more will be sent. Requests that are still unread are in the UnreadFile.
  [[nodiscard]] Succession bequeath() const;
  /// Call it before the first tick. The gateway then need not wait out its previous run.
  void succeed(const Succession& succession);

  Supervisor& supervisor() { return supervisor_; }
  [[nodiscard]] const Supervisor& supervisor() const { return supervisor_; }
  Custody& custody() { return custody_; }
  /// The gateways that would take a guest, for the service that has fewest.
  [[nodiscard]] size_t hosts() const { return own_shard_.hosts(); }
  /// Open at this moment, over all shards.
  [[nodiscard]] size_t connections() const { return std::max(counts_[Counts::kConnections], 0); }
  [[nodiscard]] int in_flight(std::string_view service) const {
    return counts_[Counts::in_flight_for(counts_.number_of(service))];
  }

  /// Called between ticks, when Supervisor::is_filling() may have become true.
  std::function<void()> on_filling = [] {};

 private:
  void listen_to_mesh();
  void receive(size_t shard, const ipc::Message& message);
  void reserve_at(NodeId id);
  void reserve_everywhere();
  void review_allotment();
  void measure_usable_share();
  [[nodiscard]] double usable_rps() const;
  void tell_gateways(const Supervisor::Orders& orders, Instant now);
  /// Whether it has lately refused requests while many of its permits waited for confirmations.
  [[nodiscard]] bool awaits_confirmations() const { return Clock::now() < awaits_confirmations_until_; }
  void instruct_shards(const Supervisor::Orders& orders);

  /// Summed over all shards, past and present.
  [[nodiscard]] Counters counters() const;
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  ipc::ShardPool& shards_;
  OnBan on_ban_;
  ipc::SharedMemory counts_memory_;
  ipc::SharedMemory histories_memory_;
  ipc::SharedMemory allowance_memory_;
  Counts& counts_;
  ipc::Bulletin allowances_{allowance_memory_.bytes()};
  Supervisor supervisor_;
  TimedShard own_shard_;
  Custody custody_;
  Allotment allotment_;
  LeaseEnd leases_;
  FormerSiblings former_siblings_{node_.self().id};
  int unread_at_tick_ = 0;
  Suspects suspects_;
  std::vector<bool> is_busy_;  // by shard
  Average unread_{.span_s = 5};
  Average granted_{.span_s = 5};  // a second
  Counters before_{};             // at the last tick
  Instant awaits_confirmations_until_;
  Ticker reserver_;
};

}  // namespace seawall::admission
