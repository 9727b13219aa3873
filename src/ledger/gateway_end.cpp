#include "ledger/gateway_end.hpp"

#include <spdlog/spdlog.h>

#include "identity/profile.hpp"
#include "ledger/key_owners.pb.h"

namespace seawall::ledger {

GatewayEnd::GatewayEnd(node::Node& node, ReadStatus read_status, ReadRedirect read_redirect)
    : node_(node),
      claimant_(
          std::make_shared<Claimant>(node.loop(), node.mesh(), node.config(), node.directories().runtime,
                                     Keyring::load(node.directories().config / identity::files::kLedgerKey),
                                     Claimant::Readers{std::move(read_status), std::move(read_redirect)})),
      station_(node, {.on_message = std::bind_front(&GatewayEnd::receive, this),
                      .on_session =
                          [this](NodeId) {
                            owners_.report_now();
                            brief_owners();
                          },
                      .on_roster = [this] { follow_roster(); },
                      .on_report =
                          [this](Health& health) {
                            check_secret();
                            marks_.report(health);
                            health.set_retention_s(node_.config().ledger.retention / 1s);
                            health.set_doubts_key_uses(editions_.is_in_doubt());
                            for (KeyUse& use : editions_.in_use(Clock::now()))
                              *health.add_key_uses() = std::move(use);
                          }}),
      ticker_(node.loop(), kOwnerTick, [this](Instant now) { tick(now); }) {
  follow_roster();
  node.mesh().on_lane([this](const mesh::Peer& peer) {
    if (peer.id != node_.self().id || !mesh::is_packet_lane(peer.lane)) return;
    station_.send(peer.address(), wrap(Kind::roster, station_.roster()));
    station_.send(peer.address(), briefing_);
  });
  node.before_reload([this] { check_reload(); });
  node.on_reload([this] { claimant_->configure(); });
  node.add_need("a majority of the ledger", [this] { return availability_.available(); });
  node.add_need("the ledger.key that the ledger's keys are stored with, so it refuses keyed requests",
                [this] { return !editions_.has_other_secret(); });
  node.add_need(
      "former_ lines for keys that the ledger still holds, so it refuses keyed requests (see `seawall ledger "
      "status`)",
      [this] { return editions_.objection().empty() || editions_.has_other_secret() || doubts_secret(); });
  node.add_need(
      "proof of its ledger.key, so it refuses keyed requests (see `seawall ledger status`)",
      [this] { return !doubts_secret() || editions_.has_other_secret() || !availability_.available(); });
  node.add_status("ledger", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

bool GatewayEnd::has_new_secret() const {
  return Keyring::load(node_.directories().config / identity::files::kLedgerKey).fingerprint() !=
         keyring().fingerprint();
}

void GatewayEnd::check_reload() const {
  if (has_new_secret())
    throw Error("its ledger.key is not the one that it started with, and a restart would take that up");
  editions_.check(node_.config());
}

// Keys that another mesh left count too: it may have been this service's, before its profiles were lost.
void GatewayEnd::check_secret() {
  using enum KeyEditions::Evidence;
  if (!station_.roster().key_record().entries().empty()) return;
  const VoterThread::Status voter = *station_.voter_status();
  const Book::Specimen* specimen = voter.specimen.get();
  const bool opens = specimen != nullptr &&
                     (keyring().open(specimen->attempt.key, specimen->attempt.binding(), specimen->blob) ||
                      keyring().open_note(specimen->attempt.key, specimen->blob));
  if (opens) return editions_.weigh(enough);
  if (station_.roster().ledger() == 0 || !voter.holds_keys) return editions_.weigh(awaited);
  if (specimen != nullptr) return editions_.weigh(against);
  // The answers that it has yet to copy may be the only evidence.
  if (voter.ranges.any() && voter.lacking_answers.none()) editions_.weigh(lacking);
}

void GatewayEnd::note_found_key() {
  editions_.note_found_key();
  brief_owners();
}

void GatewayEnd::follow_roster() {
  claimant_->follow(station_.roster());
  check_secret();
  tell_shards(wrap(Kind::roster, station_.roster()));
  brief_owners();
}

void GatewayEnd::supervise(ipc::ShardPool& shards) {
  shards_ = shards.size();
  for (std::uint32_t index = 0; index < shards_; ++index) owners_.note_shard({index, 1});
  shards.on_exit([this](ipc::ShardId id) {
    last_tallies_.erase(mesh::packet_lane(id.index));
    owners_.note_shard({id.index, id.generation + 1});
    owners_.report_now();
    brief_owners();
  });
}

void GatewayEnd::tick(Instant now) {
  claimant_->tick(now);
  count(mesh::kMainLane, claimant_->take_tally());
  availability_.tick(now);
  owners_.tick(now);
  marks_.tick(claimant_->retention(), now);
  disk_shares_.note_disk(node_.self().id, station_.voter_status()->short_disk_bytes, now);
  disk_shares_.tick(node_.config().ledger.answer_retention, now);
  brief_owners();
  surveys_.tick(now);
  sweeper_.tick(now);
  claimant_->flush_soon();
  if (logged_objection_ == editions_.objection()) return;
  logged_objection_ = editions_.objection();
  logged_objection_.empty() ? spdlog::info("this gateway takes keyed requests again")
                            : spdlog::error("{}", logged_objection_);
}

void GatewayEnd::brief_owners() {
  Briefing briefing;
  owners_.list_live(briefing);
  put(*briefing.mutable_secret(), keyring().secret());
  briefing.set_trusts_secret(editions_.has_proof());
  briefing.set_is_available(available());
  briefing.set_is_stopping(is_stopping_);
  for (const std::uint64_t source : disk_shares_.heavy_sources()) briefing.add_heavy_sources(source);
  std::string message = wrap(Kind::briefing, briefing);
  if (message == briefing_) return;
  briefing_ = std::move(message);
  claimant_->follow(briefing);
  tell_shards(briefing_);
}

void GatewayEnd::tell_shards(std::string_view message) {
  for (size_t index = 0; index < shards_; ++index)
    station_.send({node_.self().id, mesh::packet_lane(index)}, message);
}

void GatewayEnd::receive(const mesh::Peer& from, const Envelope& envelope) {
  claimant_->receive(from, envelope);
  if (envelope.kind == Kind::survey_reply) surveys_.receive(from.id, envelope.body);
  if (envelope.kind == Kind::sightings) {
    const Sightings sightings = parse<Sightings>(envelope.body).value_or(Sightings());
    owners_.receive(from.id, sightings);
    disk_shares_.note_disk(from.id, sightings.short_disk_bytes(), Clock::now());
    brief_owners();
  }
  if (envelope.kind == Kind::tally && from.id == node_.self().id)
    count(from.lane, parse<Tally>(envelope.body).value_or(Tally()));
}

void GatewayEnd::count(mesh::LaneId lane, Tally tally) {
  if (tally.verdicts_size() != kVerdictCount) return;
  std::ranges::transform(verdicts_, tally.verdicts(), verdicts_.begin(), std::plus());
  dropped_answers_ += tally.dropped_answers();
  for (const auto& [source, bytes] : tally.long_answer_bytes()) disk_shares_.count(source, bytes);
  claim_time_ += tally.claim_ns() * 1ns;
  for (const std::uint64_t edition : tally.editions()) editions_.note_use(edition, Clock::now());
  if (tally.has_found_key()) note_found_key();
  last_tallies_[lane] = std::move(tally);
}

void GatewayEnd::resign() {
  station_.resign();
  is_stopping_ = true;
  brief_owners();
}

bool GatewayEnd::has_unstored_outcomes() const {
  const auto has_stored_all = [](const auto& last) { return last.second.has_stored_all(); };
  return std::cmp_less(std::ranges::count_if(last_tallies_, has_stored_all), shards_) ||
         claimant_->owner().has_unstored_updates();
}

void GatewayEnd::look_up_all(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings) {
  if (keys.empty()) return on_findings({});
  const auto shared =
      std::make_shared<std::pair<Findings, decltype(on_findings)>>(Findings(), std::move(on_findings));
  for (const Key& key : keys) {
    const auto gather = [shared, key, count = keys.size()](Finding finding) {
      shared->first[key] = std::move(finding);
      if (shared->first.size() == count) shared->second(shared->first);
    };
    claimant_->look_up(key, gather);
  }
}

// An answer that cannot be read may have been a redirect too.
void GatewayEnd::look_up_latest(const std::set<Key>& keys, std::function<void(const Findings&)> on_findings) {
  if (keys.empty()) return on_findings({});
  look_up_all(keys, [this, on_findings = std::move(on_findings)](const Findings& own) {
    std::set<Key> next;
    for (const auto& [key, finding] : own) {
      const Attempt* leading = leading_attempt(finding.rivals);
      if (leading == nullptr || leading->is_open()) continue;
      if (const auto status = claimant_->stored_status(finding); !status || may_be_followed(status))
        next.insert(keyring().key_after_redirect(key));
    }
    look_up_latest(next, [this, findings = own, on_findings](const Findings& later) mutable {
      for (auto& [key, finding] : findings) {
        const auto found = later.find(keyring().key_after_redirect(key));
        if (found == later.end()) continue;
        if (!found->second.majority_heard || leading_attempt(found->second.rivals) != nullptr)
          finding = found->second;
      }
      on_findings(findings);
    });
  });
}

void GatewayEnd::survey(const std::optional<Key>& after, size_t limit, Surveys::OnResult on_result) {
  Survey survey;
  if (after) survey.set_after(std::string(as_text(*after)));
  survey.set_limit(limit);
  for (const std::uint64_t run : claimant_->live_owners().runs()) survey.add_live_runs(run);
  surveys_.ask(std::move(survey), claimant_->owner().layout().all_voters(), Clock::now(),
               std::move(on_result));
}

void GatewayEnd::survey_redirects(Duration span, Surveys::OnResult on_result) {
  Survey survey;
  survey.set_redirects_within_s(span / 1s);
  surveys_.ask(std::move(survey), claimant_->owner().layout().all_voters(), Clock::now(),
               std::move(on_result));
}

std::set<std::string> GatewayEnd::silent_owners(const Attempts& attempts) const {
  std::set<std::string> names;
  for (const Attempt& attempt : attempts) {
    if (attempt.state != State::claimed) continue;
    if (const auto name = owners_.may_be_at(attempt.owner_run)) names.insert(*name);
  }
  return names;
}

std::string GatewayEnd::who_may_send(const Attempts& attempts, const std::set<std::string>& stopped) const {
  for (const std::string& name : silent_owners(attempts)) {
    if (stopped.contains(name)) continue;
    if (name == kUnknownGateway) {
      return fmt::format(
          "its gateway is not in mesh.toml, or ran an earlier release, and may yet send the request. Make "
          "sure "
          "that it has ended, look in the application's records once more, and add --stopped {}",
          name);
    }
    return fmt::format(
        "{0} is out of reach, or may have been on another host then, and may yet send the request. Make "
        "sure that the host where it ran is off or has rebooted, look in the application's records once "
        "more, and add --stopped {0}. If only its process ended, start it again there",
        name);
  }
  return {};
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
  if (!editions_.objection().empty()) {
    status["state"] = "refuses keys";
    status.emplace("error", editions_.objection());
  }
  if (const std::string refusal = editions_.refused_hosts(); !refusal.empty())
    status["refused_hosts"] = refusal;
  if (editions_.lacks_evidence()) status["lacks_proof"] = true;
  status["lost_outcomes"] = lost_outcomes();
  for (const auto& [name, keys] : sweeper_.awaited()) status["held_by_silent"][name] = keys;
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
  metrics.counter("ledger_dropped_answers_total",
                  "Long responses not sent to a voter that lagged, or over a source's share of a disk.",
                  dropped_answers_);
  metrics.gauge("ledger_lost_outcomes", "Keys in this voter's ranges whose outcome is lost and not resolved.",
                lost_outcomes());
  std::uint64_t pending = 0;
  for (const auto& [lane, tally] : last_tallies_) pending += tally.pending();
  metrics.gauge("ledger_pending_claims", "Claims that are waiting for votes.", pending);
  metrics.gauge("ledger_available", "1 while every key has enough voters within reach to decide a claim.",
                available() ? 1 : 0);
}

}  // namespace seawall::ledger
