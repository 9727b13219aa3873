// Checks each application once a second: by connecting, or with a GET if its service has a health path.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "proxy/limbo.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class HealthChecks {
 public:
  /// Calls back once, with null for a refusal. A GET counts against the origin's cap like any other request.
  using AskPermit = std::function<void(std::function<void(SharedPermit)>)>;

  struct Finding {
    std::string service;
    Endpoint application;
    bool healthy = true;
    bool has_passed = false;          ///< Until then it is only presumed healthy.
    bool barred = false;              ///< By the Limbo. It is then not healthy either.
    std::optional<IpAddress> source;  ///< This host's, on the last connection that the application took.
  };

  /// An application counts as healthy until it has failed twice in a row.
  HealthChecks(Loop& loop, const wire::Setup& setup, Limbo& limbo, AskPermit ask_permit);
  ~HealthChecks();

  /// What is known of an application that stays is kept.
  void reconfigure(const wire::Setup& setup);

  [[nodiscard]] std::vector<Finding> findings() const;
  /// Of the checks that are not known to have been read.
  [[nodiscard]] const WeakPermits& permits() const { return permits_; }

 private:
  struct Target;

  Task<> watch(Target& target);
  /// Nothing if the check could not be sent.
  Task<std::optional<bool>> check(Target& target);
  void abandon_unanswered(Target& target);

  Limbo& limbo_;
  AskPermit ask_permit_;
  WeakPermits permits_;
  Poller poller_;
  Abandoned abandoned_;
  std::vector<std::shared_ptr<Target>> targets_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
