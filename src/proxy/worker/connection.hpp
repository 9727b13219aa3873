// One client's connection: the TLS handshake, one exchange after another, and an orderly end. The next
// request is not read until the last has its answer, which is what keeps pipelined requests in order.
#pragma once

#include <vector>

#include "proxy/worker/context.hpp"
#include "proxy/worker/lookahead.hpp"

namespace seawall::proxy {

class Connection;
class Exchange;

/// Where a worker keeps one connection. Seats lie side by side, so a sweep touches no idle connection's
/// memory.
struct Seat {
  Instant deadline = Fiber::kNever;
  Instant review_at = Fiber::kNever;
  std::uint64_t number = 0;
  std::unique_ptr<Connection> connection;
};

class Connection {
 public:
  /// When the connection is over it adds its seat to `ended`, and can be destroyed.
  Connection(Context& context, std::shared_ptr<Service> service, const wire::Adoption& adoption,
             UniqueFd socket, Seat& seat, std::vector<Seat*>& ended);

  Fiber& fiber() { return fiber_; }
  [[nodiscard]] const IpAddress& client_address() const { return client_address_; }
  /// Ends the connection as soon as no request is in flight.
  void ban();
  /// Ends it after its present exchange, which has only seconds if it must hurry. The wait for the
  /// application does not count.
  void evict(bool must_hurry);
  [[nodiscard]] const Service& service() const { return *service_; }
  /// After a reload. `successor` is null if its service has gone. Call review() soon.
  void follow(std::shared_ptr<Service> successor);
  /// Ends it if a new connection could not be what it is, or its time to give way is up. Call it again at its
  /// seat's `review_at`.
  void review(Instant now);
  [[nodiscard]] bool is_idle() const { return exchange_ == nullptr; }
  /// Whether a request has yet to arrive or be answered, or its client has yet to take the answer. One that
  /// came during the drain counts only in the last stage, or a lone gateway would never get there.
  [[nodiscard]] bool holds_drain();

 private:
  Task<> run(std::vector<Seat*>& ended);
  Task<Ending> serve();
  Task<std::optional<Ending>> shake_hands();
  Task<std::optional<Ending>> await_request();
  Task<std::optional<Ending>> exchange(bool pipelined);
  Task<> close(Ending ending);
  Task<> discard_input();
  void check_credentials();
  /// Resets the client now. An application that has its request is heard out, as after the client's own
  /// reset.
  void cut(Ending ending);
  /// Whether its client sent this request without any pause after the last answer.
  bool is_eager(bool pipelined);
  [[nodiscard]] Instant idle_deadline() const;
  /// Why a connection with no request in flight should end now, if it should.
  [[nodiscard]] std::optional<Ending> reason_to_leave(Instant now) const;

  Context& context_;
  Seat& seat_;
  std::shared_ptr<Service> service_;
  IpAddress client_address_;
  bool is_exempt_;
  bool predates_drain_;
  bool owes_bytes_ = false;  // which its client may not have acknowledged
  bool is_established_ = false;
  bool is_checked_ = false;  // against this version of its service
  bool has_lapsed_ = false;  // so it takes no further request
  bool is_ending_ = false;
  std::optional<Ending> cut_for_;
  bool used_ = false;
  bool banned_ = false;
  bool evicted_ = false;
  bool must_hurry_ = false;
  bool last_was_refused_ = false;
  bool last_found_no_room_ = false;
  bool owes_move_ = false;
  std::optional<Refusal> waited_in_vain_;
  std::uint8_t refused_behind_ = 0;
  std::uint8_t pipelined_ = 0;  // requests in a row, as is the next
  std::uint8_t ignored_refusals_ = 0;
  Instant idle_since_ = Clock::now();
  Instant leaving_since_ = Fiber::kNever;  // once it has been evicted, or has lapsed
  Instant certified_until_ = Fiber::kNever;
  Exchange* exchange_ = nullptr;  // while it runs
  Fiber fiber_;
  Stream client_;
  std::unique_ptr<Lookahead> lookahead_;
  Task<> task_;
};

}  // namespace seawall::proxy
