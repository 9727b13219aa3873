#include "lab/checks/waits.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "flows/sequence.hpp"

namespace seawall::lab::checks {
namespace {

using flows::is_after;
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
    const Attempt* attempt = waiting_attempt();
    if (attempt == nullptr) return {};
    const Instant answered = story_.last_answer().value_or(story_.connection->dialled);
    since = std::max(since, (attempt->position < 0 ? answered : attempt->sent) - run_.history.clock_error);

    Instant from = std::max(path_worked_from(since), answer_ready());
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

  /// Copies from before `since` do not count as arrivals.
  [[nodiscard]] bool next_byte_never_arrived(Instant since = kAlways) const {
    bool sent = false;
    for (const ClientPacket* packet : story_.packets) {
      if (!holds_next_byte(*packet)) continue;
      if (packet->at >= since && arrived(*packet)) return false;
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
    const ClientPacket* first = first_arrival(since, [this](const ClientPacket& packet) {
      return (holds_next_byte(packet) && came_in_order(packet)) || gateway_was_gone(packet);
    });
    return first != nullptr ? first->at : kNever;
  }

  /// When a packet arrived that showed the connection standing where it ended, or kNever. What became of
  /// later packets excuses nothing.
  [[nodiscard]] Instant standstill_shown() const {
    const Instant known = first_cookie();
    const Instant since = std::max(known, gateway_failed() + kResetDeadline);
    if (!next_byte_never_arrived(known)) {
      const ClientPacket* first =
          first_arrival(std::max({since, last_progress() + 1ns, last_read(), answer_ready()}));
      return first != nullptr ? first->at : kNever;
    }
    const auto shows_gap = [this](const ClientPacket& packet) {
      return is_after(packet.sequence, *next_byte_);
    };
    if (story_.connection->bytes_acked > 0) {
      const ClientPacket* first = first_arrival(since, shows_gap);
      return first != nullptr ? std::max(first->at, last_progress()) : kNever;
    }
    // So far only the site that saw the cookie can tell this client from a flood.
    const ClientPacket* cookie = cookie_arrival(since);
    return cookie != nullptr ? cookie->at : kNever;
  }

  [[nodiscard]] Excuse excuse() const {
    if (!next_byte_never_arrived(first_cookie())) return Excuse::too_late;
    if (first_arrival(first_copy().at) == nullptr) return Excuse::unheard;
    return first_cookie() == kNever ? Excuse::no_cookie : Excuse::too_late;
  }

 private:
  [[nodiscard]] const Attempt* waiting_attempt() const {
    const auto found = std::ranges::find_if(story_.attempts, [](const Attempt* attempt) {
      return attempt->ending != Ending::answered && !is_refused_stream(*attempt);
    });
    return found == story_.attempts.end() ? nullptr : *found;
  }

  /// Of the next byte, which must have been sent.
  [[nodiscard]] const ClientPacket& first_copy() const {
    return **std::ranges::find_if(story_.packets,
                                  [this](const ClientPacket* packet) { return holds_next_byte(*packet); });
  }

  /// When the application finished the answer that the client was waiting for, or kAlways.
  [[nodiscard]] Instant answer_ready() const {
    const Attempt* attempt = waiting_attempt();
    const history::Receipt* receipt =
        attempt != nullptr ? run_.story_of(*attempt).receipt_of(*attempt) : nullptr;
    return receipt != nullptr ? receipt->at + receipt->service : kAlways;
  }

  /// The last arrival of bytes that were then acknowledged.
  [[nodiscard]] Instant last_progress() const {
    Instant last = kAlways;
    for (const ClientPacket* packet : story_.packets) {
      if (packet->fate == history::Fate::delivered && was_acknowledged(*packet)) last = packet->at;
    }
    return last;
  }

  /// The last sign that more of an answer had reached the client.
  [[nodiscard]] Instant last_read() const {
    Instant last = story_.last_answer().value_or(kAlways);
    std::uint32_t acknowledged = 0;
    for (const ClientPacket* packet : story_.packets) {
      if (packet->acknowledgement != 0 &&
          std::exchange(acknowledged, packet->acknowledgement) != packet->acknowledgement)
        last = std::max(last, packet->at);
    }
    return last;
  }

  /// After the SYN.
  [[nodiscard]] const ClientPacket* first_arrival(
      Instant since, const std::function<bool(const ClientPacket&)>& counts = {}) const {
    const auto found = std::ranges::find_if(story_.packets, [&](const ClientPacket* packet) {
      return packet->at >= since && !packet->syn && arrived(*packet) && (!counts || counts(*packet));
    });
    return found == story_.packets.end() ? nullptr : *found;
  }

  /// Until then its packets look like a flood's. A cookie holds only with the first sequence number.
  [[nodiscard]] Instant first_cookie() const {
    if (!next_byte_) return kAlways;
    const auto found = std::ranges::find_if(story_.packets, [this](const ClientPacket* packet) {
      return packet->fate == history::Fate::delivered &&
             packet->sequence == story_.packets.front()->sequence + 1;
    });
    return found == story_.packets.end() ? kNever : (*found)->at;
  }

  /// For a connection with nothing acknowledged.
  [[nodiscard]] const ClientPacket* cookie_arrival(Instant since) const {
    return first_arrival(since, [this](const ClientPacket& packet) { return packet.sequence == next_byte_; });
  }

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
    return next_byte_ && packet.bytes > 0 && !is_after(packet.sequence + packet.bytes, *next_byte_);
  }

  const Run& run_;
  const ConnectionStory& story_;
  Instant end_;
  std::optional<std::uint32_t> next_byte_;  // the first that the client never had an ACK for
};

}  // namespace

std::optional<Delivery> delivery_of(const Run& run, const ConnectionStory& story, const Attempt& attempt,
                                    Instant until) {
  const auto time_of = [](const ClientPacket* packet) { return packet->at; };
  const auto first =
      std::ranges::lower_bound(story.packets, attempt.sent - run.history.clock_error, {}, time_of);
  const auto last = std::ranges::upper_bound(first, story.packets.end(), until, {}, time_of);
  // Later streams and control frames are no excuse for this one's wait.
  const auto is_behind_it = [&](const ClientPacket* packet) {
    const ClientPacket& syn = *story.packets.front();
    return attempt.end_byte != 0 && syn.syn && is_after(packet->sequence, syn.sequence + attempt.end_byte);
  };
  std::optional<Instant> whole;
  std::vector<const ClientPacket*> arrived;
  for (const ClientPacket* packet : std::span(first, last)) {
    if (is_behind_it(packet)) continue;
    const auto repeats = [&](const ClientPacket* earlier) {
      return holds(*earlier, packet->sequence + packet->bytes - 1);
    };
    // TCP may join a lost segment to one that arrived.
    const auto brought_its_start = [&](const ClientPacket* earlier) {
      return earlier->at < packet->at && earlier->fate == history::Fate::delivered &&
             holds(*earlier, packet->sequence);
    };
    const bool is_news = packet->bytes > 0 && (std::ranges::none_of(arrived, repeats) ||
                                               std::ranges::none_of(story.packets, brought_its_start));
    if (packet->fate != history::Fate::delivered ||
        !run.health.sites.at(packet->site).working.covers(packet->at, until)) {
      if (is_news) whole.reset();
      continue;
    }
    if (!whole || is_news) whole = packet->at;
    arrived.push_back(packet);
  }
  // A bare ACK that follows a loss does not bring the bytes that were lost.
  const auto is_missing = [&](const ClientPacket* packet) {
    return packet->fate != history::Fate::delivered && packet->bytes > 0 && !is_behind_it(packet) &&
           std::ranges::none_of(first, last, [&](const ClientPacket* copy) {
             return copy->fate == history::Fate::delivered && holds(*copy, packet->sequence);
           });
  };
  if (!whole || std::any_of(first, last, is_missing)) return std::nullopt;
  return Delivery{*whole, (*first)->at - attempt.sent};
}

Duration last_wait(const Run& run, const ConnectionStory& story) {
  const Wait wait(run, story);
  // A packet from before its gateway failed is not its next one, unless its time had run out by then.
  const Instant failed = wait.gateway_failed();
  return wait.length(failed - wait.first_ignored(kAlways) > kResetDeadline ? kAlways : failed);
}

bool hung(const Run& run, const ConnectionStory& story) {
  if (story.connection->ending != Ending::timeout || !story.was_established()) return false;
  const Wait wait(run, story);
  if (story.connection->at - run.history.clock_error > wait.standstill_shown() + kResetDeadline) return true;
  const Duration length = wait.length(kAlways);
  const Duration since_failure = story.connection->at - wait.gateway_failed();
  return length > kResetDeadline &&
         (since_failure > kResetDeadline || length - since_failure > kResetDeadline);
}

Excuse excuse_for_timeout(const Run& run, const ConnectionStory& story) {
  return Wait(run, story).excuse();
}

bool lacked_bytes(const Run& run, const ConnectionStory& story) {
  return Wait(run, story).next_byte_never_arrived();
}

bool syns_were_ignored(const Run& run, const ConnectionStory& story) {
  return story.connection->ending == Ending::timeout &&
         story.connection->at - Wait(run, story).path_worked_from(kAlways) > kResetDeadline;
}

}  // namespace seawall::lab::checks
