// Checks each application once a second: by connecting, or with a GET if its service has a health path.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class HealthChecks {
 public:
  /// Lets one request be sent, and is dropped once its answer has begun. Null is a refusal.
  using Permit = std::shared_ptr<void>;
  /// Calls back once. A GET counts against the origin's cap like any other request.
  using AskPermit = std::function<void(std::function<void(Permit)>)>;

  struct Finding {
    std::string service;
    Endpoint application;
    bool healthy = true;
  };

  /// An application counts as healthy until it has failed twice in a row.
  HealthChecks(Loop& loop, const wire::Setup& setup, AskPermit ask_permit);
  ~HealthChecks();

  [[nodiscard]] std::vector<Finding> findings() const;

 private:
  struct Target;

  Task<> watch(Target& target);
  /// Nothing if the cap had no room for the check.
  Task<std::optional<bool>> check(Target& target);

  AskPermit ask_permit_;
  Poller poller_;
  std::vector<std::shared_ptr<Target>> targets_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
