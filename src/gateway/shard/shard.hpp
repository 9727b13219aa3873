// All of a shard from a client's socket onward: the proxy, the admission of its requests, their claims and
// their detours. It knows nothing of tunnels.
#pragma once

#include "gateway/crowding.hpp"
#include "gateway/shard/intake.hpp"
#include "gateway/shard/request_admitter.hpp"
#include "proxy/worker/server.hpp"
#include "rollout/partners.hpp"

namespace seawall::gateway {

class Shard {
 public:
  /// `on_closed` is called once for each accepted connection, after it has been closed.
  Shard(node::ShardNode& node, std::function<void(std::uint64_t flow)> on_closed);

  /// Whether a client that has finished its TCP handshake can be served. `service` is an index.
  bool admit(const IpAddress& client, size_t service);
  /// Must follow admit() at once. Number flows upward.
  void accept(std::uint64_t flow, const Endpoint& client, size_t service,
              std::unique_ptr<proxy::Transport> transport);
  /// Until then, these are neither evicted nor closed as idle.
  void spare(const std::vector<std::uint64_t>& flows, Instant until);
  /// For those transports.
  proxy::Poller& poller() { return server_.poller(); }
  Intake& intake() { return intake_; }

  // For a hand-over.

  /// As accept(), with no need of admit().
  void resume(std::uint64_t flow, const Endpoint& client, std::unique_ptr<proxy::Transport> transport,
              const proxy::parked::Connection& state, UniqueFd application);
  proxy::Server& server() { return server_; }
  /// Whether an answer has yet to reach the ledger.
  [[nodiscard]] bool has_unstored_outcomes() const { return ledger_.has_unstored_outcomes(); }
  /// Whether one has yet to reach the home of a guest.
  [[nodiscard]] bool has_unsent_parcels() const { return router_.has_backlog(); }
  void leave_outcomes() { ledger_.leave_outcomes(); }

 private:
  void obey(const ipc::Message& message);
  [[nodiscard]] IntakePeriod intake_period() const;
  [[nodiscard]] bool is_protected(const IpAddress& source) const;
  [[nodiscard]] bool serves(size_t service) const;
  void count_refusal(const IpAddress& client, bool has_room);
  void report_soon();
  void report();

  node::ShardNode& node_;
  size_t most_connections_;
  rollout::Partners partners_;
  std::map<std::string, std::vector<Endpoint>> endpoints_;  // of the services in the last setup
  Crowding crowding_;
  ShardReport report_;
  ShardReport reported_;  // without its counts
  admission::ShardEnd admission_;
  ledger::ShardEnd ledger_;
  detour::Router router_;
  RequestAdmitter admitter_;
  proxy::Server server_;
  Intake intake_;
  Timer reporter_;
};

}  // namespace seawall::gateway
