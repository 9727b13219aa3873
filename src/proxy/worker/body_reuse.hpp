// What a worker knows of one server's way with bodies that its handlers leave unread. One that does not skip
// them reads them as requests, which no rule, key or cap has judged.
//
// A connection may be reused after a body if the server has passed a trial (proxy/checks/body_trial.hpp), and
// is still that server. A server's connections end with it, so two that were open at the same time lead to
// the same server. A pass therefore holds for one unbroken run of overlapping connections. It is also
// renewed, since one server can hand its port to another while both run.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// What keeps a body from being run as requests.
enum class BodyGuard : std::uint8_t {
  none,
  /// `Connection: close`. It is rare, since Jetty then answers without chunks, so that a cut looks like the
  /// end, and Node drops what a handler has yet to read when it has answered.
  close,
  refuse,
};

/// Whether a lenient server could find a request line in it.
bool may_pass_for_request(std::string_view body);

class BodyReuse {
 public:
  /// A connection from `opened` was still open at `now`.
  void on_alive(Instant opened, Instant now);
  /// Nothing for a trial that failed.
  void on_trial(std::optional<Instant> passed_at) { passed_at_ = passed_at; }
  void on_answer(const Head& answer);
  /// Counts an answered request with a body. Returns whether to ask for a trial.
  bool count_body(Instant now);

  /// Whether on_alive() is due, lest the next new connection seem to begin another run.
  [[nodiscard]] bool wants_sign_of_life(Instant now) const;
  [[nodiscard]] bool is_allowed(Instant now) const;
  /// Whether the last trial passed, if only for an earlier run of connections, and no answer belies it.
  [[nodiscard]] bool skips_bodies() const { return passed_at_ && !skips_none_; }
  [[nodiscard]] BodyGuard guard_for(std::string_view method, std::string_view start_of_body,
                                    bool is_long) const;

 private:
  Instant run_began_;
  Instant last_alive_;
  std::optional<Instant> passed_at_;
  int bodies_ = 0;  // since a trial was last asked for
  bool skips_none_ = false;
  bool ignores_close_ = false;
};

}  // namespace seawall::proxy
