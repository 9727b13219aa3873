// Bringing a shard's connections to rest for a hand-over, and letting them go on.
#include "proxy/parked.pb.h"
#include "proxy/worker/server.hpp"

namespace seawall::proxy {
namespace {

using Rest = ClientConnection::Rest;
using enum Work::Kind;

/// A feed may keep its client behind for good. Once that client's pace is known, a backlog that it would
/// take within kBriefBacklog is left for the hold to end. A longer one gets a small buffer, and so shrinks.
constexpr Duration kUntilPaceIsKnown = 5s;
constexpr Duration kBriefBacklog = 1s;

Work work_of(const Seat& seat, Instant begun_before, const Server::CanPark& can_park) {
  ClientConnection& connection = *seat.connection;
  const Work work = connection.work(begun_before);
  if (work.kind > backlog) return work;
  const Rest rest = connection.rest();
  const bool is_behind = rest == Rest::at_rest ? !can_park(seat.number) : rest == Rest::busy && work;
  return {is_behind && !connection.is_stalled() ? backlog : none};
}

}  // namespace

void Server::note_present_work() {
  noted_at_ = Clock::now();
  noted_.clear();
  for (const Seat& seat : seats_) {
    if (seat.connection) noted_.push_back({&seat, seat.number});
  }
}

Work Server::noted_work(const CanPark& can_park) {
  const Duration waited = Clock::now() - noted_at_;
  Work most;
  for (const auto& [key, guest] : guests_) {
    if (const Work work = guest->work(noted_at_); work.kind > backlog) most = std::max(most, work);
  }
  for (Noted noted : std::exchange(noted_, {})) {
    const Seat& seat = *noted.seat;
    const Work work =
        seat.connection && seat.number == noted.number ? work_of(seat, noted_at_, can_park) : Work();
    if (!work) continue;
    Stream& client = seat.connection->client();
    if (!noted.taken_bytes) noted.taken_bytes = client.acknowledged_bytes();
    if (work.kind == backlog && waited >= kUntilPaceIsKnown && !seat.connection->is_idle()) {
      const double pace =
          static_cast<double>(client.acknowledged_bytes() - *noted.taken_bytes) / to_seconds(waited);
      if (static_cast<double>(client.unacknowledged_bytes()) <= pace * to_seconds(kBriefBacklog)) continue;
      client.narrow();
    }
    noted_.push_back(noted);
    most = std::max(most, work);
  }
  return most;
}

void Server::set_holding(bool is_holding) {
  is_holding_ = is_holding;
  for (const Seat& seat : seats_) {
    if (seat.connection) seat.connection->set_held(is_holding);
  }
  request_turn();
}

Work Server::unsettled_work(const CanPark& can_park) {
  Work most;
  for (const auto& [key, guest] : guests_) most = std::max(most, guest->work(Fiber::kNever));
  for (const Seat& seat : seats_) {
    if (!most.may_be_cut()) break;
    if (!seat.connection) continue;
    most = std::max(most, work_of(seat, Fiber::kNever, can_park));
    if (!most && seat.connection->rest() == Rest::busy && !seat.connection->is_stalled()) most = {transfer};
  }
  return most;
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

const Lingering::Streams& Server::park_applications() {
  for (const auto& [name, service] : services_) service->pool.close_stale(Instant::max());
  return context_.lingering.streams();
}

void Server::keep_open(UniqueFd socket, Instant until) {
  context_.lingering.add(std::make_unique<Stream>(context_.poller, std::move(socket), nullptr), until);
  sweeper_.set_no_later_than(Clock::now());
}

}  // namespace seawall::proxy
