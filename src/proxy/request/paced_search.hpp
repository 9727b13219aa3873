// Takes a response's body through its masker at the pace that its client's source is allowed.
#pragma once

#include "proxy/hiding/body_masker.hpp"
#include "proxy/request/incoming_request.hpp"

namespace seawall::proxy {

class PacedSearch {
 public:
  PacedSearch(Fiber& fiber, IncomingRequest& request) : fiber_(fiber), request_(request) {}

  /// One step, in its turn. A costly search fails once its client has left. With `is_kept`, a retry may want
  /// the result, so it fails only if the body is also inflated, and its source has other work waiting.
  /// The usual work is free only as far as the client has been sent the body, since it may never take the
  /// rest.
  Task<BodyMasker::Step> step(BodyMasker& body, bool is_kept, std::uint64_t sent_bytes);
  /// Pays for bytes that are only read, and waits for the turn to read more.
  Task<> discard(size_t bytes);

 private:
  Fiber& fiber_;
  IncomingRequest& request_;
  size_t earned_bytes_ = 0;
  std::optional<Duration> worked_;  // by the last step, if another follows without a read
};

}  // namespace seawall::proxy
