#include "proxy/worker/seat.hpp"

#include "proxy/io/stream.hpp"
#include "proxy/request/arrival.hpp"

namespace seawall::proxy {

ClientConnection::ClientConnection(std::shared_ptr<Service> service, const IpAddress& client_address,
                                   Seat& seat)
    : seat_(seat), service_(std::move(service)), fiber_(seat.deadline), client_address_(client_address) {
  seat.review_at = Fiber::kNever;
  seat.spared_until = {};
}

void ClientConnection::ban() {
  banned_ = true;
  fiber_.wake();
}

bool ClientConnection::is_stalled() {
  const std::optional<Instant> since = client().stalled_since();
  return since && Clock::now() >= seat_.end_of_wait(*since, kClientPatience);
}

void ClientConnection::set_held(bool is_held) {
  if (std::exchange(is_held_, is_held) && !is_held) fiber_.wake();
}

void ClientConnection::follow(std::shared_ptr<Service> successor) {
  has_lapsed_ |= !successor;
  is_checked_ = false;
  if (successor) service_ = std::move(successor);
}

}  // namespace seawall::proxy
