// The retry ledger: a request with an Idempotency-Key reaches an application at most once, at whichever
// origin its retries arrive. docs/internals/ledger.md has the design.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/api.hpp"
#include "ledger/claim/claim.hpp"

namespace seawall::ipc {
class ShardPool;
}
namespace seawall::node {
class Node;
}

namespace seawall::ledger {

class GatewayEnd;

/// Makes the stored form of an answer that an operator supplies for a lost outcome. It may throw InputError.
using EncodeAnswer = std::function<std::string(const http::Response&)>;

/// Names the request that a stored answer was first given to, or returns an empty text.
using ReadRequestId = std::function<std::string(const std::string&)>;

/// Whether a stored answer was kept from its client.
using IsWithheld = std::function<bool(const std::string&)>;

/// The supervisor's part, which adds its own status, metrics and API to the node. Each shard has a ShardEnd.
class Ledger {
 public:
  Ledger(node::Node& node, EncodeAnswer encode_answer, ReadStatus read_status = {},
         ReadRedirect read_redirect = {}, ReadRequestId read_request_id = {}, IsWithheld is_withheld = {});
  ~Ledger();

  /// Tells the other owners when one of these dies, and counts their claims.
  void supervise(ipc::ShardPool& shards);

  /// As ShardEnd::claim(), on the node's own lane. Calls back exactly once, within a few seconds and never
  /// before it returns.
  void claim(const KeyedRequest& request, std::function<void(Decision)> on_decision);
  /// Call it when a drain has ended, so that the other voters need not take the exit for a death.
  void resign();

  /// Whether an exit now would lose what has become of some request. Shards say so only after resign().
  [[nodiscard]] bool has_unstored_outcomes() const;
  /// Whether enough origins are voting for claims to succeed.
  [[nodiscard]] bool available() const;
  /// Whether the profile now has another ledger.key. Throws InputError if that is damaged.
  [[nodiscard]] bool has_new_secret() const;

 private:
  std::unique_ptr<GatewayEnd> gateway_;
};

}  // namespace seawall::ledger
