// Keeps an origin under its cap, and says when it has no room for new connections. docs/cap.md has the
// design.
//
// A request needs a permit. The permit is taken just before the request's first byte goes to the application,
// and stays in use until one second after the answer, so no delay can bunch more than the cap into one
// second.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "admission/standing.hpp"
#include "base/address.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::admission {

class Gate;

/// The right to send one request, health checks included. Destroy it once the application must have received
/// the request or never will: when the request is written and its answer begins, or the attempt is over.
class Permit {
 public:
  explicit Permit(std::weak_ptr<Gate> gate) : gate_(std::move(gate)) {}
  Permit(Permit&&) noexcept = default;
  Permit& operator=(Permit&& other) noexcept;
  ~Permit();

  /// No byte was sent, so another request may have the permit at once.
  void return_unused();

 private:
  std::weak_ptr<Gate> gate_;
};

/// Use it from the loop's thread only.
class Admission {
 public:
  /// Gets a permit, or nothing after a brief wait: then answer 503 with Retry-After.
  using OnDecision = std::function<void(std::optional<Permit>)>;

  explicit Admission(node::Node& node);
  ~Admission();

  /// Calls back exactly once, possibly before it returns. Waiting requests are served by standing, then in
  /// turn by source, then in order. If the client has left meanwhile, return the permit unused.
  void request(const IpAddress& source, Standing standing, OnDecision on_decision);

  /// The door: how many more requests a second this gateway could take, or 0 if sites should send it no new
  /// connections. It closes early, so serve a handshake that arrives all the same.
  [[nodiscard]] double room_rps() const;
  /// Called ten times a second, and at once when the door opens or closes.
  void on_room(std::function<void(double room_rps)> handler);
  /// The requests a second that this gateway may send at present.
  [[nodiscard]] std::uint32_t share_rps() const;

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace seawall::admission
