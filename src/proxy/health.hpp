// Checks each application once a second: by connecting, or with a GET if its service has a health path.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class HealthChecks {
 public:
  /// What the checks need of the origin's cap, against which a GET counts like any other request.
  struct Cap {
    /// Given up with its last copy.
    using Permit = std::shared_ptr<void>;

    /// Calls back once, with null for a refusal.
    std::function<void(std::function<void(Permit)>)> ask;
    /// The request was sent, and the application may read it yet.
    std::function<void(const Permit&, const Endpoint& application)> on_unanswered = [](auto&&...) {};
    /// Whether nothing may be sent to it.
    std::function<bool(const Endpoint& application)> bars = [](const auto&) { return false; };
  };

  struct Finding {
    std::string service;
    Endpoint application;
    bool healthy = true;
    bool barred = false;  ///< By the cap. It is then not healthy either.
  };

  /// An application counts as healthy until it has failed twice in a row, here or in the `earlier` checks.
  HealthChecks(Loop& loop, const wire::Setup& setup, Cap cap, const std::vector<Finding>& earlier = {});
  ~HealthChecks();

  [[nodiscard]] std::vector<Finding> findings() const;

 private:
  struct Target;

  Task<> watch(Target& target);
  /// Nothing if the check could not be sent.
  Task<std::optional<bool>> check(Target& target);
  void hold_unanswered(Target& target);

  Cap cap_;
  Poller poller_;
  std::vector<std::shared_ptr<Target>> targets_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
