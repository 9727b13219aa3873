#include "ledger/shard_end.hpp"

#include "ledger/claimant.hpp"
#include "node/shard_node.hpp"

namespace seawall::ledger {

ShardEnd::ShardEnd(node::ShardNode& node)
    : node_(node),
      claimant_(std::make_shared<Claimant>(node.loop(), node.mesh(), node.config(), node.directories(),
                                           node.id(), node.shard_count())),
      timer_(node.loop(), [this](Instant now) { tick(now); }) {
  claimant_->on_work = [this] { timer_.set_no_later_than(Clock::now() + kOwnerTick); };
  node.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    const auto envelope = unwrap(as_text(bytes));
    if (!envelope || (from.role != config::Role::gateway && from.role != config::Role::controller)) return;
    if (envelope->kind != Kind::roster) return claimant_->receive(from, *envelope);
    if (const auto roster = parse<Roster>(envelope->body)) claimant_->follow(*roster);
  });
}

ShardEnd::~ShardEnd() = default;

void ShardEnd::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  claimant_->claim(request, std::move(on_decision));
}

Duration ShardEnd::lag(Instant now) const {
  return claimant_->owner().lag(now);
}

void ShardEnd::tick(Instant now) {
  claimant_->tick(now);
  if (!claimant_->is_idle()) timer_.set(now + kOwnerTick);
  const Tally tally = claimant_->take_tally();
  const bool has_verdicts = std::ranges::any_of(tally.verdicts(), std::identity());
  if (std::exchange(reported_pending_, tally.pending()) != tally.pending() || has_verdicts)
    node_.mesh().send_message(node_.gateway(), mesh::Topic::ledger, as_bytes(wrap(Kind::tally, tally)));
}

}  // namespace seawall::ledger
