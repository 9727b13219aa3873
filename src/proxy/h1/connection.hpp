// One client's connection: the TLS handshake, one exchange after another, and an orderly end. The next
// request is not read until the last has its answer, which is what keeps pipelined requests in order.
#pragma once

#include <vector>

#include "proxy/h1/lookahead.hpp"
#include "proxy/worker/context.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class Connection final : public ClientConnection {
 public:
  /// `service` is the place where the current version of any service at its endpoint is kept. When the
  /// connection is over it adds its seat to `ended`, and can be destroyed.
  Connection(Context& context, const std::shared_ptr<Service>& service, const IpAddress& client_address,
             std::unique_ptr<Transport> transport, Seat& seat, std::vector<Seat*>& ended);

 private:
  Task<> run(Seat& seat, std::vector<Seat*>& ended);
  Task<Ending> serve();
  Task<std::optional<Ending>> start_tls_by_name();
  Task<std::optional<Ending>> shake_hands();
  Task<std::optional<Ending>> await_request();
  Task<std::optional<Ending>> exchange(bool pipelined);
  Task<> close(Ending ending);
  /// Whether its client sent this request without any pause after the last answer.
  bool is_eager(bool pipelined);
  [[nodiscard]] Service& service() const { return **service_; }
  [[nodiscard]] bool is_closing() const { return evicted_ || context_.conditions.closing(); }
  [[nodiscard]] Instant idle_deadline() const;
  /// Why a connection with no request in flight should end now, if it should.
  [[nodiscard]] std::optional<Ending> reason_to_leave(Instant now) const;

  Context& context_;
  VirtualHosts::Slot* service_;
  bool used_ = false;
  bool last_was_refused_ = false;
  bool owes_move_ = false;
  std::optional<Refusal> waited_in_vain_;
  std::uint8_t refused_behind_ = 0;
  std::uint8_t pipelined_ = 0;  // requests in a row, as is the next
  std::uint8_t ignored_refusals_ = 0;
  Instant idle_since_ = Clock::now();
  Stream client_;
  std::unique_ptr<Lookahead> lookahead_;
  Task<> task_;
};

}  // namespace seawall::proxy
