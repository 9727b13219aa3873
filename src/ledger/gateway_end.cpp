#include "ledger/gateway_end.hpp"

#include "ledger/roster.hpp"

namespace seawall::ledger {

GatewayEnd::GatewayEnd(node::Node& node)
    : node_(node),
      claimant_(std::make_shared<Claimant>(node.loop(), node.mesh(), node.config(), node.directories())),
      station_(node, {.on_message = std::bind_front(&GatewayEnd::receive, this),
                      .on_session = [this](NodeId) { announce_shards(); },
                      .on_roster =
                          [this] {
                            claimant_->follow(station_.roster());
                            tell_shards(wrap(Kind::roster, station_.roster()));
                          }}),
      ticker_(node.loop(), kOwnerTick, [this](Instant now) {
        claimant_->tick(now);
        availability_.tick(now);
        surveys_.tick(now);
        claimant_->flush_soon();
      }) {
  claimant_->follow(station_.roster());
  own_shards_.set_id(node.self().id.value);
  own_shards_.set_run(node.mesh().run().value);
  node.mesh().on_lane([this](const mesh::Peer& peer) {
    if (peer.id != node_.self().id || !mesh::is_packet_lane(peer.lane)) return;
    station_.send(peer.address(), wrap(Kind::roster, station_.roster()));
    station_.send(peer.address(), wrap(Kind::owners, claimant_->live_owners().announcement()));
  });
  node.add_need("a majority of the ledger", [this] { return available(); });
  node.add_status("ledger", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

void GatewayEnd::supervise(ipc::ShardPool& shards) {
  own_shards_.mutable_generations()->Resize(static_cast<int>(shards.size()), 1);
  announce_shards();
  shards.on_exit([this](ipc::ShardId id) {
    own_shards_.set_generations(static_cast<int>(id.index), id.generation + 1);
    pending_.erase(mesh::packet_lane(id.index));
    announce_shards();
    tell_shards(wrap(Kind::owners, claimant_->live_owners().announcement()));
  });
}

void GatewayEnd::announce_shards() {
  claimant_->live_owners().learn(own_shards_);
  Owners own;
  *own.add_gateways() = own_shards_;
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::gateway))
    station_.send(peer.id, wrap(Kind::owners, own));
}

void GatewayEnd::tell_shards(std::string_view message) {
  for (int index = 0; index < own_shards_.generations_size(); ++index)
    station_.send({node_.self().id, mesh::packet_lane(index)}, message);
}

void GatewayEnd::receive(const mesh::Peer& from, const Envelope& envelope) {
  claimant_->receive(from, envelope);
  if (envelope.kind == Kind::survey_reply) surveys_.receive(from.id, envelope.body);
  if (envelope.kind == Kind::owners) tell_shards(header_for(Kind::owners).append(envelope.body));
  if (envelope.kind == Kind::tally && from.id == node_.self().id)
    count(from.lane, parse<Tally>(envelope.body).value_or(Tally()));
}

void GatewayEnd::count(mesh::LaneId lane, const Tally& tally) {
  if (tally.verdicts_size() != kVerdictCount) return;
  std::ranges::transform(verdicts_, tally.verdicts(), verdicts_.begin(), std::plus());
  claim_time_ += tally.claim_ns() * 1ns;
  pending_[lane] = tally.pending();
}

void GatewayEnd::resolve(const Attempts& attempts, State state, std::string_view answer) {
  for (const Attempt& attempt : attempts) {
    const bool is_meant = state == State::released || &attempt == leading_attempt(attempts);
    if (is_meant && attempt.holds_key() && attempt.state < state) claimant_->settle({attempt}, state, answer);
  }
}

void GatewayEnd::survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result) {
  Survey survey;
  if (after) survey.set_after(std::string(as_text(*after)));
  survey.set_limit(limit);
  for (const std::uint64_t run : claimant_->live_owners().runs()) survey.add_live_runs(run);
  surveys_.ask(std::move(survey), claimant_->owner().layout().all_voters(), Clock::now(),
               std::move(on_result));
}

size_t GatewayEnd::lost_outcomes() const {
  size_t lost = 0;
  for (const VoterThread::Status voter = *station_.voter_status(); const auto& [run, keys] : voter.open_keys)
    lost += claimant_->live_owners().locate(run) ? 0 : keys;
  return lost;
}

http::Json GatewayEnd::status() {
  count(mesh::kMainLane, claimant_->take_tally());
  http::Json status = station_.status();
  status["available"] = available();
  const std::string voter = status["voter"];
  const bool does_its_part = voter == "voting" || voter == "no seat";
  const bool is_at_fault = voter == "disk failed" || voter == "full" || voter == "opening";
  status["state"] = !available() && !is_at_fault ? "no majority" : does_its_part ? "ready" : voter;
  status["lost_outcomes"] = lost_outcomes();
  status["claims"] = verdicts_[static_cast<size_t>(Verdict::proceed)];
  status["claim_seconds"] = to_seconds(claim_time_);
  return status;
}

void GatewayEnd::collect(node::Metrics& metrics) {
  count(mesh::kMainLane, claimant_->take_tally());
  for (size_t i = 0; i < kVerdictCount; ++i) {
    metrics.counter("ledger_claims_total", "Keyed requests, by the ledger's verdict.", verdicts_[i],
                    {{"verdict", std::string(to_string(static_cast<Verdict>(i)))}});
  }
  metrics.counter("ledger_claim_seconds_total", "Time that winning claims waited for their majority.",
                  to_seconds(claim_time_));
  metrics.gauge("ledger_lost_outcomes", "Keys in this voter's ranges whose outcome is lost and not resolved.",
                lost_outcomes());
  std::uint64_t pending = 0;
  for (const auto& [lane, claims] : pending_) pending += claims;
  metrics.gauge("ledger_pending_claims", "Claims that are waiting for votes.", pending);
  metrics.gauge("ledger_available", "1 while every key has enough voters within reach to decide a claim.",
                available() ? 1 : 0);
}

}  // namespace seawall::ledger
