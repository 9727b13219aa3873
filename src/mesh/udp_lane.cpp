#include "mesh/udp_lane.hpp"

namespace seawall::mesh {
namespace {

constexpr Duration kSurveyPeriod = 1s;

/// To the furthest of the nearest majority of gateways, which is about what a keyed request waits for.
Duration majority_round_trip(const Mesh& mesh) {
  std::vector<Duration> round_trips;
  const Peer* self = mesh.find_lane(mesh.self());
  if (self != nullptr && self->role == config::Role::gateway) round_trips.emplace_back();
  for (const Peer& gateway : mesh.peers(config::Role::gateway)) round_trips.push_back(gateway.round_trip);
  std::ranges::sort(round_trips);
  return round_trips.empty() ? Duration() : round_trips[round_trips.size() / 2];
}

}  // namespace

UdpShell::UdpShell(Loop& loop, UniqueFd socket, Poll poll)
    : loop_(loop),
      socket_(std::move(socket)),
      poll_(std::move(poll)),
      timer_(loop, [this](Instant) { this->poll(); }),
      watch_(loop, socket_.fd(), [this] { receive(); }) {
  poll_soon();
}

Lane::Shell UdpShell::hooks() {
  return {.transmit =
              [this](const Endpoint& to, ByteView packet) {
                socket_.queue(to, packet, packet[wire::kLaneOffset]);
                poll_soon();
              },
          .request_poll = [this] { poll_soon(); },
          .hurry = [this](Instant deadline) { hurry(loop_, deadline); }};
}

void UdpShell::receive() {
  const Instant now = Clock::now();
  const bool behind =
      socket_.receive([&](const Endpoint& from, ByteView packet) { lane_->receive(from, packet, now); },
                      [&](ByteView packet) { lane_->prefetch(packet); });
  lane_->set_behind(behind, now, behind ? Clock::now() - socket_.last_wait() : now);
  if (behind) hurry(loop_, now);
  if (now < next_survey_) return;
  next_survey_ = now + kSurveyPeriod;
  set_round_trip(loop_, majority_round_trip(*lane_));
}

void UdpShell::poll_soon() {
  if (!std::exchange(poll_is_coming_, true)) post(loop_, lifetime_.guard([this] { poll(); }));
}

void UdpShell::poll() {
  poll_is_coming_ = true;
  if (const auto due = poll_(Clock::now())) timer_.set_no_later_than(*due);
  socket_.flush();
  poll_is_coming_ = false;
}

UdpLane::UdpLane(Loop& loop, LaneAccess access)
    : shell_(loop, std::move(access.socket), [this](Instant now) { return lane_.poll(now); }),
      lane_({std::move(access.peers), std::move(access.keys)}, shell_.hooks()) {
  shell_.attach(lane_);
}

}  // namespace seawall::mesh
