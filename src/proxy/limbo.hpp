// Finds out that an application has read a request, without waiting for its answer, and holds the request's
// permit until then. A frozen application receives all that lies in its sockets whenever it wakes, the
// requests of this gateway's previous run included.
//
// The gateway sends a probe: it connects, and closes its side without a byte. That is no request. A server
// that is reading closes too, and has by then taken up what was waiting before the probe. One that refuses
// the connection has no sockets left.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/address.hpp"
#include "base/loop.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

/// One of the cap's permits, which is given up with its last copy.
using SharedPermit = std::shared_ptr<void>;

class Limbo {
 public:
  /// A permit in the Limbo's keeping.
  class Hold {
   public:
    Hold() = default;
    explicit Hold(const std::shared_ptr<SharedPermit>& place) : place_(place) {}
    /// Its request's answer has begun, so it needs no probe.
    void release() const {
      if (const auto place = place_.lock()) place->reset();
    }

   private:
    std::weak_ptr<SharedPermit> place_;
  };

  /// Each application is barred until it has answered a probe, and `cooling` has passed. Probes are sent
  /// seldom, unless permits are short.
  Limbo(Loop& loop, const wire::Setup& setup, Duration cooling, std::function<bool()> permits_are_short = {});
  ~Limbo();

  /// Lets go of what is held for applications that have been removed.
  void reconfigure(const wire::Setup& setup);

  /// Keeps the permit of a request that has been written, until its application must have read it.
  Hold hold(SharedPermit permit, const Endpoint& application);
  /// For a request that may have gone to any of them.
  void hold_for_all(const SharedPermit& permit);

  /// Whether nothing may be sent to it: after the start, and while it leaves a probe unanswered for long.
  [[nodiscard]] bool bars(const Endpoint& application) const;
  /// Whether the previous run's requests may still take up this gateway's share.
  [[nodiscard]] bool doubts_previous_run() const;

 private:
  class Prober;

  Loop& loop_;
  std::function<bool()> permits_are_short_;
  std::map<Endpoint, std::unique_ptr<Prober>> probers_;
};

}  // namespace seawall::proxy
