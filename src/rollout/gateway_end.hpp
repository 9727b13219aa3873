// A gateway's end of the rule log. It holds the log for sites that cannot reach a controller, vouches for
// their leases, and tells the controllers whom to block and whom a rule must not cut off.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace seawall::node {
class Node;
}

namespace seawall::rules {
struct Record;
}

namespace seawall::rollout {

class Partners;

constexpr size_t kMaxSampledClients = 1024;

/// The connections of a gateway that look like real clients'.
struct ClientSample {
  std::uint64_t connections = 0;
  std::vector<IpAddress>
      addresses;  ///< Of up to kMaxSampledClients of them, picked evenly. Repeats are fine.
};

/// One for each gateway, in the process that has the mesh. Adds the status section "rules" and its metrics.
class GatewayEnd {
 public:
  /// `sample_clients` is called on the loop every two seconds.
  GatewayEnd(node::Node& node, std::function<ClientSample()> sample_clients);
  ~GatewayEnd();

  /// Asks for a rule in the list "abusers" that drops `source` for `lifetime`. A repeat renews it. Protected
  /// addresses are spared, and a request may be lost when the controllers change leader. With `syns_per_s`,
  /// the rule only limits its new connections.
  void block(const Prefix& source, Duration lifetime, std::uint32_t syns_per_s = 0);
  /// Of those that it had dropped, the ones whose rules were removed since the last call.
  std::vector<Prefix> take_unblocked();
  /// The list "protected". It is kept on disk, for a start without controllers.
  [[nodiscard]] const Partners& partners() const;
  /// Those in force. They are kept on disk too.
  [[nodiscard]] const std::vector<rules::Record>& request_rules() const;
  /// Whether the mesh has newer ones and no site has sent them, so that no request can be judged.
  [[nodiscard]] bool is_behind() const;
  /// As in GatewayLogic.
  [[nodiscard]] const std::optional<std::vector<rules::Record>>& interim_rules() const;
  /// With no leader's word for this long, or on a hold, a successor could not vouch for leases.
  [[nodiscard]] bool is_irreplaceable(Duration silence) const;
  /// For what other gateways send under Topic::abuse: their clients' use of those rules' limits.
  void on_spending(std::function<void(ByteView message)> handler);

 private:
  class Shell;
  std::unique_ptr<Shell> shell_;
};

}  // namespace seawall::rollout
