// Promise 2: every live, announcing site enforces an acknowledged version within 2 s, and none goes back.
//
// A probe that was answered is proof: the site let it pass. Silence proves less, so it counts only between
// two answered control probes, and twice in a row.
#include <algorithm>

#include "lab/checks/checks.hpp"
#include "lab/checks/findings.hpp"
#include "lab/checks/rule_log.hpp"

namespace seawall::lab::checks {
namespace {

using history::Probe;
using history::ProbeRound;
using history::RuleWrite;

/// Long enough for an election, and for a writer to find the new leader.
constexpr Duration kLongestAcknowledgement = 20s;
/// A site that cannot know the rules may stay silent for as long as it has to withdraw.
constexpr Duration kLongestSilence = kRuleDeadline;

bool was_answered(const Probe& probe) {
  return probe.answered != Instant();
}

std::string_view case_name(const Probe& probe, history::Edit edit) {
  if (probe.established) return "established connections";
  return edit == history::Edit::add ? "adds" : edit == history::Edit::replace ? "replacements" : "deletes";
}

class SiteCheck {
 public:
  SiteCheck(const Run& run, const RuleLog& log, int site, Findings& findings)
      : run_(run),
        log_(log),
        name_(run.site_name(site)),
        health_(run.health.sites[site]),
        bound_(health_.live & health_.announcing),
        findings_(findings) {}

  void judge(const ProbeRound& round) {
    std::erase_if(pending_, [&](const Proof& proof) {
      if (proof.at < round.at && proof.version > proven_.version) proven_ = proof;
      return proof.at < round.at;
    });
    const bool responsive = was_answered(round.probes.front()) && was_answered(round.probes.back());
    check_silence(round, responsive);
    const bool connection_answered = std::ranges::any_of(
        round.probes, [](const Probe& probe) { return probe.established && was_answered(probe); });

    bool judged_silence = false;
    const Probe* wrongly_dropped = nullptr;
    for (const Probe& probe : std::span(round.probes).subspan(1, round.probes.size() - 2)) {
      const Instant handled_by =
          was_answered(probe) ? probe.answered : std::max(round.sent, round.probes.back().answered);
      const std::uint64_t owed = owed_version(round, handled_by);
      const Expectation expected = expect(probe, std::max(owed, proven_.version), handled_by);
      if (was_answered(probe)) {
        judge_pass(round, probe, expected, owed);
      } else if (responsive && !expected.may_drop && !probe.established && expected.deciding != nullptr) {
        wrongly_dropped = &probe;
      }
      const bool paired = responsive && (!probe.established || connection_answered);
      if (owed == 0 || !paired || expected.deciding == nullptr || expected.may_pass == expected.may_drop)
        continue;
      findings_.add_cases(case_name(probe, expected.edit));
      judged_silence |= expected.may_pass && !probe.established;
    }
    if (wrongly_dropped != nullptr && last_wrong_drop_ != nullptr) report_drop(round, *wrongly_dropped);
    if (judged_silence || wrongly_dropped != nullptr)
      last_wrong_drop_ = wrongly_dropped != nullptr ? &round : nullptr;
  }

 private:
  struct Proof {
    Instant at;
    std::uint64_t version = 0;
    const ProbeRound* round = nullptr;
  };

  /// Zero unless the site was live and announcing for as long as it may have been handling the probe.
  [[nodiscard]] std::uint64_t owed_version(const ProbeRound& round, Instant handled_by) const {
    return bound_.covers(round.at, handled_by)
               ? log_.acknowledged_by(round.at - kRuleDeadline - run_.history.clock_error)
               : 0;
  }

  [[nodiscard]] Expectation expect(const Probe& probe, std::uint64_t version, Instant at) const {
    return log_.expect(probe.marker, version, at + run_.history.clock_error);
  }

  void judge_pass(const ProbeRound& round, const Probe& probe, const Expectation& expected,
                  std::uint64_t owed) {
    if (expected.freeing != nullptr) pending_.push_back({probe.answered, expected.freeing->version, &round});
    if (expected.may_pass) return;
    const std::string what = fmt::format("let {} from {} pass, which version {} drops",
                                         probe.established ? "a connection's packet" : "a SYN",
                                         probe.marker.to_string(), expected.deciding->version);
    report(round, *expected.deciding, what, owed);
  }

  void report_drop(const ProbeRound& round, const Probe& probe) {
    const Instant handled_by = std::max(round.sent, round.probes.back().answered);
    const std::uint64_t owed = owed_version(round, handled_by);
    const RuleWrite& write = *expect(probe, std::max(owed, proven_.version), handled_by).deciding;
    report(round, write,
           fmt::format("dropped a SYN from {}, which version {} lets pass", probe.marker.to_string(),
                       write.version),
           owed);
  }

  /// One a second at most, since a site that is behind fails every probe.
  void report(const ProbeRound& round, const RuleWrite& write, std::string_view what, std::uint64_t owed) {
    if (round.at - last_report_ < 1s) return;
    last_report_ = round.at;
    if (write.version <= proven_.version) {
      findings_.add_violation(
          "rollback", round.at,
          fmt::format("{} {}, after it had enforced version {}", name_, what, proven_.version),
          {write, *proven_.round, round});
    } else {
      findings_.add_violation("stale site", round.at,
                              fmt::format("{} {}, {:.3f} s after its acknowledgement; it owed version {}",
                                          name_, what, to_seconds(round.at - write.at), owed),
                              {write, round});
    }
  }

  /// No version drops the control probes, so a site that announces must answer them.
  void check_silence(const ProbeRound& round, bool responsive) {
    if (responsive || !bound_.contains(round.at) || !run_.health.gateway_majority.contains(round.at)) {
      silent_since_ = nullptr;
    } else if (silent_since_ == nullptr) {
      silent_since_ = &round;
    } else if (round.at - silent_since_->at > kLongestSilence) {
      findings_.add_violation("announcing but silent", silent_since_->at,
                              fmt::format("{} announced for 2 s while it answered no SYN at all", name_),
                              {*silent_since_, round});
      silent_since_ = nullptr;
    }
  }

  const Run& run_;
  const RuleLog& log_;
  std::string name_;
  const SiteHealth& health_;
  Spans bound_;
  Findings& findings_;
  Proof proven_;                // the newest version that the site has shown
  std::vector<Proof> pending_;  // answers that came after the next round was sent
  const ProbeRound* last_wrong_drop_ = nullptr;
  const ProbeRound* silent_since_ = nullptr;
  Instant last_report_ = kAlways;
};

void check_writes(const Run& run, const RuleLog& log, Findings& findings) {
  const Spans able = run.health.controller_quorum & run.health.gateway_majority;
  for (const RuleWrite& write : run.all<RuleWrite>()) {
    const std::uint64_t before = log.acknowledged_by(write.submitted - run.history.clock_error);
    if (write.version != 0 && write.version <= before) {
      findings.add_violation(
          "acknowledged version lost", write.at,
          fmt::format("a write became version {}, after version {} was acknowledged", write.version, before),
          {write});
    }
    const Instant from = (~able).first_outside(write.submitted);
    if (write.submitted >= run.zero && write.at - from > kLongestAcknowledgement &&
        able.covers(from, from + kLongestAcknowledgement)) {
      findings.add_violation(
          "not acknowledged", write.submitted,
          fmt::format("a write waited {:.1f} s with a quorum of controllers and of gateways up",
                      to_seconds(write.at - from)),
          {write});
    }
  }
}

/// The lab's own baseline policies may darken every site, which is not the product's doing.
void check_not_all_withdrawn(const Run& run, Findings& findings) {
  if (run.setup.policy != "planner" && run.setup.policy != "static") return;
  Spans any_announcing;
  Spans any_able;
  for (const SiteHealth& site : run.health.sites) {
    any_announcing |= site.announcing;
    any_able |= site.working & ~site.drained.extended(Health::kRejoin);
  }
  for (const Span& dark : any_able & ~any_announcing) {
    const Instant from = std::max(dark.from, run.zero);
    const Duration length = std::min(dark.until, run.end) - from;
    if (length <= kLongestSilence) continue;
    findings.add_violation(
        "every site withdrawn", from,
        fmt::format("no site announced for {:.1f} s, though some could reach a quorum", to_seconds(length)),
        {});
  }
}

}  // namespace

report::Promise check_rules(const Run& run) {
  Findings findings(run);
  const RuleLog log(run);
  std::vector<SiteCheck> sites;
  sites.reserve(run.health.sites.size());
  for (size_t site = 0; site < run.health.sites.size(); ++site) sites.emplace_back(run, log, site, findings);
  for (const ProbeRound& round : run.all<ProbeRound>()) {
    if (round.probes.size() >= 2) sites.at(round.site).judge(round);
  }
  check_writes(run, log, findings);
  check_not_all_withdrawn(run, findings);
  return findings.promise();
}

}  // namespace seawall::lab::checks
