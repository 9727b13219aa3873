// The Host of a health check. Many applications serve only their own names, so unless the operator has set
// one, those that clients can use are tried in turn. A redirect may come from a server in front of the
// application, so beside a name that gives one, the others are still tried for a 2xx. If it objects to
// them all, so is www below each wildcard. A redirect may also ask for HTTPS, so these trials say that the
// client uses it, and the name itself has one.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "proxy/worker.pb.h"

namespace seawall::proxy {

class HostChoice {
 public:
  explicit HostChoice(const wire::Service& service);

  [[nodiscard]] const std::string& name() const;
  [[nodiscard]] bool says_https() const { return serves_https_ && (needs_https_ || is_on_trial_); }
  [[nodiscard]] bool needs_https() const { return needs_https_; }
  void set_needs_https(bool needs_https) { needs_https_ = needs_https; }
  /// The name to which the application has no objection. Empty until one has passed or been set.
  [[nodiscard]] std::string known_name() const { return is_known_ ? names_.front() : ""; }
  /// Differs between two new choices if their searches would.
  [[nodiscard]] std::string describe() const;

  /// After a reload, the search goes on where it was.
  void resume(const HostChoice& before);
  /// Tries it first. Does nothing, and returns false, if clients cannot use it.
  bool prefer(const std::string& name);
  /// Likewise, for a name that this application has passed with.
  void recall(const std::string& name) { is_known_ |= prefer(name); }
  /// The application may have been renamed. Until the known name passes again, each 4xx fails the check and
  /// gives another name a trial.
  void doubt() { is_in_doubt_ = true; }

  /// Whether a check with name() passed, unless it tells nothing. `status` is 0 if there was no answer.
  std::optional<bool> judge(int status);

 private:
  void begin_trial();

  std::vector<std::string> names_;
  std::vector<std::string> guesses_;
  std::string address_;
  bool is_known_;
  bool is_named_;  // by the operator
  bool serves_https_;
  bool needs_https_ = false;
  bool is_settled_ = false;
  bool is_in_doubt_ = true;
  bool is_on_trial_ = false;
  bool is_guessing_ = false;
  size_t tried_ = 0;
  std::set<std::string> failing_;  // names whose last answer was a 5xx
};

}  // namespace seawall::proxy
