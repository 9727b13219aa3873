#include "mesh/session.hpp"

#include <spdlog/spdlog.h>

#include <cassert>

namespace seawall::mesh {
namespace {

constexpr size_t kMaxBacklogBytes = size_t{256} << 20;
constexpr std::uint8_t kTopicLimit = 64;

/// A client that has backed off may send only one more packet, so the backhaul must not lose it.
constexpr double kTolerableTunnelLoss = 0.001;
constexpr int kMostBundleCopies = 8;
/// Between two pings. If the loss comes from overload, copies must not add much to it.
constexpr int kSpareCopies = 1000 * kPingInterval / 1s;

}  // namespace

Session::Session(const Agreement& agreement, Endpoint endpoint, const PathFinder& path)
    : id_(agreement.session),
      identity_(agreement.peer),
      peer_{.id = agreement.peer_id, .role = identity_.role, .run = agreement.peer_run},
      endpoint_(endpoint),
      path_(path),
      sealer_(agreement.send_secret),
      opener_(agreement.receive_secret) {
  path_.describe(peer_, {});
}

ByteView Session::seal(std::uint8_t topic, ByteView header, ByteView body, PacketBuffer& out) {
  const wire::SealedHeader sealed{.session = id_.value, .counter = next_counter_++};
  const size_t size = sizeof sealed + 1 + header.size() + body.size() + wire::kTagBytes;
  assert(size <= out.size());
  auto* end = std::ranges::copy(wire::view(sealed), out.data()).out;
  *end++ = topic;
  std::ranges::copy(body, std::ranges::copy(header, end).out);
  sealer_.seal(sealed.counter, wire::view(sealed), std::span(out).first(size).subspan(sizeof sealed));
  return {out.data(), size};
}

std::optional<ByteView> Session::open(ByteView packet, Via via, Instant now, PacketBuffer& out) {
  const auto header = wire::take<wire::SealedHeader>(packet);
  if (!header || !received_.is_fresh(header->counter)) return std::nullopt;
  const auto plain = opener_.open(header->counter, wire::view(*header), packet, out);
  if (!plain) return std::nullopt;
  received_.record(header->counter);
  opened_counter_ = header->counter;
  path_.on_heard(via, now);
  peer_.last_heard = now;
  return plain;
}

wire::Ping Session::make_ping(Instant now) {
  spare_copies_ = kSpareCopies;
  path_.describe(peer_, now);
  return path_.make_ping(received_, now);
}

void Session::on_ping(ByteView payload, Instant now) {
  if (const auto ping = wire::take<wire::Ping>(payload)) path_.on_ping(*ping, now);
  path_.describe(peer_, now);
}

void Session::bundle(ByteView datagram, const SendControl& send) {
  if (bundle_.size() + datagram.size() > kMaxDatagramBytes) send_bundle(send);
  const wire::Bundled header{static_cast<std::uint16_t>(datagram.size())};
  for (const ByteView part : {wire::view(header), datagram})
    bundle_.insert(bundle_.end(), part.begin(), part.end());
}

void Session::send_bundle(const SendControl& send) {
  if (bundle_.empty()) return;
  wire::Bundle header;
  send(wire::Control::bundle, wire::view(header), bundle_);
  for (double all_lost = peer_.loss;
       all_lost > kTolerableTunnelLoss && spare_copies_ > 0 && ++header.earlier_copies < kMostBundleCopies;
       all_lost *= peer_.loss, --spare_copies_) {
    send(wire::Control::bundle, wire::view(header), bundle_);
  }
  bundle_.clear();
}

void Session::on_bundle(ByteView payload, const std::function<void(ByteView)>& deliver) {
  const auto bundle = wire::take<wire::Bundle>(payload);
  if (!bundle || bundle->earlier_copies > opened_counter_) return;
  const std::uint64_t first_counter = opened_counter_ - bundle->earlier_copies;
  if (!bundles_.is_fresh(first_counter)) return;
  bundles_.record(first_counter);
  while (const auto header = wire::take<wire::Bundled>(payload)) {
    if (header->size > payload.size()) break;
    deliver(payload.first(header->size));
    payload = payload.subspan(header->size);
  }
}

void Session::queue_message(Topic topic, ByteView message) {
  if (message.size() > kMaxMessageBytes) {
    spdlog::error("a message of {} bytes on topic {} is too long, so its session ends", message.size(),
                  static_cast<int>(topic));
    broken_ = true;
  }
  broken_ |= backlog_bytes(topic) + message.size() > kMaxBacklogBytes;
  if (!broken_) senders_.try_emplace(topic, peer_.round_trip).first->second.push(message);
}

size_t Session::backlog_bytes(Topic topic) const {
  const auto sender = senders_.find(topic);
  return sender == senders_.end() ? 0 : sender->second.backlog_bytes();
}

void Session::on_segment(ByteView payload, const std::function<void(Topic, ByteView)>& deliver) {
  const auto header = wire::take<wire::Segment>(payload);
  broken_ |= !header || header->topic >= kTopicLimit;
  if (broken_) return;
  const auto topic = static_cast<Topic>(header->topic);
  if (!receivers_[topic].on_segment(*header, payload, [&](ByteView message) { deliver(topic, message); })) {
    broken_ = true;
  }
}

void Session::on_ack(ByteView payload, Instant now) {
  const auto ack = wire::take<wire::Ack>(payload);
  const auto sender = ack ? senders_.find(static_cast<Topic>(ack->topic)) : senders_.end();
  if (sender != senders_.end()) sender->second.on_ack(*ack, payload, now);
}

std::optional<Instant> Session::flush(Instant now, const SendControl& send) {
  send_bundle(send);
  std::optional<Instant> next;
  const auto return_by = [&](std::optional<Instant> due) {
    if (due) next = std::min(*due, next.value_or(*due));
  };
  for (auto& [topic, receiver] : receivers_) {
    if (const auto due = receiver.ack_due(peer_); !due || *due > now) {
      return_by(due);
      continue;
    }
    auto [ack, bitmap] = receiver.take_ack(now);
    ack.topic = static_cast<std::uint8_t>(topic);
    for (int copy = copies_for(peer_.loss); copy > 0; --copy) {
      send(wire::Control::ack, wire::view(ack), bitmap);
    }
  }
  for (auto& [topic, sender] : senders_) {
    if (sender.backlog_bytes() == 0) continue;
    const auto due = sender.poll(now, peer_, [&](std::uint64_t number, Instant stamp, ByteView bytes) {
      const wire::Segment header{static_cast<std::uint8_t>(topic), number, stamp.time_since_epoch().count()};
      send(wire::Control::segment, wire::view(header), bytes);
    });
    return_by(due);
  }
  return next;
}

}  // namespace seawall::mesh
