// A controller's part in the ledger. It keeps the list of retired origins, and in a mesh with too few origins
// for three seats it also votes.
#pragma once

#include "ledger/station.hpp"
#include "store/store.hpp"

namespace seawall::ledger {

class Overseer {
 public:
  Overseer(node::Node& node, store::Store& store);

 private:
  struct Heard {
    Health health;
    Instant at;
  };

  void tick();
  void load();
  void change(const http::Request& request, bool retire, const http::Respond& respond);
  void check_retirement(const std::string& origin, bool force) const;
  [[nodiscard]] bool is_voting(NodeId id) const;
  [[nodiscard]] http::Json describe() const;

  node::Node& node_;
  store::Store& store_;
  Station station_;
  std::optional<Retirements> retirements_;  ///< While we lead, and have read them.
  bool busy_ = false;                       ///< With the store.
  std::map<NodeId, Heard> heard_;
  Ticker ticker_;
};

}  // namespace seawall::ledger
