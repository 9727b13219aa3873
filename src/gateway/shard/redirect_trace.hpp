// A redirect that declines leaves the key to the request that follows it. A client that then starts again
// must not be told to use a new key, so such redirects are kept as a chain under a key of their own.
#pragma once

#include "ledger/shard_end.hpp"

namespace seawall::gateway {

/// Make it as the request's own key is freed, since the follower may pay before the redirect's body has
/// ended. The trace is stored when it is destroyed, with or without an answer.
class RedirectTrace {
 public:
  RedirectTrace(ledger::ShardEnd& ledger, const ledger::KeyedRequest& under_trace_key);
  RedirectTrace(const RedirectTrace&) = delete;
  RedirectTrace& operator=(const RedirectTrace&) = delete;
  ~RedirectTrace();

  void set_answer(std::string answer);

 private:
  struct Entry;

  std::shared_ptr<Entry> entry_;  // shared with its claim, which may come later
};

}  // namespace seawall::gateway
