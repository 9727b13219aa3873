// The supervisor's part in leaving its connections to a new program. Until the shards park them, nothing has
// been lost by giving up.
#pragma once

#include "flows/gateway_end.hpp"
#include "gateway/handover/legacy.hpp"
#include "gateway/supervisor/supervisor.hpp"

namespace seawall::gateway {

class Departure {
 public:
  /// It stops the node's loop when the legacy is complete.
  Departure(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels);

  void begin();
  /// False if it is too late.
  bool give_up();
  [[nodiscard]] bool is_under_way() const { return stage_ != Stage::none; }
  /// Nothing unless it has stopped the loop.
  std::optional<Legacy> take_legacy();

 private:
  enum class Stage : std::uint8_t {
    none,
    shutting,  ///< Sites and gateways send nothing new, and the handshakes under way finish.
    holding,   ///< Requests wait in their connections, while those in flight finish.
    thinning,  ///< Some took too long. The gateway serves again, and sends its active clients elsewhere.
    parking,
    telling,  ///< The sites learn that the connections will live on.
    over,
  };

  void enter(Stage stage);
  void order(handover::Order::Step step);
  void receive(size_t shard, ipc::Message& message);
  void tick(Instant now);
  [[nodiscard]] bool sites_have_heard() const;

  node::Node& node_;
  Supervisor& supervisor_;
  flows::GatewayEnd& tunnels_;
  Stage stage_ = Stage::none;
  Instant began_;
  Instant entered_;
  std::uint32_t attempt_ = 0;
  std::set<size_t> awaited_;  // shards
  std::uint64_t dropped_ = 0;
  Legacy legacy_;
  Timer timer_;
};

}  // namespace seawall::gateway
