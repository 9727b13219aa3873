// The real rule churn and prober meet a site with one flaw. The site is a function from packets to packets,
// and open connections end at a real kernel socket behind it.
#include <absl/strings/str_split.h>

#include "bench.hpp"
#include "lab/traffic/prober.hpp"
#include "lab/traffic/rule_churn.hpp"

namespace seawall::lab::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

enum class SiteFlaw {
  none,
  lags_3_s,
  rolls_back,
  applies_half,
  ignores_removals,
  spares_connections,
  answers_nothing
};

/// A controller that acknowledges at once, and the one site that follows it.
class CrookedSite {
 public:
  explicit CrookedSite(SiteFlaw flaw) : flaw_(flaw) {}

  http::Response write(const std::string& body) {
    const std::scoped_lock lock(mutex_);
    written_at_.push_back(Clock::now());
    for (const auto line : absl::StrSplit(body, '\n', absl::SkipEmpty())) {
      const std::vector<std::string> words = absl::StrSplit(line, ' ');
      lines.emplace_back(line);
      if (words[0] == "remove" && flaw_ == SiteFlaw::ignores_removals) continue;
      drops_[Prefix::parse(words[1])->address().v4()][written_at_.size()] = words[0] == "drop";
    }
    return http::Response::json({{"version", written_at_.size()}, {"acknowledged", true}});
  }

  bool passes(const packet::TcpPacket& probe) {
    const std::scoped_lock lock(mutex_);
    if (flaw_ == SiteFlaw::answers_nothing) return false;
    if (flaw_ == SiteFlaw::spares_connections && probe.flags != packet::kSyn) return true;
    const std::map<size_t, bool>& changes = drops_[probe.ip.source.v4()];
    if (flaw_ == SiteFlaw::applies_half && !changes.empty() && !drops_in(changes, written_at_.size()))
      return true;
    return !drops_in(changes, version());
  }

  std::vector<std::string> lines;

 private:
  static bool drops_in(const std::map<size_t, bool>& changes, size_t version) {
    const auto after = changes.upper_bound(version);
    return after != changes.begin() && std::prev(after)->second;
  }

  // The site that rolls back is never more than 1.5 s behind, so only its going back can be held against it.
  size_t version() {
    const bool behind = flaw_ == SiteFlaw::applies_half ||
                        (flaw_ == SiteFlaw::rolls_back && Clock::now().time_since_epoch() / 300ms % 2 == 0);
    const Duration lag = flaw_ == SiteFlaw::lags_3_s ? 3s : behind ? 1500ms : 0s;
    return std::max<size_t>(1,
                            std::ranges::upper_bound(written_at_, Clock::now() - lag) - written_at_.begin());
  }

  SiteFlaw flaw_;
  std::mutex mutex_;
  std::vector<Instant> written_at_;
  std::map<std::uint32_t, std::map<size_t, bool>> drops_;  // by source, then by version
};

Bytes syn_ack(const packet::TcpPacket& syn) {
  return packet::build_tcp({.ip = {syn.ip.destination, syn.ip.source},
                            .source_port = syn.destination_port,
                            .destination_port = syn.source_port,
                            .acknowledgement = syn.sequence + 1,
                            .flags = packet::kSyn | packet::kAck});
}

report::Report judge_site(SiteFlaw flaw) {
  Bench bench;
  CrookedSite site(flaw);
  traffic::Markers markers(bench.stage.markers, 0, 1);
  traffic::Prober prober(bench.stage, *bench.dialer, markers, bench.recorder);
  const UniqueFd raw(socket(AF_INET, SOCK_RAW, IPPROTO_RAW));
  traffic::connect_to(raw.get(), bench.stage.service);
  bench.stage.inject = [&](int, ByteView packet) {
    const packet::TcpPacket probe = *packet::parse_tcp(packet);
    if (!site.passes(probe)) return;
    if (probe.flags == packet::kSyn) return prober.on_answer(syn_ack(probe));
    send(raw.get(), packet.data(), packet.size(), 0);
  };
  bench.on_packet = [&](ByteView packet, const packet::TcpPacket& tcp) {
    if (tcp.source_port == bench.stage.service.port) prober.on_answer(packet);
  };

  traffic::RuleChurn churn(
      {100, 300}, {*Prefix::parse("100.64.0.0/10")}, Random(1),
      [&] { return [&](const http::Query&, const std::string& body) { return site.write(body); }; }, markers,
      bench.recorder);
  bench.run_until([&] { return churn.is_ready(); });
  const Ticker ticker(bench.loop, 5ms, [&](Instant now) { prober.tick(now); });
  const Instant zero = Clock::now();
  churn.start(zero);
  prober.start();
  prober.probe_hard(0, zero);
  bench.run_until([&] { return Clock::now() > zero + 6s; });
  churn.stop();
  prober.stop();
  bench.run_until([&] { return prober.is_idle(); });
  return bench.judge();
}

TEST(BrokenSite, AnHonestOneIsProbedInEveryWay) {
  const report::Report report = judge_site(SiteFlaw::none);
  EXPECT_THAT(violations(report), IsEmpty());
  std::vector<std::string> kinds;
  for (const report::Tally& kind : report.promises->rules.cases_by_kind) kinds.push_back(kind.name);
  EXPECT_THAT(kinds, ElementsAre("adds", "deletes", "established connections", "replacements"));
}

TEST(BrokenSite, AStaleSite) {
  const report::Report report = judge_site(SiteFlaw::lags_3_s);
  EXPECT_THAT(violations(report), ElementsAre("rules: stale site"));
  EXPECT_GE(report.rules->enforced_everywhere_ms_max, 3000);
  EXPECT_THAT(report.promises->rules.examples.at(0).history,
              ElementsAre(testing::StartsWith("{\"rule_write\""), testing::StartsWith("{\"probe_round\"")));
}

TEST(BrokenSite, ARollback) {
  EXPECT_THAT(violations(judge_site(SiteFlaw::rolls_back)), ElementsAre("rules: rollback"));
}

TEST(BrokenSite, AVersionWhoseRemovalsComeBeforeItsAdds) {
  EXPECT_THAT(violations(judge_site(SiteFlaw::applies_half)), ElementsAre("rules: rollback"));
}

TEST(BrokenSite, RulesThatAreNeverRemoved) {
  EXPECT_THAT(judge_site(SiteFlaw::ignores_removals).promises->rules.examples,
              Contains(Field(&report::Violation::summary, testing::HasSubstr("dropped a SYN"))));
}

TEST(BrokenSite, RulesThatSpareOpenConnections) {
  EXPECT_THAT(judge_site(SiteFlaw::spares_connections).promises->rules.examples,
              Contains(Field(&report::Violation::summary, testing::HasSubstr("let a connection's packet"))));
}

TEST(BrokenSite, DroppingEverythingIsNoWayOut) {
  const report::Report report = judge_site(SiteFlaw::answers_nothing);
  EXPECT_THAT(violations(report), ElementsAre("rules: announcing but silent"));
  EXPECT_EQ(report.promises->rules.cases, 0);
}

TEST(RuleChurn, WritesTheInitialRulesAndThenTheRateOfChanges) {
  const TempDirectory directory;
  history::Recorder recorder(directory.path(), "rules");
  recorder.add(small_setup(1));
  CrookedSite site(SiteFlaw::none);
  const Prefix space = *Prefix::parse("100.64.0.0/10");
  traffic::Markers markers(*Prefix::parse("198.18.0.0/16"), 0, 1);
  {
    traffic::RuleChurn churn(
        {5000, 6000}, {space}, Random(1),
        [&] { return [&](const http::Query&, const std::string& body) { return site.write(body); }; },
        markers, recorder);
    while (!churn.is_ready()) std::this_thread::sleep_for(1ms);
    churn.start(Clock::now());
    while (churn.acknowledged_changes() < 12'000) std::this_thread::sleep_for(1ms);
  }
  recorder.seal();

  const auto writes = history::History::load({&directory.path(), 1}).all<history::RuleWrite>();
  EXPECT_EQ(writes.front().changes - writes.front().markers.size(), 5000);
  for (const auto& write : std::span(writes).subspan(1)) EXPECT_NEAR(write.changes, 6000.0 / 20, 6);
  std::map<std::string, int> verbs;
  for (const std::string& line : std::span(site.lines).subspan(writes.front().changes)) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    ++verbs[words[0]];
    EXPECT_TRUE(space.contains(*Prefix::parse(words[1])) || words[1].starts_with("198.18.")) << line;
  }
  for (const char* verb : {"drop", "allow", "remove"}) EXPECT_GT(verbs[verb], 1000) << verb;
}

TEST(RuleChurn, RepeatsAWriteOfUnknownOutcomeUnderTheSameId) {
  const TempDirectory directory;
  history::Recorder recorder(directory.path(), "rules");
  traffic::Markers markers(*Prefix::parse("198.18.0.0/16"), 0, 1);
  std::vector<std::string> ids;
  const auto post = [&](const http::Query& query, const std::string&) {
    ids.push_back(query.at("id"));
    return ids.size() == 1 ? http::Response::error(503, "no leader")
                           : http::Response::json({{"version", 1}, {"acknowledged", ids.size() > 2}});
  };
  const traffic::RuleChurn churn(
      {1, 0}, {*Prefix::parse("100.64.0.0/10")}, Random(1), [&] { return post; }, markers, recorder);
  while (!churn.is_ready()) std::this_thread::sleep_for(1ms);
  EXPECT_THAT(ids, ElementsAre(ids[0], ids[0], ids[0]));
}

}  // namespace
}  // namespace seawall::lab::test
