// The connections that a dead worker has left to the kernel.
//
// A worker that has waited long for a confirmation sees to it that its death closes the connection, and does
// not reset it. The kernel then keeps that connection until the application speaks or closes, or for
// net.ipv4.tcp_fin_timeout. So it shows a request that lies unread at one frozen process of a running server.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "base/loop.hpp"

namespace seawall::proxy {

class Orphans {
 public:
  Orphans(Loop& loop, std::function<bool(const Endpoint&)> is_application);

  /// Keeps a permit while the connections to applications that are orphans now may need it.
  void hold(std::shared_ptr<void> permit);

 private:
  /// This end's port, and the other end.
  using Connection = std::pair<std::uint16_t, Endpoint>;

  [[nodiscard]] std::set<Connection> list() const;
  void look(Instant now);

  std::function<bool(const Endpoint&)> is_application_;
  std::vector<std::shared_ptr<void>> held_;
  std::optional<std::set<Connection>> awaited_;  // from the first look
  Timer next_look_;
};

}  // namespace seawall::proxy
