// Reads a client's connection at the pace that its source is allowed. A TLS record or an HTTP/2 frame of one
// byte costs as much as one of hundreds. Honest streams have small ones too, so they are charged, not
// refused.
#pragma once

#include <memory>

#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class ReadPace {
 public:
  ReadPace(Pacer& pacer, Fiber& fiber, const IpAddress& client)
      : pacer_(pacer), fiber_(fiber), client_(client) {}

  /// As Pace::must_wait().
  bool must_wait() { return pace_ && pace_->must_wait(); }
  [[nodiscard]] bool is_waiting() const { return pace_ && pace_->is_linked(); }
  /// Every 100 bytes pay for one piece.
  void earn(size_t bytes) {
    if (pace_) pace_->earn((bytes + 3) / 4);
  }
  /// For the records, or the frames, of one read.
  void charge(size_t pieces) {
    if (!pace_ && pieces > kUsualPieces) pace_ = std::make_unique<Pace>(pacer_, fiber_, source_of(client_));
    if (pace_) pace_->charge(static_cast<Duration::rep>(pieces) * kWorkOfAPiece);
  }

 private:
  static constexpr size_t kUsualPieces = 100;
  static constexpr Duration kWorkOfAPiece = 500ns;

  Pacer& pacer_;
  Fiber& fiber_;
  const IpAddress& client_;
  std::unique_ptr<Pace> pace_;  // few connections ever need one
};

}  // namespace seawall::proxy
