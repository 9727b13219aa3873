// Whether a worker may reuse a connection to one application after a request with a body.
//
// It may if the server has passed a trial (proxy/checks/body_trial.hpp), and is still that server. A server's
// connections end with it, so two that were open at the same time lead to the same server. A pass therefore
// holds for one unbroken run of overlapping connections. It is also renewed, since one server can hand its
// port to another while both run.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace seawall::proxy {

class BodyReuse {
 public:
  /// A connection from `opened` was still open at `now`.
  void on_alive(Instant opened, Instant now);
  /// Nothing for a trial that failed.
  void on_trial(std::optional<Instant> passed_at) { passed_at_ = passed_at; }
  /// Counts an answered request with a body. Returns whether to ask for a trial.
  bool count_body(Instant now);

  [[nodiscard]] bool is_allowed(Instant now) const;
  /// Whether the last trial passed, if only for an earlier run of connections.
  [[nodiscard]] bool has_passed() const { return passed_at_.has_value(); }

 private:
  Instant run_began_;
  Instant last_alive_;
  std::optional<Instant> passed_at_;
  int bodies_ = 0;  // since a trial was last asked for
};

}  // namespace seawall::proxy
