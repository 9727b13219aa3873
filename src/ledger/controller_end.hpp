// A controller's part in the ledger. It keeps the roster of voters, and in a mesh with too few origins
// for three seats it also votes.
#pragma once

#include "ledger/station.hpp"
#include "store/store.hpp"

namespace seawall::ledger {

class ControllerEnd {
 public:
  ControllerEnd(node::Node& node, store::Store& store);

 private:
  struct Heard {
    Health health;
    Instant at;
  };

  void tick();
  void load();
  void follow_config();
  [[nodiscard]] std::string obstacle(const Roster& next) const;
  void retire(const http::Request& request, bool retired, const http::Respond& respond);
  void check_retirement(const Roster::Origin& origin, bool force) const;
  void force_change(const http::Request& request, const http::Respond& respond);
  void commit(Roster next, const http::Respond& respond);

  [[nodiscard]] bool is_ready() const { return roster_ && store_.term() && !busy_; }
  /// The stored roster, or until there is one, what mesh.toml asks for.
  [[nodiscard]] Roster in_force() const;
  [[nodiscard]] std::optional<Health> health_of(NodeId id) const;
  [[nodiscard]] bool is_voting(NodeId id) const { return health_of(id).value_or(Health()).voting(); }
  [[nodiscard]] http::Json describe() const;

  node::Node& node_;
  store::Store& store_;
  Station station_;
  std::optional<Roster> roster_;  ///< While we lead, and have read it.
  std::string obstacle_;          ///< Why it differs from mesh.toml.
  bool busy_ = false;             ///< With the store.
  std::map<NodeId, Heard> heard_;
  Ticker ticker_;
};

}  // namespace seawall::ledger
