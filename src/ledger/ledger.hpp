// The retry ledger: a request with an Idempotency-Key reaches an application at most once, at whichever
// origin its retries arrive. docs/ledger.md has the design.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "http/api.hpp"
#include "ledger/request.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::ledger {

class GatewayEnd;

/// The sole right to send one keyed request. If it is destroyed before mark_sent(), the key is free again. If
/// it is destroyed after that without complete(), the outcome is lost until an operator resolves it.
class Claim {
 public:
  class Holder;

  explicit Claim(std::unique_ptr<Holder> holder);
  Claim(Claim&&) noexcept;
  Claim& operator=(Claim&&) noexcept;
  ~Claim();

  /// Makes it stand for the same request's claim in a former scope too.
  void join(Claim former);
  /// False if a retry elsewhere would not learn in time that the key is free again.
  [[nodiscard]] bool can_release() const;
  /// Call it just before the first byte goes to the application.
  void mark_sent();
  /// Takes mark_sent() back, when it is certain that the request was not carried out.
  void mark_unsent();
  /// Stores the answer, in any form that the proxy can replay. The client need not wait for that. Call it
  /// even if the client has left: its retry will want the answer. There is none if it is not to be kept.
  void complete(std::optional<std::string_view> answer, int status = 200);

 private:
  std::unique_ptr<Holder> holder_;
};

struct Decision {
  Verdict verdict = Verdict::unavailable;
  std::optional<Claim> claim;  ///< With Verdict::proceed.
  std::string answer;          ///< With Verdict::replay.
  std::string origin;          ///< With Verdict::run_elsewhere. Any of its gateways can claim the key.
};

/// Makes the stored form of an answer that an operator supplies for a lost outcome. It may throw InputError.
using EncodeAnswer = std::function<std::string(const http::Response&)>;

/// Use it from the loop's thread only. It adds its own status, metrics and API to the node.
class Ledger {
 public:
  Ledger(node::Node& node, EncodeAnswer encode_answer, ReadStatus read_status = {},
         ReadRedirect read_redirect = {});
  ~Ledger();

  /// Calls back exactly once, within a few seconds and never before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// Call it when a drain has ended, so that the other voters need not take the exit for a death.
  void resign();

  /// Whether an exit now would lose what has become of some request.
  [[nodiscard]] bool has_unstored_outcomes() const;
  /// How long claims are waiting for the voters to take more.
  [[nodiscard]] Duration lag() const;
  /// Whether enough origins are voting for claims to succeed.
  [[nodiscard]] bool available() const;

 private:
  void claim_one(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// Gives nothing if no attempt holds the key.
  void claim_if_used(KeyedRequest request, std::function<void(std::optional<Decision>)> on_decision);

  std::shared_ptr<GatewayEnd> gateway_;
};

}  // namespace seawall::ledger
