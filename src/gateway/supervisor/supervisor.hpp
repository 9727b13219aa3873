// All that a gateway does beside its requests' path, but for tunnels and rules: it runs the shards, shares
// the cap, checks the applications, holds the voter, and drains.
#pragma once

#include "admission/supervisor_end.hpp"
#include "base/cores.hpp"
#include "base/thread_pool.hpp"
#include "gateway/crowding.hpp"
#include "gateway/handover/handover.pb.h"
#include "gateway/orders.pb.h"
#include "gateway/shard/request_traits.hpp"
#include "gateway/shard_report.hpp"
#include "gateway/supervisor/applications.hpp"
#include "gateway/supervisor/baseline_file.hpp"
#include "gateway/supervisor/dismissal.hpp"
#include "gateway/supervisor/drain.hpp"
#include "gateway/supervisor/futile_retries.hpp"
#include "gateway/supervisor/known_addresses.hpp"
#include "gateway/supervisor/regulars.hpp"
#include "gateway/supervisor/revocation_lists.hpp"
#include "gateway/supervisor/served_certificates.hpp"
#include "gateway/supervisor/setup.hpp"
#include "gateway/supervisor/ticket_keys.hpp"
#include "ledger/ledger.hpp"
#include "node/shard_node.hpp"
#include "proxy/worker/usage.hpp"
#include "rollout/partners.hpp"

namespace seawall::gateway {

/// Enough for `workers` and, with this process's limit on descriptors, for `max_connections`. With few cores,
/// fewer shards hold more each, since every shard wakes and sends the voters batches of its own.
size_t shards_needed(const config::GatewaySettings& settings, size_t cores = usable_cores());

class Supervisor {
 public:
  struct Handlers {
    std::function<void(flows::Room)> on_room;
    std::function<void(std::span<const Prefix>)> on_regulars = [](auto) {};
    /// As in rollout::GatewayEnd::block().
    std::function<void(const Prefix& source, Duration lifetime, std::uint32_t syns_per_s)> on_ban;
    std::function<std::vector<Prefix>()> take_unbanned = [] { return std::vector<Prefix>(); };
    std::function<const rollout::Partners&()> partners;
    std::function<bool()> lacks_request_rules = [] { return false; };
  };

  /// `shard_command` starts a process that runs a Shard. It adds its status and metrics to the node, and
  /// follows its reloads.
  Supervisor(node::Node& node, std::vector<std::string> shard_command, Handlers handlers,
             const handover::Header* predecessor = nullptr);

  /// Sends new clients elsewhere and lets the connections end. Calls back when none is left, or waiting
  /// longer is in vain.
  void drain(std::function<void()> on_drained);

  /// Reads and judges the files that a profile names, off the loop, before a reload or a restart.
  void prepare(const identity::Profile& profile, std::function<void(const std::string& error)> done);

  /// For a hand-over. While it is shut, it takes no new client or guest.
  void set_shut(bool is_shut) { is_shut_ = is_shut; }
  /// While it is leaving, and can_move_clients(), each client is asked to reconnect after its next response.
  void set_leaving(bool is_leaving) { is_leaving_ = is_leaving; }
  [[nodiscard]] bool can_move_clients() { return admission_.supervisor().has_stand_in(Clock::now()); }
  /// What keeps some request from running here. The words cross a hand-over.
  [[nodiscard]] const std::set<std::string>& lacks() const { return lacks_; }
  /// Whether it has started far enough to serve all that its predecessor could, here or on a detour.
  [[nodiscard]] bool can_serve() const { return can_serve_; }

  ipc::ShardPool& shards() { return shards_; }
  admission::SupervisorEnd& admission() { return admission_; }
  ledger::Ledger& ledger() { return ledger_; }
  [[nodiscard]] const TicketKeys& ticket_keys() const { return ticket_keys_; }
  /// How many have come up for a verdict, apart from the first of each connection.
  [[nodiscard]] std::uint64_t later_requests() const { return counts_.later_requests; }
  /// Summed over the shards, as they last reported.
  [[nodiscard]] ShardReport::Levels levels() const;

 private:
  void brief(ipc::ShardId shard);
  void broadcast(const wire::Orders& orders);
  void on_report(size_t shard, const ipc::Message& message);
  void ban(const admission::Supervisor::Ban& ban);
  void reload();
  void rotate_tickets();
  const proxy::wire::Setup& follow_applications();
  void share_setup();
  void advance_drain(Instant now);
  void share_partners();
  void share_backlogs();
  void offer_room(const std::vector<bool>& healthy);
  void publish_room();
  void tick(Instant now);
  /// Returns which services have a healthy application.
  std::vector<bool> share_conditions();
  [[nodiscard]] bool has_reached(Drain::Stage stage) const { return drain_ && drain_->stage() >= stage; }

  [[nodiscard]] std::vector<std::string> missing_applications() const;
  [[nodiscard]] ServiceCounts served(const std::string& service) const;
  [[nodiscard]] http::Json status() const;
  [[nodiscard]] http::Json detours_status() const;
  void collect(node::Metrics& metrics) const;
  void collect_served(node::Metrics& metrics, const std::string& service) const;
  void collect_detours(node::Metrics& metrics) const;

  node::Node& node_;
  Handlers handlers_;
  TraitKey trait_key_;
  LoadedSetup loaded_;
  proxy::wire::Setup& setup_ = loaded_.setup;
  std::shared_ptr<LoadedSetup> prepared_;  // while prepare() calls back
  config::MeshConfig described_;           // as it was for setup_, which a failed reload leaves
  // One copy outlasts a disk that is full or hangs, and the other a reboot.
  ServerTable servers_{node_.loop(),
                       {node_.directories().runtime / "servers", node_.directories().state / "servers"}};
  ServedCertificates certificates_{node_, setup_};
  RevocationLists revocation_lists_{node_, loaded_, [this] { share_setup(); }};
  TicketKeys ticket_keys_;
  proxy::wire::Conditions conditions_;
  std::uint64_t partners_digest_ = 0;
  ipc::SharedMemory usage_ = proxy::Usage::make_memory();
  ipc::ShardPool shards_;
  node::ShardConfigurer shard_config_;
  admission::SupervisorEnd admission_;
  Applications applications_;
  ledger::Ledger ledger_;
  Regulars regulars_;
  BaselineFile baseline_{node_.loop(), node_.directories().state / "baseline",
                         admission_.supervisor().histories()};
  KnownAddresses known_addresses_{node_};
  Dismissal dismissal_{node_};
  bool is_dismissed_ = false;
  bool is_shut_ = false;
  bool is_leaving_ = false;
  flows::Room room_;
  std::set<std::string> lacks_;
  std::set<std::string> predecessor_lacked_;
  bool can_serve_ = false;
  bool has_had_site_ = false;
  bool has_started_ = false;  // all its shards have been ready, and all host names tried
  std::optional<Drain> drain_;
  std::function<void()> on_drained_;
  std::vector<ShardReport::Levels> levels_;
  ShardReport::Counts counts_;
  std::map<std::uint64_t, ServiceCounts> served_;  // by the hash of the service's name
  FutileRetries futile_retries_{node_, [this] { return counts_.proxy; }};
  Crowding crowding_;
  std::optional<Instant> last_refusal_for_room_;
  std::uint64_t bans_ = 0;
  Instant next_ban_told_;
  Ticker ticker_;
  Timer ticket_rotation_;
  ThreadPool loader_{node_.loop(), 1};
};

}  // namespace seawall::gateway
