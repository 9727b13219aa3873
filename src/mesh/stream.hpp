// Ordered messages over datagrams, for links that a flood has filled.
//
// On such a link loss says nothing about our own rate, so it does not slow the sender as it would TCP. The
// window follows what was really delivered in a round trip, timers never back off, and the higher the loss,
// the more copies of a retransmission go out.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <functional>
#include <optional>

#include "base/cadence.hpp"
#include "mesh/mesh.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {

constexpr size_t kSegmentBytes = kMaxDatagramBytes - sizeof(wire::Segment);
/// How far a sender may run ahead of the oldest missing segment.
constexpr size_t kMaxSegmentsAhead = 8192;

/// How many copies of a packet to send so that one very likely arrives.
constexpr int copies_for(double loss) {
  return 1 + (loss > 0.03 ? 1 : 0) + (loss > 0.25 ? 1 : 0);
}

class StreamSender {
 public:
  using Emit = std::function<void(std::uint64_t number, Instant stamp, ByteView bytes)>;

  explicit StreamSender(Duration round_trip) : smoothed_rtt_(round_trip) {}

  void push(ByteView message);
  void on_ack(const wire::Ack& ack, ByteView bitmap, Instant now);
  /// Sends what is due, and returns when to call again; nothing once all has been confirmed.
  std::optional<Instant> poll(Instant now, const Peer& peer, const Emit& emit);

  [[nodiscard]] size_t backlog_bytes() const { return backlog_bytes_; }
  /// Whether it has more to send, and has used up its burst.
  [[nodiscard]] bool is_pacing() const { return backlog_bytes_ > 0 && pacing_credit_ < 1; }

 private:
  enum class State : std::uint8_t { waiting, in_flight, confirmed };
  struct Segment {
    Bytes bytes;
    State state = State::waiting;
  };
  struct Transmission {
    std::uint64_t number;
    Instant stamp;
  };

  void append(ByteView bytes);
  void confirm(std::uint64_t number);
  [[nodiscard]] bool is_confirmed(std::uint64_t number) const;
  [[nodiscard]] Instant loss_deadline(const Transmission& transmission) const;
  void detect_losses(Instant now);
  void adapt_window(Instant now, Duration round_trip);
  std::optional<std::uint64_t> next_to_send();

  static constexpr size_t kMinWindow = 384;
  static constexpr size_t kSilentWindow = 16;
  static constexpr double kBurst = 128;

  std::deque<Segment> segments_;  // from number first_ on
  std::uint64_t first_ = 0;
  std::uint64_t first_unsent_ = 0;
  size_t backlog_bytes_ = 0;

  std::deque<Transmission> transmissions_;  // oldest first
  std::deque<std::uint64_t> lost_;
  size_t in_flight_ = 0;
  Instant last_stamp_;
  Instant newest_echo_;
  bool peer_is_silent_ = false;
  Duration smoothed_rtt_;

  size_t window_ = kMinWindow;  // in segments
  Instant round_start_;
  size_t delivered_in_round_ = 0;
  bool window_was_full_ = false;
  double pacing_credit_ = kBurst;
  Instant last_poll_;
};

class StreamReceiver {
 public:
  /// Calls `deliver` for each message that this segment completes. Returns false if the peer broke the
  /// format.
  bool on_segment(const wire::Segment& header, ByteView bytes, const std::function<void(ByteView)>& deliver);

  /// When an ack is due, if a segment has arrived since the last one. A steady stream on a clean path gets
  /// few, and fewer on a longer one, since each costs both ends a packet. If `expects_reply`, even the first
  /// waits for a segment to leave with.
  [[nodiscard]] std::optional<Instant> ack_due(const Peer& peer, bool expects_reply, Instant now);
  /// Whether one is owed that has no bitmap, and so can ride in a segment.
  [[nodiscard]] bool owes_short_ack() const { return echo_ns_ && early_.empty(); }
  /// The ack and its bitmap.
  std::pair<wire::Ack, Bytes> take_ack(Instant now);

 private:
  static constexpr Duration kAckPeriod = 10ms;  // well within the 25 ms that a sender allows for
  static constexpr Duration kLongestExtraHold = 40ms;
  static constexpr std::uint64_t kSegmentsForAnAck = 64;

  std::uint64_t next_ = 0;
  std::uint64_t acked_ = 0;
  bool saw_disorder_ = false;
  Cadence acks_{kAckPeriod};
  std::optional<Instant> held_until_;
  boost::container::deque<std::optional<Bytes>> early_;  // from number next_ on, and empty if none is early
  Bytes unparsed_;
  std::optional<std::uint64_t> echo_ns_;
};

}  // namespace seawall::mesh
