#include "mesh/channel.hpp"

#include <spdlog/spdlog.h>

#include <cassert>

namespace seawall::mesh {
namespace {

constexpr size_t kMaxBacklogBytes = size_t{256} << 20;

/// A client that has backed off may send only one more packet, so the backhaul must not lose it.
constexpr double kTolerableTunnelLoss = 0.001;
constexpr int kMostBundleCopies = 8;
/// If the loss comes from overload, copies must not add much to it.
constexpr int kSpareCopies = 100;
constexpr Duration kSpareCopiesPeriod = 100ms;

/// A voter replies to each batch within milliseconds, and has hundreds of streams.
bool is_replied_to(Topic topic) {
  return topic == Topic::ledger;
}

Secret secret_of_sender(const Secret& secret, Address sender) {
  return keyed_hash(secret, wire::view(wire::U64(sender.number())));
}

}  // namespace

Channel::Channel(SessionId session, const Secret& secret, Address self, const Peer& peer)
    : header_{.to_lane = peer.lane.value, .from_lane = self.lane.value, .session = session.value},
      peer_(peer),
      sealer_(secret_of_sender(secret, self)),
      opener_(secret_of_sender(secret, peer.address())) {}

ByteView Channel::seal(std::uint8_t topic, ByteView header, ByteView body, PacketBuffer& out) {
  const wire::SealedHeader sealed = header_;
  ++header_.counter;
  const size_t size = sizeof sealed + 1 + header.size() + body.size() + wire::kTagBytes;
  assert(size <= out.size());
  auto* end = std::ranges::copy(wire::view(sealed), out.data()).out;
  *end++ = topic;
  std::ranges::copy(body, std::ranges::copy(header, end).out);
  sealer_.seal(sealed.counter, wire::view(sealed), std::span(out).first(size).subspan(sizeof sealed));
  return {out.data(), size};
}

std::optional<ByteView> Channel::open(ByteView packet, PacketBuffer& out) {
  const auto header = wire::take<wire::SealedHeader>(packet);
  if (!header || !received_.is_fresh(header->counter)) return std::nullopt;
  const auto plain = opener_.open(header->counter, wire::view(*header), packet, out);
  if (!plain) return std::nullopt;
  received_.record(header->counter);
  opened_counter_ = header->counter;
  return plain;
}

void Channel::prefetch_for(std::uint64_t counter) const {
  received_.prefetch(counter);
  bundles_.prefetch(counter);
  opener_.prefetch();
}

void Channel::bundle(ByteView datagram, const SendControl& send) {
  if (bundle_.empty()) sealer_.prefetch();
  if (bundle_.size() + datagram.size() > kMaxDatagramBytes) send_bundle(send);
  const wire::Bundled header{static_cast<std::uint16_t>(datagram.size())};
  for (const ByteView part : {wire::view(header), datagram})
    bundle_.insert(bundle_.end(), part.begin(), part.end());
}

void Channel::send_bundle(const SendControl& send) {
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

void Channel::on_bundle(ByteView payload, const std::function<void(ByteView)>& deliver) {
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

void Channel::queue_message(Topic topic, ByteView message) {
  sealer_.prefetch();
  if (message.size() > kMaxMessageBytes) {
    spdlog::error("a message of {} bytes on topic {} is too long, so its session ends", message.size(),
                  static_cast<int>(topic));
    broken_ = true;
  }
  broken_ |= backlog_bytes(topic) + message.size() > kMaxBacklogBytes;
  if (!broken_) senders_.try_emplace(topic, peer_.round_trip).first->second.push(message);
}

size_t Channel::backlog_bytes(Topic topic) const {
  const auto sender = senders_.find(topic);
  return sender == senders_.end() ? 0 : sender->second.backlog_bytes();
}

void Channel::send_segment(wire::Segment header, ByteView bytes, const SendControl& send) {
  const auto receiver = receivers_.find(static_cast<Topic>(header.topic));
  // On a lossy path an ack needs copies of its own.
  if (receiver == receivers_.end() || !receiver->second.owes_short_ack() || copies_for(peer_.loss) > 1 ||
      bytes.size() + sizeof(wire::Ack) > kSegmentBytes)
    return send(wire::Control::segment, wire::view(header), bytes);
  struct {
    wire::Segment segment;
    wire::Ack ack;
  } both{header, receiver->second.take_ack(Instant(Duration(header.sent_ns))).first};
  both.ack.topic = header.topic;
  both.segment.topic |= wire::Segment::kHasAck;
  send(wire::Control::segment, wire::view(both), bytes);
}

void Channel::on_segment(ByteView payload, Instant now, const std::function<void(Topic, ByteView)>& deliver) {
  auto header = wire::take<wire::Segment>(payload);
  if (header && (header->topic & wire::Segment::kHasAck) != 0 && payload.size() >= sizeof(wire::Ack)) {
    header->topic ^= wire::Segment::kHasAck;
    on_ack(payload.first(sizeof(wire::Ack)), now);
    payload = payload.subspan(sizeof(wire::Ack));
  }
  broken_ |= !header || header->topic >= kTopicLimit;
  if (broken_) return;
  const auto topic = static_cast<Topic>(header->topic);
  if (!receivers_[topic].on_segment(*header, payload, [&](ByteView message) { deliver(topic, message); })) {
    broken_ = true;
  }
}

void Channel::on_ack(ByteView payload, Instant now) {
  const auto ack = wire::take<wire::Ack>(payload);
  const auto sender = ack ? senders_.find(static_cast<Topic>(ack->topic)) : senders_.end();
  if (sender != senders_.end()) sender->second.on_ack(*ack, payload, now);
}

std::optional<Instant> Channel::flush(Instant now, const SendControl& send) {
  if (now >= next_spare_copies_) {
    next_spare_copies_ = now + kSpareCopiesPeriod;
    spare_copies_ = kSpareCopies;
  }
  send_bundle(send);
  std::optional<Instant> next;
  const auto return_by = [&](std::optional<Instant> due) {
    if (due) next = std::min(*due, next.value_or(*due));
  };
  is_pacing_ = false;
  for (auto& [topic, sender] : senders_) {
    if (sender.backlog_bytes() == 0) continue;
    const auto due = sender.poll(now, peer_, [&](std::uint64_t number, Instant stamp, ByteView bytes) {
      const wire::Segment header{static_cast<std::uint8_t>(topic), number, stamp.time_since_epoch().count()};
      send_segment(header, bytes, send);
    });
    return_by(due);
    is_pacing_ |= sender.is_pacing();
  }
  for (auto& [topic, receiver] : receivers_) {
    const auto due = receiver.ack_due(peer_, is_replied_to(topic), now);
    if (!due || *due > now) {
      return_by(due);
      continue;
    }
    auto [ack, bitmap] = receiver.take_ack(now);
    ack.topic = static_cast<std::uint8_t>(topic);
    for (int copy = copies_for(peer_.loss); copy > 0; --copy) {
      send(wire::Control::ack, wire::view(ack), bitmap);
    }
  }
  return next;
}

}  // namespace seawall::mesh
