// What gateways and controllers have in common: they follow the layout, pass the ledger's messages, and run a
// voter if the layout gives them a seat.
#pragma once

#include "ledger/voter_thread.hpp"
#include "ledger/wire.hpp"
#include "node/node.hpp"

namespace seawall::ledger {

class Station {
 public:
  struct Handlers {
    std::function<void(NodeId from, const Envelope&)> on_message;  ///< Replies and health reports.
    std::function<void(NodeId peer)> on_session;
    std::function<void(const Layout&)> on_layout;  ///< When it changes.
  };

  Station(node::Node& node, Handlers handlers);

  /// Sends a wrapped message, which may be to this node itself.
  void send(NodeId to, std::string_view bytes);
  [[nodiscard]] bool reachable(NodeId id) const;

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] http::Json status() const;

 private:
  void receive(NodeId from, config::Role role, ByteView bytes);
  void follow(NodeId controller, const Roster& roster);
  [[nodiscard]] Layout current_layout() const;
  void update_layout();
  void seat_voter();
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  Handlers handlers_;
  Roster roster_;
  Layout layout_;
  Duration retention_{};
  Lifetime lifetime_;
  std::optional<VoterThread> voter_;
};

}  // namespace seawall::ledger
