// `seawall restart` and SIGUSR2: the gateway becomes the program that is now installed, and keeps its process
// id and its clients' connections. docs/internals/gateway.md has the steps.
#pragma once

#include <boost/asio/signal_set.hpp>

#include "gateway/handover/departure.hpp"
#include "gateway/handover/inheritance.hpp"
#include "rollout/gateway_end.hpp"

namespace seawall::gateway {

class Restarts {
 public:
  Restarts(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
           const rollout::GatewayEnd& rules, Path program, std::optional<Legacy> legacy);

  /// For when the gateway is told to stop. Calls back once this process has the connections, and so can drain
  /// them. If they have left already, the successor is told to stop instead.
  void give_way_to(std::function<void()> drain);
  /// Once the loop has stopped, with signals held. Nothing unless a successor is due.
  std::optional<Legacy> take_legacy();

 private:
  void await_signal();
  void begin();
  void check_profile(const identity::Profile& fresh);
  void check_program();
  void follow_check(Instant now);
  void fail(std::string why);
  [[nodiscard]] bool is_under_way() const;
  [[nodiscard]] http::Json status() const;

  node::Node& node_;
  Supervisor& supervisor_;
  const rollout::GatewayEnd& rules_;
  Path program_;
  Inheritance inheritance_;
  Departure departure_;
  std::optional<Process> check_;
  UniqueFd check_output_;
  Instant check_deadline_;
  std::string error_;
  bool is_preparing_ = false;
  bool is_stopping_ = false;
  Timer timer_;
  asio::signal_set signal_;
};

}  // namespace seawall::gateway
