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
#include "base/time.hpp"
#include "flows/room.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::admission {

class Gate;

/// The right to send one request, health checks included. Destroy it once the application must have received
/// the request or never will: when the request is written and its answer begins, or the application has read
/// on.
class Permit {
 public:
  explicit Permit(std::weak_ptr<Gate> gate) : gate_(std::move(gate)) {}
  Permit(Permit&&) noexcept = default;
  Permit& operator=(Permit&& other) noexcept;
  ~Permit();

  /// No byte was sent, so another request may have the permit at once.
  void return_unused();
  /// For several owners, the last of which gives it up.
  std::shared_ptr<Permit> shared() && { return std::make_shared<Permit>(std::move(*this)); }

 private:
  std::weak_ptr<Gate> gate_;
};

/// Use it from the loop's thread only.
class Admission {
 public:
  /// Gets a permit, or nothing after a wait: then answer 503 with Retry-After.
  using OnDecision = std::function<void(std::optional<Permit>)>;

  explicit Admission(node::Node& node);
  ~Admission();

  /// Ask for each request before anything is spent on it. `since` is how far behind its worker is.
  Relief relieve(Instant since, Duration ledger_lag);

  /// Calls back exactly once, possibly before it returns. Waiting requests are served by standing and then in
  /// order, except that no source may crowd out the others. If the client has left, return the permit unused.
  void request(const IpAddress& source, Standing standing, OnDecision on_decision);

  /// Ask once for each request of an established client. True means: close its connection
  /// after the answer, because another origin has more room.
  bool should_move_client();

  /// How many client connections are open. It lets new ones be spread before their requests show.
  void set_connections(std::uint32_t count);
  /// This gateway wants no clients, whatever its load. Other origins then do not count on its room.
  void set_withdrawn(bool withdrawn);

  /// The door. It closes early, so serve a handshake that arrives all the same.
  [[nodiscard]] flows::Room room() const;
  /// Called ten times a second.
  void on_room(std::function<void(flows::Room)> handler);
  /// Whether requests are waiting for permits, or the door is shut.
  [[nodiscard]] bool under_pressure() const;
  /// Whether the origins together are granting or refusing 90% of their caps.
  [[nodiscard]] bool mesh_is_busy() const;
  /// A request was refused without asking for a permit.
  void count_refusal();
  /// Whether siblings may borrow from this gateway.
  void set_lending(bool lending);
  /// The requests a second that this gateway may send at present.
  [[nodiscard]] std::uint32_t share_rps() const;

 private:
  std::shared_ptr<Gate> gate_;
};

}  // namespace seawall::admission
