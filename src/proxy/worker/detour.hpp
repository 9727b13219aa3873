// Sends one request to another gateway, and passes its answer to the client. That gateway has claimed the
// key, hidden the addresses and stored the answer, so this one only frames it for its own connection.
#pragma once

#include "proxy/http/request.hpp"
#include "proxy/request/reply.hpp"
#include "proxy/upstream/call.hpp"

namespace seawall::proxy {

class Detour {
 public:
  Detour(Context& context, const Service& service, Fiber& fiber, const Verdict::Detour& route,
         const Sender& sender, IncomingRequest& request, Reply& reply);
  Detour(const Detour&) = delete;
  Detour& operator=(const Detour&) = delete;
  ~Detour() { reply_.while_blocked = nullptr; }

  /// Waits for the host's first word, with nothing of the request sent. After trouble, it can never run
  /// there.
  Task<std::optional<Trouble>> await_host(Instant deadline);
  /// As Relay::run(). A refusal says that the request did not run only if the host has said so.
  Task<std::optional<Trouble>> run(std::function<bool(const Head&)> withholds,
                                   std::function<void(Placed)> on_placed);
  [[nodiscard]] Outcome outcome() const { return call_.outcome(); }
  [[nodiscard]] bool host_was_heard() { return host_.pipe()->was_heard(); }
  /// Once, after the host has said that the request found room short.
  bool take_shortage() { return host_.pipe()->take_shortage(); }

 private:
  Task<std::optional<Trouble>> read_final_head();
  Task<std::optional<Trouble>> pass_in_parts();
  bool withholds_end();
  /// Counts the detour as lost if its host has named none.
  std::optional<Refusal> hosts_refusal();

  Context& context_;
  Fiber& fiber_;
  IncomingRequest& request_;
  Reply& reply_;
  Stream host_;
  Call call_;
  std::function<bool(const Head&)> withholds_;
};

}  // namespace seawall::proxy
