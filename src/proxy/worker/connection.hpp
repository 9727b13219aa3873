// One client's connection: the TLS handshake, one exchange after another, and an orderly end. The next
// request is not read until the last has its answer, which is what keeps pipelined requests in order.
#pragma once

#include <vector>

#include "proxy/worker/context.hpp"
#include "proxy/worker/lookahead.hpp"

namespace seawall::proxy {

class Connection;

/// Where a worker keeps one connection. Seats lie side by side, so a sweep touches no idle connection's
/// memory.
struct Seat {
  Instant deadline = Fiber::kNever;
  std::uint64_t number = 0;
  std::unique_ptr<Connection> connection;
};

class Connection {
 public:
  /// `service` is the place where the current version is kept. When the connection is over it adds its seat
  /// to `ended`, and can be destroyed.
  Connection(Context& context, const std::shared_ptr<Service>& service, const IpAddress& client_address,
             UniqueFd socket, Seat& seat, std::vector<Seat*>& ended);

  Fiber& fiber() { return fiber_; }
  [[nodiscard]] const IpAddress& client_address() const { return client_address_; }
  /// Ends the connection as soon as no request is in flight.
  void ban();
  /// Ends it as a drain would: when it is idle, or after its next answer.
  void evict();

 private:
  Task<> run(Seat& seat, std::vector<Seat*>& ended);
  Task<Ending> serve();
  Task<std::optional<Ending>> shake_hands();
  Task<std::optional<Ending>> await_request();
  Task<std::optional<Ending>> exchange(bool pipelined);
  Task<> close(Ending ending);
  /// Whether its client sent this request without any pause after the last answer.
  bool is_eager(bool pipelined);
  [[nodiscard]] bool is_closing() const { return evicted_ || context_.conditions.closing(); }
  [[nodiscard]] Instant idle_deadline() const;
  /// Why a connection with no request in flight should end now, if it should.
  [[nodiscard]] std::optional<Ending> reason_to_leave(Instant now) const;

  Context& context_;
  const std::shared_ptr<Service>& service_;
  IpAddress client_address_;
  bool used_ = false;
  bool banned_ = false;
  bool evicted_ = false;
  bool last_was_refused_ = false;
  bool last_found_no_room_ = false;
  bool owes_move_ = false;
  std::optional<Refusal> waited_in_vain_;
  std::uint8_t refused_behind_ = 0;
  std::uint8_t pipelined_ = 0;  // requests in a row, as is the next
  std::uint8_t ignored_refusals_ = 0;
  Instant idle_since_ = Clock::now();
  Fiber fiber_;
  Stream client_;
  std::unique_ptr<Lookahead> lookahead_;
  Task<> task_;
};

}  // namespace seawall::proxy
