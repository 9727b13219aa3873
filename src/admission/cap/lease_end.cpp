#include "admission/cap/lease_end.hpp"

#include "admission/cap/registry.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {
namespace {

/// While the siblings renew the lease, the other nodes need only know its bequest.
constexpr Duration kRoundPeriod = 1s;
/// The shards are given permits for two ticks, at any time until the next.
constexpr Duration kLeastUse = 3 * kTickPeriod;

}  // namespace

LeaseEnd::LeaseEnd(node::Node& node, Counts& counts)
    : node_(node),
      witness_(add_registry(node)),
      lease_({node.self().id, node.config()}, counts, Clock::now()) {
  node.mesh().on_receive(mesh::Topic::testimonies, [this](const mesh::Peer& from, ByteView payload) {
    const auto testimony = mesh::decode<Testimony>(payload);
    if (!testimony) return;
    lease_.handle(from.id, *testimony, Clock::now());
    inheritance_.handle(from.id, *testimony);
  });
  node.on_reload([this] { lease_.reconfigure({node_.self().id, node_.config()}, Clock::now()); });
  node.add_need("a lease on its share of the cap, from its siblings or from enough other nodes",
                [this] { return lease_.holds(Clock::now()); });
}

void LeaseEnd::tick(Supervisor& supervisor, bool may_inherit, Instant now) {
  if (lease_.has_slept(wall_clock_lead())) {
    inheritance_ = {};
    supervisor.forget_borrowed(now);
  }
  const LeaseTerms& terms = lease_.terms();
  const bool tells_all = lease_.needs_witnesses() || now >= next_round_;
  if (tells_all) next_round_ = now + kRoundPeriod;
  Renewal renewal = lease_.renew(now);
  if (may_inherit) {
    inheritance_.ask(terms, *witness_, renewal, now);
  } else {
    inheritance_ = {};
  }
  const std::string bytes = renewal.SerializeAsString();
  for (const NodeId id : tells_all ? terms.witnesses : terms.siblings) {
    // A gateway that is heard and hears nobody could neither use its share nor leave it to others.
    const mesh::Peer* peer = node_.mesh().find_peer(id);
    if (peer != nullptr && peer->reachable)
      node_.mesh().send_datagram(id, mesh::Topic::renewals, as_bytes(bytes));
  }
  supervisor.inherit(inheritance_.granted_until(terms, now + kLeastUse));
}

}  // namespace seawall::admission
