// The supervisor's watch on the applications: their health, and the requests that may lie unread at them.
#pragma once

#include "admission/supervisor_end.hpp"
#include "gateway/supervisor/orphaned_handlers.hpp"
#include "gateway/supervisor/server_table.hpp"
#include "gateway/supervisor/unread_copies.hpp"
#include "proxy/checks/health.hpp"

namespace seawall::gateway {

class Applications {
 public:
  Applications(node::Node& node, admission::SupervisorEnd& admission, ServerTable& servers,
               const proxy::wire::Setup& setup, proxy::HealthChecks::OnTrial on_trial);
  ~Applications();

  void reconfigure(const proxy::wire::Setup& setup);

  proxy::HealthChecks& health() { return health_; }
  [[nodiscard]] const proxy::HealthChecks& health() const { return health_; }
  [[nodiscard]] const proxy::UnconfirmedRequests& unconfirmed_requests() const {
    return unconfirmed_requests_;
  }
  proxy::UnconfirmedRequests& unconfirmed_requests() { return unconfirmed_requests_; }

 private:
  void tick();

  node::Node& node_;
  admission::Custody& custody_;
  ServerTable& servers_;
  proxy::UnconfirmedRequests unconfirmed_requests_;
  UnreadCopies unread_copies_;
  proxy::HealthChecks health_;
  OrphanedHandlers orphaned_handlers_;
  Ticker ticker_;
};

}  // namespace seawall::gateway
