// The supervisor's part in leaving its connections to a new program. Until the shards park them, nothing has
// been lost by giving up.
#pragma once

#include "flows/gateway_end.hpp"
#include "gateway/handover/legacy.hpp"
#include "gateway/supervisor/supervisor.hpp"
#include "node/disk_trial.hpp"
#include "rollout/gateway_end.hpp"

namespace seawall::gateway {

class Departure {
 public:
  /// How long a restart waits for a leader, and what it says then.
  static constexpr Duration kLongestElection = 10s;
  static constexpr const char* kNoLeader =
      "no controller leads, or the rules are on hold, so sites could lose their leases";

  /// It stops the node's loop when the legacy is complete. If it cannot get there without the loss of an
  /// outcome, the gateway serves on, and `on_failure` learns why.
  Departure(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
            const rollout::GatewayEnd& rules, std::function<void(std::string)> on_failure);

  void begin();
  /// False if it is too late.
  bool give_up();
  [[nodiscard]] bool is_under_way() const { return stage_ != Stage::none; }
  /// Nothing unless it has stopped the loop.
  std::optional<Legacy> take_legacy();

 private:
  enum class Stage : std::uint8_t {
    none,
    waiting,   ///< The gateway serves as usual, while the requests and transfers under way finish.
    shutting,  ///< Sites and gateways send nothing new, and the handshakes under way finish.
    holding,   ///< Requests wait in their connections, while those in flight finish.
    refusing,  ///< Some that may not be cut take long, so the others get 503.
    sealing,   ///< The shards confirm that no such request is left, and that none can begin.
    parking,
    telling,  ///< The sites learn that the connections will live on.
    over,
  };

  void enter(Stage stage);
  void order(handover::Order::Step step);
  void receive(size_t shard, ipc::Message& message);
  void store_sockets();
  /// Of all shards.
  [[nodiscard]] handover::Unfinished unfinished() const;
  void tick(Instant now);
  /// If not, the gateway serves as usual, and in the end gives up.
  bool has_quick_disk(Instant now);
  /// The same.
  bool has_leader();
  void follow_wait(const handover::Unfinished& left, Instant now);
  /// Whether requests that were queued before this hold are still getting their turns.
  bool has_moving_queue(Duration taken);
  void follow_hold(const handover::Unfinished& left, Duration taken);
  void fail(std::string why);
  [[nodiscard]] bool sites_have_heard() const;

  node::Node& node_;
  Supervisor& supervisor_;
  flows::GatewayEnd& tunnels_;
  const rollout::GatewayEnd& rules_;
  std::function<void(std::string)> on_failure_;
  Stage stage_ = Stage::none;
  Instant began_;
  Instant entered_;
  std::uint32_t attempt_ = 0;
  int waits_for_moves_ = 0;
  std::uint64_t turns_ = 0;
  Duration last_turn_after_{};
  bool is_last_pass_ = false;
  bool has_slow_requests_ = false;                   // so that a second hold would be as vain as the first
  std::map<size_t, handover::Unfinished> by_shard_;  // until it has parked
  std::uint64_t dropped_ = 0;
  Legacy legacy_;
  std::vector<int> held_sockets_;  // of the legacy
  node::DiskTrial disk_;
  Duration lost_to_disk_{};
  Duration lost_to_leaders_{};
  Timer timer_;
};

}  // namespace seawall::gateway
