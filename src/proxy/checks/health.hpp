// Checks each application once a second: by connecting, or with a GET if its service has a health path.
// Also runs the trials of proxy/checks/body_trial.hpp that shards ask for.
#pragma once

#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "proxy/checks/body_trial.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class HealthChecks {
 public:
  using OnTrial = std::function<void(const wire::BodyTrial&)>;

  struct Finding {
    std::string service;
    Endpoint application;
    bool healthy = true;
    bool has_passed = false;           ///< Until then it is only presumed healthy.
    bool barred = false;               ///< By UnconfirmedRequests. It is then not healthy either.
    std::optional<IpAddress> source;   ///< This host's, on the last connection that the application took.
    std::optional<TrialResult> trial;  ///< The last.
  };

  /// An application counts as healthy until it has failed twice in a row.
  HealthChecks(Loop& loop, const wire::Setup& setup, UnconfirmedRequests& unconfirmed_requests,
               AskPermit ask_permit, OnTrial on_trial = {});
  ~HealthChecks();

  /// What is known of an application that stays is kept.
  void reconfigure(const wire::Setup& setup);

  /// Runs it at once, unless one has run lately. `on_trial` hears of it, unless it goes unanswered.
  void request_trial(const wire::BodyTrial& wanted);

  [[nodiscard]] std::vector<Finding> findings() const;
  /// A sentence for each application whose last trial did not pass.
  [[nodiscard]] std::vector<std::string> failed_trials() const;
  /// Of the checks that are not known to have been read.
  [[nodiscard]] const WeakPermits& permits() const { return context_.permits; }

 private:
  struct Target;

  static Task<> watch(Target& target);
  /// Nothing if the check could not be sent.
  static Task<std::optional<bool>> check(Target& target);
  Task<> run_trials(Target& target);
  void note_trial(Finding& finding, TrialResult result);

  CheckContext context_;
  OnTrial on_trial_;
  std::vector<std::unique_ptr<Target>> targets_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
