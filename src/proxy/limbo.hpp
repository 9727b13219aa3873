// Keeps the cap when an application stops reading. A request that got no answer may still lie in its sockets,
// and be received whenever it wakes. So may those of this gateway's previous run.
//
// The gateway finds out with a knock: it connects and closes its side without a byte. A server that is
// reading closes too, and that is no request. One that refuses the connection has no sockets left.
#pragma once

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
  /// Each application is barred until it has answered a knock, and `cooling` has passed.
  Limbo(Loop& loop, const wire::Setup& setup, Duration cooling);
  ~Limbo();

  /// Lets go of what is held for applications that have been removed.
  void reconfigure(const wire::Setup& setup);

  /// Keeps an unanswered request's permit until its application has answered a later knock.
  void hold(SharedPermit permit, const Endpoint& application);
  /// For a request that may have gone to any of them.
  void hold_for_all(const SharedPermit& permit);

  /// Whether nothing may be sent to it: after the start, and while it leaves a knock unanswered for long.
  [[nodiscard]] bool bars(const Endpoint& application) const;
  /// Whether the previous run's requests may still take up this gateway's share.
  [[nodiscard]] bool doubts_previous_run() const;

 private:
  class Knocker;

  Loop& loop_;
  std::map<Endpoint, std::unique_ptr<Knocker>> knockers_;
};

}  // namespace seawall::proxy
