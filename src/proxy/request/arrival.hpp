// How long a client may take over its request.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace seawall::proxy {

/// Watches one request arrive, and tells a bot that trickles from a client whose path has stalled.
class Arrival {
 public:
  explicit Arrival(Instant began) : began_(began), last_read_(began) {}

  /// False if the sender is trickling.
  [[nodiscard]] bool on_read(Instant now, size_t bytes);
  [[nodiscard]] Instant deadline() const;

 private:
  Instant began_;
  Instant last_read_;
  std::uint64_t bytes_ = 0;
  std::uint64_t pauses_ = 0;
};

/// How long a client may make no progress. A dead site swallows packets for up to 35 s, and the client's
/// backoff can double that.
constexpr Duration kClientPatience = 75s;

}  // namespace seawall::proxy
