// Finds out that an application has read a request, without waiting for its answer, and holds the request's
// permit until then. A frozen application receives all that lies in its sockets whenever it wakes, the
// requests of this gateway's previous run included.
//
// The gateway sends a probe: it connects, and closes its side without a byte. That is no request. A server
// that is reading closes too, and has by then taken up what was waiting before the probe. One that refuses
// the connection has no sockets left.
//
// A probe reaches only one of a server's processes, so its word is provisional. The permit starts to cool,
// more probes follow for that second, and if one of them stalls the permit is taken back.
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

/// What the Limbo needs of the cap.
struct Permits {
  std::function<bool()> are_short = [] { return false; };
  /// Lets a permit cool while it is still held, or takes that back.
  std::function<void(const SharedPermit&, bool is_read)> presume_read = [](const auto&, bool) {};
};

class Limbo {
  class Prober;
  struct Entry;

 public:
  /// A permit in the Limbo's keeping. Keep this while its request's answer is awaited.
  class Hold {
   public:
    /// Its request's answer has begun, so it needs no probe.
    void release();
    /// Null if it has been given up.
    [[nodiscard]] SharedPermit take_back() const;

   private:
    friend Prober;
    std::weak_ptr<Prober> prober_;
    std::shared_ptr<Entry> entry_;
  };

  /// Each application is barred until it has answered a probe, and `cooling` has passed.
  Limbo(Loop& loop, const wire::Setup& setup, Duration cooling, Permits permits = {});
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
  Loop& loop_;
  Permits permits_;
  std::map<Endpoint, std::shared_ptr<Prober>> probers_;
};

}  // namespace seawall::proxy
