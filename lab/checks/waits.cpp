#include "lab/checks/waits.hpp"

#include <algorithm>

namespace seawall::lab::checks {
namespace {

using history::Attempt;
using history::ClientPacket;
using history::Ending;

bool holds(const ClientPacket& packet, std::uint32_t byte) {
  return byte - packet.sequence < packet.bytes;
}

class Wait {
 public:
  Wait(const Run& run, const ConnectionStory& story) : run_(run), story_(story), end_(story.connection->at) {
    if (!story.packets.empty() && story.packets.front()->syn)
      next_byte_ = story.packets.front()->sequence + 1 + story.connection->bytes_acked;
  }

  /// Packets before `since` do not count.
  [[nodiscard]] Duration length(Instant since) const {
    const auto waiting = std::ranges::find_if(
        story_.attempts, [](const Attempt* attempt) { return attempt->ending != Ending::answered; });
    if (waiting == story_.attempts.end()) return {};
    const Attempt& attempt = **waiting;
    const Instant answered = story_.last_answer().value_or(story_.connection->dialled);
    since = std::max(since, (attempt.position < 0 ? answered : attempt.sent) - run_.history.clock_error);

    Instant from = path_worked_from(since);
    if (const history::Receipt* receipt = run_.story_of(attempt).receipt_of(attempt))
      from = std::max(from, receipt->at + receipt->service);
    from = std::max(std::min(from, first_ignored(since)), answered);
    return std::max(end_ - from - run_.history.clock_error, Duration());
  }

  /// The first packet after which every one arrived, or kNever. Until then a live connection may be waiting
  /// for one that could not.
  [[nodiscard]] Instant path_worked_from(Instant since) const {
    Instant from = kNever;
    std::vector<const ClientPacket*> lost;  // and not yet made up for
    const bool bytes_missing = next_byte_never_arrived();
    for (const ClientPacket* packet : story_.packets) {
      if (packet->at < since || packet->syn == story_.was_established()) continue;
      if (!arrived(*packet)) {
        if (!was_acknowledged(*packet)) from = kNever;
        lost.push_back(packet);
      } else if (packet->bytes > 0 || !bytes_missing) {  // a bare ACK cannot bring them
        const auto repeats = [&](const ClientPacket* earlier) {
          return earlier->bytes > 0 && holds(*packet, earlier->sequence);
        };
        if (std::erase_if(lost, repeats) > 0 || from == kNever) from = packet->at;
      }
    }
    return from;
  }

  [[nodiscard]] bool next_byte_never_arrived() const {
    bool sent = false;
    for (const ClientPacket* packet : story_.packets) {
      if (!holds_next_byte(*packet)) continue;
      if (arrived(*packet)) return false;
      sent = true;
    }
    return sent;
  }

  /// When a gateway that may be its own first failed for good after its last answer, or else last failed.
  /// A connection outlives a brief pause or cut.
  [[nodiscard]] Instant gateway_failed() const {
    const Instant last_sign_of_life = story_.last_answer().value_or(story_.connection->dialled);
    Instant last = kAlways;
    Instant first_fatal = kNever;
    for (const GatewayHealth& gateway : run_.possible_gateways(story_)) {
      for (const Span& out : gateway.out) {
        if (out.from >= end_) break;
        last = std::max(last, out.from);
        const bool fatal = gateway.killed.touches(out.from, out.until) ||
                           out.until >= std::min(out.from + kResetDeadline, end_);
        if (fatal && out.from >= last_sign_of_life) first_fatal = std::min(first_fatal, out.from);
      }
    }
    return std::min(first_fatal, last);
  }

  /// The first packet that arrived and was owed an ACK or a reset, but got neither; or kNever. What became
  /// of later packets excuses nothing.
  [[nodiscard]] Instant first_ignored(Instant since) const {
    const auto found = std::ranges::find_if(story_.packets, [&](const ClientPacket* packet) {
      return packet->at >= since && !packet->syn && arrived(*packet) &&
             ((holds_next_byte(*packet) && came_in_order(*packet)) || gateway_was_gone(*packet));
    });
    return found == story_.packets.end() ? kNever : (*found)->at;
  }

 private:
  /// The site must go on working for as long as it has to answer.
  [[nodiscard]] bool arrived(const ClientPacket& packet) const {
    return packet.fate == history::Fate::delivered &&
           run_.health.sites.at(packet.site).working.covers(packet.at, deadline(packet));
  }

  [[nodiscard]] bool gateway_was_gone(const ClientPacket& packet) const {
    const std::optional<int> own = run_.gateway_of(story_);
    if (!own) return false;
    const GatewayHealth& gateway = run_.health.gateways.at(*own);
    return gateway.killed.touches(story_.last_answer().value_or(packet.at), packet.at) ||
           gateway.out.covers(packet.at, deadline(packet));
  }

  [[nodiscard]] Instant deadline(const ClientPacket& packet) const {
    return std::min(packet.at + kResetDeadline, end_);
  }

  [[nodiscard]] bool holds_next_byte(const ClientPacket& packet) const {
    return next_byte_ && holds(packet, *next_byte_);
  }

  /// Whether the byte before it had arrived. What comes ahead of a gap may be dropped, and sent again.
  [[nodiscard]] bool came_in_order(const ClientPacket& packet) const {
    const auto before = std::ranges::find_if(story_.packets, [&](const ClientPacket* other) {
      return holds(*other, packet.sequence - 1) && other->fate == history::Fate::delivered;
    });
    return before == story_.packets.end() || (*before)->at <= packet.at;
  }

  [[nodiscard]] bool was_acknowledged(const ClientPacket& packet) const {
    return next_byte_ && packet.bytes > 0 &&
           static_cast<std::int32_t>(*next_byte_ - packet.sequence - packet.bytes) >= 0;
  }

  const Run& run_;
  const ConnectionStory& story_;
  Instant end_;
  std::optional<std::uint32_t> next_byte_;  // the first that the client never had an ACK for
};

}  // namespace

Duration last_wait(const Run& run, const ConnectionStory& story) {
  const Wait wait(run, story);
  // A packet from before its gateway failed is not its next one, unless its time had run out by then.
  const Instant failed = wait.gateway_failed();
  return wait.length(failed - wait.first_ignored(kAlways) > kResetDeadline ? kAlways : failed);
}

bool hung(const Run& run, const ConnectionStory& story) {
  if (story.connection->ending != Ending::timeout || !story.was_established()) return false;
  const Wait wait(run, story);
  const Duration length = wait.length(kAlways);
  const Duration since_failure = story.connection->at - wait.gateway_failed();
  return length > kResetDeadline &&
         (since_failure > kResetDeadline || length - since_failure > kResetDeadline);
}

bool lacked_bytes(const Run& run, const ConnectionStory& story) {
  return Wait(run, story).next_byte_never_arrived();
}

bool syns_were_ignored(const Run& run, const ConnectionStory& story) {
  return story.connection->ending == Ending::timeout &&
         story.connection->at - Wait(run, story).path_worked_from(kAlways) > kResetDeadline;
}

}  // namespace seawall::lab::checks
