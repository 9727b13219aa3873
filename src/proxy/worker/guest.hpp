// A request that another gateway's client made. It is one ordinary exchange, with a pipe for its connection.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/worker/context.hpp"
#include "proxy/worker/work.hpp"

namespace seawall::proxy {

class Exchange;

class Guest {
 public:
  /// When the exchange is over it adds itself to `ended`, and can be destroyed.
  Guest(Context& context, std::shared_ptr<Service> service, std::unique_ptr<detour::Pipe> pipe,
        const detour::wire::Opening& opening, std::vector<const Guest*>& ended);

  Fiber& fiber() { return fiber_; }
  /// As for a client's connection, as are the next two.
  void evict(bool must_hurry);
  [[nodiscard]] Work work(Instant begun_before);
  [[nodiscard]] bool predates_drain() const { return predates_drain_; }

 private:
  Task<> run(Context& context, std::shared_ptr<Service> service, detour::wire::Opening opening,
             std::vector<const Guest*>& ended);

  Fiber fiber_;
  Stream home_;
  bool predates_drain_;
  Exchange* exchange_ = nullptr;
  Task<> task_;
};

}  // namespace seawall::proxy
