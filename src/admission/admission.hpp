// Decides who is served: it keeps an origin under its cap, and shares all that is scarce fairly by source.
// docs/cap.md has the design. This is the shell that gives one Shard and its Supervisor their clock,
// timers and datagrams.
#pragma once

#include <memory>

#include "admission/request.hpp"
#include "admission/unread_file.hpp"
#include "flows/room.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::admission {

class Gate;

/// The right to send one request, health checks included. Destroy it once the application must have read the
/// request or never will. It then counts against the cap for one more second.
class Permit {
 public:
  Permit(std::weak_ptr<Gate> gate, const Request& request) : gate_(std::move(gate)), request_(request) {}
  Permit(const Permit&) = delete;
  Permit& operator=(const Permit&) = delete;
  ~Permit();

  /// No byte was sent, so another request may have the permit at once.
  void return_unused();

 private:
  std::weak_ptr<Gate> gate_;
  Request request_;
};

/// One of a service's places in flight. Destroy it when the exchange with the application is over.
class Place {
 public:
  Place(std::weak_ptr<Gate> gate, const Request& request) : gate_(std::move(gate)), request_(request) {}
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place();

  /// Its body no longer waits for the client.
  void mark_uploaded();

 private:
  std::weak_ptr<Gate> gate_;
  Request request_;
};

/// Both are null unless the decision is `go`.
struct Grant {
  std::shared_ptr<Permit> permit;
  std::unique_ptr<Place> place;
};

/// Use it from the loop's thread only.
class Admission {
 public:
  struct Handlers {
    std::function<void(const IpAddress& source, Duration lifetime)> on_ban = [](auto&&...) {};
    /// Close it as soon as that loses no request.
    std::function<void(std::uint64_t connection, bool must_hurry)> on_eviction = [](auto, auto) {};
  };

  explicit Admission(node::Node& node);
  ~Admission();
  void set_handlers(Handlers handlers);
  void set_conditions(Conditions conditions);

  /// For Request::service. Any name has one, and no reload changes it.
  size_t number_of(const std::string& service);

  /// Whether a client that has finished its TCP handshake may have a socket.
  bool admit_connection(const IpAddress& client, bool exempt);
  /// Whether sockets or flow entries are so short that this client, which holds many, gets no more.
  [[nodiscard]] bool must_leave_room(const IpAddress& client) const;
  /// How long handshakes are waiting. No pause may be in it.
  void note_handshake_lag(Duration lag);
  void on_opened(std::uint64_t connection, const IpAddress& client);
  void on_closed(std::uint64_t connection);

  /// Ask once for each request, before its key is claimed. `behind_since` is how far behind its worker is.
  Decision screen(const Request& request, Instant behind_since, Duration ledger_lag);
  /// For a request that screen() let go, when it is ready to be sent. Calls back exactly once, possibly
  /// before it returns. If the client has left, return the permit unused.
  void request(const Request& request, Decision screened, std::function<void(Decision, Grant)> on_decision);
  /// Permits for requests that an earlier run left unread, even if none is free. They count towards
  /// `service`.
  std::vector<std::shared_ptr<Permit>> inherit(size_t service, size_t count);
  /// Until the first permit is taken, it has the previous run's number.
  [[nodiscard]] const UnreadFile& unread_file() const;
  /// Leaves those that are unread now to the next run, as a crash would, whatever becomes of their permits.
  void bequeath();
  /// Whether the ledger should keep an answer of this size, beside its key.
  bool may_store(SourceId source, size_t bytes);

  /// The door. It closes early, so serve a handshake that arrives all the same.
  [[nodiscard]] flows::Room room() const;
  /// Whether all that is asked of a service fits, so that a request is worth preparing for.
  [[nodiscard]] bool has_room(size_t service) const;
  /// Whether the mesh has no room for all requests of this weight.
  [[nodiscard]] bool is_crowded(size_t service, Weight weight) const;
  /// Whether sources that ignore refusals are being refused.
  [[nodiscard]] bool under_attack() const;
  /// Whether connections that ask for nothing should go, before any that are in use have to.
  [[nodiscard]] bool is_short_of_connections() const;

  /// What the gateway knows of its sources, to be kept across a restart.
  Sources& sources();

 private:
  std::shared_ptr<Gate> gate_;
};

}  // namespace seawall::admission
