#include "ledger/gateway_end.hpp"

#include "identity/profile.hpp"

namespace seawall::ledger {

/// Under load, all of this long goes to each voter as one message.
constexpr Duration kFlushPeriod = 1ms;

GatewayEnd::GatewayEnd(node::Node& node)
    : node_(node),
      keyring_(Keyring::load(node.directories().config / identity::files::kLedgerKey)),
      station_(node,
               {.on_message = [this](NodeId from, const Envelope& envelope) { receive(from, envelope); },
                .on_session =
                    [this](NodeId peer) {
                      owner_.handle_session(peer);
                      flush_.request();
                    },
                .on_layout = [this](const Layout& layout) { owner_.set_layout(layout); }}),
      unsent_(node.directories().runtime / "ledger-unsent", node.mesh().run().value),
      owner_(node.mesh().run().value, station_.layout(),
             {.reachable = [this](NodeId id) { return station_.reachable(id); },
              .send =
                  [this](NodeId to, std::string_view message) {
                    station_.send(to, header_for(Kind::to_voter).append(message));
                  },
              .on_attempt = [this](const Ticket& ticket) { unsent_.add(ticket); }}),
      inquiries_(node.mesh(), station_, owner_),
      flush_(node.loop(), kFlushPeriod, [this] { owner_.flush(); }),
      ticker_(node.loop(), kOwnerTick, [this](Instant now) {
        owner_.tick(now);
        inquiries_.tick(now);
        flush_.request();
      }) {
  for (const Ticket& orphan : unsent_.take_orphans()) owner_.settle(orphan, RELEASED);
  node.add_need("a majority of the ledger", [this] { return available(); });
  node.add_status("ledger", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

void GatewayEnd::claim(const KeyedRequest& request, std::function<void(Verdict, Finding)> on_verdict) {
  try_claim({keyring_.key_of(request), keyring_.binding_of(request), Clock::now(), std::move(on_verdict)});
}

void GatewayEnd::try_claim(Case claim) {
  const Key key = claim.key;
  std::string binding = claim.binding;
  owner_.claim(
      key, std::move(binding),
      [this, claim = std::move(claim)](Finding finding) mutable {
        weigh(std::move(claim), std::move(finding));
      },
      Clock::now());
  flush_.request();
}

// Voters that are behind may still show the claim of a request that was refused or declined. Only its owner
// can tell.
void GatewayEnd::weigh(Case claim, Finding finding) {
  const auto is_alive = [this](std::uint64_t run) { return running_gateway(run).has_value(); };
  const Verdict verdict = judge(finding, claim.key, claim.binding, keyring_, is_alive);
  const Attempt* rival = leading_attempt(finding.record);
  const bool may_be_stale =
      (verdict == Verdict::running || verdict == Verdict::mismatch) && is_running(*rival, is_alive);
  if (!may_be_stale) return conclude(claim, verdict, std::move(finding));
  inquiries_.ask(*rival, Clock::now(),
                 [this, verdict, claim = std::move(claim)](Inquiries::Outcome outcome) mutable {
                   using enum Inquiries::Outcome;
                   if (outcome == settled && !std::exchange(claim.asked_again, true))
                     return try_claim(std::move(claim));
                   if (outcome == open) return conclude(claim, verdict, {});
                   conclude(claim, outcome == out_of_reach ? Verdict::running : Verdict::unavailable, {});
                 });
}

void GatewayEnd::conclude(const Case& claim, Verdict verdict, Finding finding) {
  ++verdicts_[static_cast<size_t>(verdict)];
  if (verdict == Verdict::proceed) claim_time_ += Clock::now() - claim.start;
  claim.on_verdict(verdict, std::move(finding));
}

void GatewayEnd::look_up(const Key& key, Owner::OnFinding on_finding) {
  owner_.look_up(key, std::move(on_finding), Clock::now());
  flush_.request();
}

void GatewayEnd::settle(const Ticket& ticket, State state, std::string_view answer) {
  const std::string sealed =
      state == ANSWERED ? keyring_.seal(ticket.key, ticket.attempt.binding(), answer) : "";
  owner_.settle(ticket, state, sealed);
  flush_.request();
}

void GatewayEnd::receive(NodeId from, const Envelope& envelope) {
  if (envelope.kind == Kind::inquiry) return inquiries_.receive(from, envelope.body);
  if (envelope.kind != Kind::reply ||
      !reply_.ParseFromArray(envelope.body.data(), static_cast<int>(envelope.body.size())))
    return;
  owner_.handle_reply(from, reply_, Clock::now());
  flush_.request();
}

std::optional<std::string> GatewayEnd::running_gateway(std::uint64_t run) const {
  if (run == node_.mesh().run().value) return node_.self().name;
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::gateway)) {
    const config::Member* member = node_.config().find_member(peer.id);
    if (peer.run.value == run && member != nullptr) return member->name;
  }
  return std::nullopt;
}

http::Json GatewayEnd::status() const {
  http::Json status = station_.status();
  status["available"] = available();
  const bool does_its_part = status["voter"] == "voting" || status["voter"] == "no seat";
  status["state"] = does_its_part ? http::Json(available() ? "ready" : "no majority") : status["voter"];
  status["claims"] = verdicts_[static_cast<size_t>(Verdict::proceed)];
  status["claim_seconds"] = to_seconds(claim_time_);
  return status;
}

void GatewayEnd::collect(node::Metrics& metrics) const {
  for (size_t i = 0; i < kVerdictCount; ++i) {
    metrics.counter("ledger_claims_total", "Keyed requests, by the ledger's verdict.", verdicts_[i],
                    {{"verdict", std::string(to_string(static_cast<Verdict>(i)))}});
  }
  metrics.counter("ledger_claim_seconds_total", "Time that winning claims waited for their majority.",
                  to_seconds(claim_time_));
  metrics.gauge("ledger_pending_claims", "Claims that are waiting for votes.", owner_.pending());
  metrics.gauge("ledger_available", "1 while every key has a majority of voters within reach.",
                available() ? 1 : 0);
}

}  // namespace seawall::ledger
