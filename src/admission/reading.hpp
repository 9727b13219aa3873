// What shards and their supervisor tell each other about an application, to decide when it read a request.
#pragma once

#include <array>

#include "base/address.hpp"
#include "base/time.hpp"

namespace seawall::admission {

constexpr Duration kTickPeriod = 100ms;

/// GETs may be long-polls, so their times say nothing about the others'. The index is whether it is one.
template <class T>
using ByKind = std::array<T, 2>;

/// From the supervisor. It replaces the last, so losing one does no harm.
struct Reading {
  struct Probe {
    Instant up_to;  ///< The requests that were written before this
    Instant read;   ///< had been read by this.
  };
  struct Answers {
    /// A request may count as read this long before its answer. 0 if the cap can afford to wait for answers.
    Duration allowance{};
    Instant latest;  ///< When the last answer came.

    /// The allowance is rounded up to a step of the histogram, which must not count for an answer that is
    /// beyond it.
    [[nodiscard]] Duration allowance_for(Duration took) const {
      return took <= allowance ? allowance : allowance * 4 / 5;
    }
    /// An answer that takes this long gets no allowance.
    [[nodiscard]] Duration late_from() const { return allowance + std::min<Duration>(allowance, 300ms); }
  };

  Endpoint application;
  /// No probe speaks for a request that was written after this. While one stalls, it moves back.
  Instant up_to;
  std::array<Probe, 16> probes{};  ///< The last ones, the newest last.
  ByKind<Answers> answers{};

  /// By the probes. Instant::max() if none speaks for it.
  [[nodiscard]] Instant when_read(Instant written) const;
};

struct ProbeOrder {
  Endpoint application;
  Duration period{};
  bool answers_requests = false;  ///< So some of its processes are reading, even if the probe's is not.
};

/// From a shard, since its last summary.
struct AnswerTimes {
  struct Answers {
    /// By how long they took: up to 4 ms, and a quarter more for each step.
    std::array<std::uint32_t, 48> counts{};
    Instant latest;
    /// How long a request on a new connection has waited, in which time no answer at all has come.
    Duration silence{};

    void add(Duration took);
    static Duration longest_in(size_t step);
  };

  Endpoint application;
  ByKind<Answers> answers{};
  bool awaits_probe = false;

  AnswerTimes& operator+=(const AnswerTimes& other);
};

}  // namespace seawall::admission
