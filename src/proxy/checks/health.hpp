// Checks each application once a second, as far as CheckPace allows: by connecting, or with a GET if its
// service has a health path. Also runs the trials of proxy/checks/body_trial.hpp that shards ask for.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "proxy/checks/body_trial.hpp"
#include "proxy/checks/check_pace.hpp"
#include "proxy/worker/context.hpp"

namespace seawall::proxy {

class HealthChecks {
 public:
  using OnTrial = std::function<void(const wire::BodyTrial&)>;

  struct Finding {
    std::string service;
    Endpoint application;
    bool healthy = false;              ///< It gets requests.
    bool has_passed = false;           ///< In the manner in which it is checked now.
    bool barred = false;               ///< By UnconfirmedRequests. It is then not healthy either.
    bool is_last_resort = false;       ///< It is out, but only for giving its checks no answer.
    std::optional<bool> is_failing;    ///< Unknown before its first check.
    std::string passed_host;           ///< Of the last check that passed, if any.
    bool needs_https = false;          ///< It only redirects a check that does not claim HTTPS.
    std::optional<IpAddress> source;   ///< This host's, on the last connection that the application took.
    std::optional<TrialResult> trial;  ///< The last.
  };

  /// What an earlier run found, or this one before the application was removed.
  struct History {
    bool was_failing = false;
    bool needs_https = false;
    std::vector<std::string> passed_hosts;
  };
  using Recall = std::function<History(const Endpoint& application)>;

  /// An application is healthy from a pass until it has failed twice in a row.
  HealthChecks(Loop& loop, const wire::Setup& setup, UnconfirmedRequests& unconfirmed_requests,
               AskPermit ask_permit, OnTrial on_trial = {}, Recall recall = {});
  ~HealthChecks();

  /// What is known of an application that stays is kept. If no healthy one stays, those that replace them
  /// need not wait for their first checks.
  void reconfigure(const wire::Setup& setup);

  /// Runs it at once, unless one has run lately. `on_trial` hears of it, unless it goes unanswered.
  void request_trial(const wire::BodyTrial& wanted);

  [[nodiscard]] std::vector<Finding> findings() const;
  /// A sentence for each application whose last trial did not pass.
  [[nodiscard]] std::vector<std::string> failed_trials() const;
  /// Of the checks that are not known to have been read.
  [[nodiscard]] size_t unread_at(const Endpoint& application) const {
    return context_.permits.count(application);
  }

  /// Checks have taken applications in or out.
  std::function<void()> on_change = [] {};

 private:
  struct Target;
  using Targets = std::vector<std::unique_ptr<Target>>;

  /// Takes those that can stay out of `before`, whose findings were `found`.
  void add_targets(const wire::Service& service, Targets& before, const std::vector<Finding>& found);
  void introduce(Target& target, const std::vector<Finding>& found) const;
  /// Does some of the checks' work, and begins those that have waited for their turn.
  void advance(const std::function<void()>& work);
  Task<> watch(Target& target);
  void note_check(Target& target, bool passed);
  /// Nothing if the check could not be sent.
  static Task<std::optional<bool>> check(Target& target);
  Task<> run_trials(Target& target);
  void note_trial(Finding& finding, TrialResult result);

  CheckContext context_;
  OnTrial on_trial_;
  Recall recall_;
  bool has_started_ = false;
  Targets targets_;
  CheckPace pace_;
  std::deque<Target*> due_;  // they wait for their turn
  Timer next_round_;
  Batcher changes_;
  ReadWatch watch_;
  Ticker ticker_;
};

}  // namespace seawall::proxy
