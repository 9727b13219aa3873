// Takes a client's TLS handshake at the pace that its source is allowed. A stranger's chain of certificates
// can cost as much as a hundred handshakes, so only the usual work of one that succeeds is free.
#pragma once

#include "proxy/io/stream.hpp"
#include "proxy/worker/pace.hpp"

namespace seawall::proxy {

class HandshakeWork {
 public:
  HandshakeWork(Pacer& pacer, Fiber& fiber, const IpAddress& source) : pace_(pacer, fiber, source) {}
  HandshakeWork(const HandshakeWork&) = delete;
  HandshakeWork& operator=(const HandshakeWork&) = delete;
  ~HandshakeWork() { pace_.charge(on_trust_); }

  /// As Stream::try_handshake(). It is also blocked until its turn, for which the fiber is woken.
  Io advance(Stream& client) {
    constexpr Duration kUsualWork = 4ms;
    if (!client.uses_tls() || client.was_reset()) return client.try_handshake();
    if (pace_.must_wait()) return Io::blocked;
    const Instant began = Clock::now();
    const Io result = client.try_handshake();
    const Duration unpaid = on_trust_ + (Clock::now() - began);
    pace_.charge(std::max(unpaid - kUsualWork, Duration()));
    on_trust_ = result == Io::done ? Duration() : std::min(unpaid, kUsualWork);
    return result;
  }

 private:
  Pace pace_;
  Duration on_trust_{};
};

}  // namespace seawall::proxy
