// Bringing a shard's connections to rest for a hand-over, and letting them go on.
#include "proxy/parked.pb.h"
#include "proxy/worker/server.hpp"

namespace seawall::proxy {

using Rest = ClientConnection::Rest;

void Server::set_holding(bool is_holding) {
  is_holding_ = is_holding;
  for (const Seat& seat : seats_) {
    if (seat.connection) seat.connection->set_held(is_holding);
  }
  request_turn();
}

bool Server::is_settled(const std::function<bool(std::uint64_t)>& can_park) {
  return std::ranges::all_of(guests_, [](const auto& guest) { return guest.second->is_endless(); }) &&
         std::ranges::all_of(seats_, [&](const Seat& seat) {
           const Rest rest = seat.connection ? seat.connection->rest() : Rest::endless;
           return rest == Rest::at_rest ? can_park(seat.number) : rest == Rest::endless;
         });
}

void Server::park(const std::function<void(std::uint64_t, parked::Connection&, int)>& take) {
  context_.access_log.flush();
  for (const Seat& seat : seats_) {
    if (!seat.connection || seat.connection->rest() != Rest::at_rest) continue;
    parked::Connection state;
    state.set_service(seat.connection->service().name);
    if (int socket = -1; seat.connection->park(state, socket)) take(seat.number, state, socket);
  }
}

}  // namespace seawall::proxy
