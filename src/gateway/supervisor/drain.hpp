// When a stopping gateway may close its idle connections.
//
// A request that crosses such a close gets no answer, and HTTP/1.1 has no way to warn an idle client. The
// only safe end is "Connection: close" on an answer. So the gateway waits for each client's next request for
// as long as such requests keep coming, and closes the rest only once they have all been silent for a while.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace seawall::gateway {

class Drain {
 public:
  static constexpr Duration kStragglers = 2s;
  static constexpr Duration kLongestForTransfers = 11min;

  enum class Stage : std::uint8_t {
    waiting,   ///< Each answer closes its connection. New ones are taken only if no other gateway has room.
    shutting,  ///< Sites are told to send no more, and the handshakes that they began are taken.
    closing,   ///< Idle connections are closed, and requests in flight finish.
    over,
  };

  /// `quiet` is the silence that ends the wait, and `patience` the longest that a request may then take.
  Drain(Duration quiet, Duration patience, Instant now)
      : quiet_(quiet),
        patience_(patience),
        entered_(now),
        last_request_(now),
        transferring_until_(now + kFirstReport) {}

  /// Call for each request on a connection that has been used before.
  void on_request(Instant now) { last_request_ = now; }
  /// Call while requests or answers are on their way from or to clients, whose lines may be slow. They
  /// are waited for in the first stage, while the gateway still serves.
  void on_transfer(Instant now);
  /// Call while a request awaits its outcome. Neither the first stage nor the last ends meanwhile.
  void on_open_outcome(Instant now) { outcome_open_until_ = now + kStragglers; }
  void tick(Instant now, size_t connections);
  [[nodiscard]] Stage stage() const { return stage_; }

 private:
  /// Shards tell of transfers only once they know of the drain.
  static constexpr Duration kFirstReport = 1s;

  [[nodiscard]] bool stage_is_done(Instant now, size_t connections) const;

  Duration quiet_;
  Duration patience_;
  Stage stage_ = Stage::waiting;
  Instant entered_;
  Instant last_request_;
  Instant transferring_until_;
  Instant outcome_open_until_;
};

}  // namespace seawall::gateway
