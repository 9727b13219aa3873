// Tells the operator when clients retry a 429 or 503 and get its stored copy. Such a payment can never
// succeed, and only the application can say that it is safe to run.
#pragma once

#include "node/node.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::gateway {

class FutileRetries {
 public:
  /// Adds the status section "futile_retries" and its metric. `read` gives the sums over all shards.
  FutileRetries(node::Node& node, std::function<proxy::Counters()> read);

 private:
  struct Tally {
    int status = 0;
    std::uint64_t replays = 0;
    Instant last;
  };

  [[nodiscard]] http::Json status() const;

  std::array<Tally, 2> tallies_{{{.status = 429}, {.status = 503}}};
  Ticker ticker_;
};

}  // namespace seawall::gateway
