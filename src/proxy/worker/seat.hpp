// What a Server knows of a client's connection, whatever is spoken on it.
#pragma once

#include <algorithm>
#include <memory>

#include "base/address.hpp"
#include "proxy/io/task.hpp"
#include "proxy/parked.hpp"
#include "proxy/worker/work.hpp"

namespace seawall::proxy {

struct Seat;
struct Service;
class Stream;

class ClientConnection {
 public:
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  virtual ~ClientConnection() = default;

  Fiber& fiber() { return fiber_; }
  virtual Stream& client() = 0;
  [[nodiscard]] const IpAddress& client_address() const { return client_address_; }
  [[nodiscard]] const Service& service() const { return *service_; }
  /// Ends the connection as soon as no request is in flight.
  void ban();
  /// Ends it after its present exchange, which has only seconds if it must hurry. The wait for the
  /// application does not count.
  virtual void evict(bool must_hurry) = 0;
  /// After a reload. `successor` is null if its service has gone. Call review() soon.
  void follow(std::shared_ptr<Service> successor);
  /// Ends it if a new connection could not be what it is, or its time to give way is up. Call it again at its
  /// seat's `review_at`.
  virtual void review(Instant now) = 0;
  [[nodiscard]] virtual bool is_idle() const = 0;
  /// Whether service() only stands for its endpoint, since the client has yet to name one.
  [[nodiscard]] virtual bool awaits_name() const { return false; }
  /// Whether its client has taken none of the bytes that wait for it, for longer than a client may.
  [[nodiscard]] bool is_stalled();
  /// The gravest that its end would cut now. Later requests do not count.
  [[nodiscard]] virtual Work work(Instant begun_before) = 0;

  /// How it stands for a hand-over to another process.
  enum class Rest : std::uint8_t {
    busy,     ///< It will come to rest, or end.
    at_rest,  ///< It can be parked, if its TCP can.
    endless,  ///< It will do neither.
  };
  /// While it is held, it begins nothing new.
  void set_held(bool is_held);
  [[nodiscard]] virtual Rest rest() = 0;
  /// For one at rest, which must never run again. False if it cannot go on elsewhere. It may name a socket
  /// that has to go with it.
  [[nodiscard]] virtual bool park(parked::Connection& state, int& socket) = 0;

 protected:
  /// For a connection that has to go, to finish what is on its way.
  static constexpr Duration kGrace = 2s;

  ClientConnection(std::shared_ptr<Service> service, const IpAddress& client_address, Seat& seat);

  Seat& seat_;
  std::shared_ptr<Service> service_;
  [[no_unique_address]] Fiber fiber_;
  IpAddress client_address_;
  bool banned_ = false;
  bool is_held_ = false;
  bool is_checked_ = false;  ///< Against this version of its service.
  bool has_lapsed_ = false;  ///< So it takes no further request.
};

/// Where a shard keeps one connection. Seats lie side by side, so a sweep touches no idle connection's
/// memory.
struct Seat {
  /// When a wait for its client ends.
  [[nodiscard]] Instant end_of_wait(Instant since, Duration patience) const {
    return std::max(since + patience, spared_until);
  }

  Instant deadline = Fiber::kNever;
  Instant review_at = Fiber::kNever;
  Instant spared_until;  ///< Its client may be out of hearing, so it is not closed as idle before then.
  std::uint64_t number = 0;
  bool is_exempt = false;  ///< From a ban of the network that it is in.
  bool predates_drain = true;
  std::unique_ptr<ClientConnection> connection;
};

}  // namespace seawall::proxy
