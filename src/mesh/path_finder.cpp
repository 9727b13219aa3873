#include "mesh/path_finder.hpp"

#include <algorithm>

namespace seawall::mesh {

PathFinder::PathFinder(Via first_path, Duration round_trip, Instant now)
    : send_path_(first_path),
      silence_(now, kPingInterval),
      last_heard_direct_(now - 2 * kPathTimeout),
      last_heard_relay_(last_heard_direct_) {
  round_trips_.fill(round_trip);
  on_heard(first_path, now);
}

void PathFinder::on_heard(Via via, Instant now) {
  silence_.restart(now);
  if (via == kDirect) {
    last_heard_direct_ = now;
  } else if (via == relay_heard_ || now - last_heard_relay_ > kPathTimeout / 2) {
    // Of the pings that try every relay, the first to arrive came by the fastest.
    relay_heard_ = via;
    last_heard_relay_ = now;
  }
}

void PathFinder::on_ping(const wire::Ping& ping, Instant now) {
  if (ping.sent_ns <= newest_ping_ns_) return;
  newest_ping_ns_ = ping.sent_ns;
  newest_ping_heard_ = now;
  heard_back_ = ping.hears_you != 0;
  if (heard_back_) send_path_ = {ping.hears_via};
  sending_loss_ = ping.loss / 65536.0;
  const auto now_ns = static_cast<std::uint64_t>(now.time_since_epoch().count());
  if (ping.echo_ns != 0 && ping.echo_ns <= now_ns) {
    round_trips_[round_trip_count_++ % round_trips_.size()] = Duration(now_ns - ping.echo_ns);
  }
}

wire::Ping PathFinder::make_ping(const ReplayWindow& received, Instant now) {
  constexpr std::uint64_t kPacketsPerSample = 8;
  silence_.tick(now);
  const std::uint64_t sent = received.sent_count() - counted_sent_;
  if (sent >= kPacketsPerSample) {
    const auto arrived = static_cast<double>(received.received_count() - counted_received_);
    receiving_loss_ += (std::max(0.0, 1 - arrived / static_cast<double>(sent)) - receiving_loss_) / 4;
    counted_sent_ = received.sent_count();
    counted_received_ = received.received_count();
  }
  const bool hears_direct =
      now - last_heard_direct_ <= kPathTimeout || last_heard_direct_ >= last_heard_relay_;
  return {.sent_ns = now.time_since_epoch().count(),
          .echo_ns = newest_ping_ns_ == 0 ? 0 : newest_ping_ns_ + (now - newest_ping_heard_).count(),
          .hears_you = silence_.length(now) <= kPathTimeout,
          .hears_via = hears_direct ? kDirect.value : relay_heard_.value,
          .loss = static_cast<std::uint16_t>(receiving_loss_ * 65535)};
}

void PathFinder::describe(Peer& peer, Instant now) const {
  peer.last_heard = silence_.began();
  peer.reachable = heard_back_ && silence_.length(now) <= 1s;
  peer.relayed = send_path_ != kDirect;
  peer.round_trip = std::ranges::min(round_trips_);
  peer.loss = sending_loss_;
}

}  // namespace seawall::mesh
