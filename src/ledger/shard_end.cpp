#include "ledger/shard_end.hpp"

#include "ledger/claim/claimant.hpp"
#include "ledger/keys/scopes.hpp"
#include "node/shard_node.hpp"

namespace seawall::ledger {

constexpr Duration kBriefingPatience = 1s;

ShardEnd::ShardEnd(node::ShardNode& node, ReadStatus read_status, ReadRedirect read_redirect)
    : node_(node),
      read_status_(std::move(read_status)),
      read_redirect_(std::move(read_redirect)),
      timer_(node.loop(), [this](Instant now) { tick(now); }) {
  node.on_reload([this] {
    if (claimant_) claimant_->configure();
  });
  node.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer& from, ByteView bytes) {
    const auto envelope = unwrap(as_text(bytes));
    if (!envelope || (from.role != config::Role::gateway && from.role != config::Role::controller)) return;
    if (envelope->kind == Kind::briefing && from.id == node_.gateway()) {
      follow(parse<Briefing>(envelope->body).value());
    } else if (!claimant_) {
      if (envelope->kind == Kind::roster && from.address() == node_.gateway()) early_roster_ = envelope->body;
    } else {
      claimant_->receive(from, *envelope);
    }
  });
}

ShardEnd::~ShardEnd() = default;

void ShardEnd::start(const Briefing& briefing) {
  std::string_view secret = briefing.secret();
  claimant_ = std::make_shared<Claimant>(
      node_.loop(), node_.mesh(), node_.config(), node_.directories().runtime,
      Keyring(take<Keyring::Secret>(secret).value()), Claimant::Readers{read_status_, read_redirect_},
      node_.id(), node_.shard_count());
  claimant_->on_work = [this] {
    timer_.set_no_later_than(Clock::now() + kOwnerTick);
    if (is_stopping_) report();
  };
  claimant_->follow(parse<Roster>(early_roster_).value_or(Roster()));
}

void ShardEnd::follow(const Briefing& briefing) {
  if (!claimant_) start(briefing);
  claimant_->follow(briefing);
  if (briefing.trusts_secret()) claimant_->editions().weigh(KeyEditions::Evidence::enough);
  is_available_ = briefing.is_available();
  is_stopping_ = briefing.is_stopping();
  for (Waiting& waiting : std::exchange(waiting_, {}))
    claim(waiting.request->get(), std::move(waiting.on_decision));
  if (is_stopping_) report();
}

void ShardEnd::claim(const KeyedRequest& request, std::function<void(Decision)> on_decision) {
  if (claimant_) return claim_in_all_scopes(*claimant_, request, std::move(on_decision));
  waiting_.push_back(
      {std::make_unique<KeptRequest>(request), std::move(on_decision), Clock::now() + kBriefingPatience});
  timer_.set_no_later_than(waiting_.front().deadline);
}

void ShardEnd::flush() {
  if (claimant_) claimant_->flush_now();
}

Duration ShardEnd::lag(Instant now) const {
  return claimant_ ? claimant_->owner().lag(now) : Duration();
}

bool ShardEnd::has_unstored_outcomes() const {
  return claimant_ && claimant_->owner().has_unstored_updates(is_stopping_);
}

void ShardEnd::leave_outcomes() {
  if (claimant_) claimant_->leave_updates();
}

void ShardEnd::tick(Instant now) {
  for (; !waiting_.empty() && waiting_.front().deadline <= now; waiting_.pop_front())
    waiting_.front().on_decision({});
  if (!waiting_.empty()) timer_.set(waiting_.front().deadline);
  if (!claimant_) return;
  claimant_->tick(now);
  if (!claimant_->is_idle()) timer_.set(now + kOwnerTick);
  report();
}

void ShardEnd::report() {
  Tally tally = claimant_->take_tally();
  tally.set_has_stored_all(is_stopping_ && !has_unstored_outcomes());
  node_.mesh().send_message(node_.gateway(), mesh::Topic::ledger, as_bytes(wrap(Kind::tally, tally)));
}

}  // namespace seawall::ledger
