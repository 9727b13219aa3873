// The operator's order to found a store, and what a controller says while it waits for one.
//
// Blank disks look the same in a new mesh and in one that has lost its store, so controllers never found one
// by themselves.
#pragma once

#include <optional>

#include "node/node.hpp"

namespace seawall::store {

/// GET answers {"state", "waits_for"}, where the state is "waiting", "blank", "founding" or "founded". POST
/// gives the order, with {"new_mesh": true} or {"force": true}. It does nothing unless the state is "blank".
constexpr const char* kFoundingPath = "/v1/founding";

class Founding {
 public:
  enum class Order : bool { new_mesh, replacement };

  /// What this controller knows.
  struct View {
    bool has_store = false;   ///< A controller that is present holds one.
    bool is_serving = false;  ///< At any of them.
    bool are_all_blank = false;
    bool is_remembered = false;  ///< A gateway has witnessed a store.
    std::vector<std::string> absent;
  };

  explicit Founding(node::Node& node);

  void update(View view);
  /// It stands until a store serves, so a ballot that is cut short is tried again.
  [[nodiscard]] std::optional<Order> order() const { return order_; }

 private:
  void take_order(const http::Request& request);
  /// Empty if there is a store, or an order.
  [[nodiscard]] std::string waits_for() const;
  [[nodiscard]] http::Json describe() const;

  View view_;
  std::optional<Order> order_;
  std::string logged_;
};

}  // namespace seawall::store
