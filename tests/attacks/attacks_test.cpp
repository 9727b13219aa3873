#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

#include "attacks/condition.hpp"
#include "attacks/history.hpp"
#include "attacks/meter.hpp"
#include "attacks/webhook.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::attacks {
namespace {

using config::Role;
using testing::ElementsAre;
using testing::IsEmpty;

struct MemoryStore : store::Store {
  void on_leadership(std::function<void(std::optional<store::Term>)> /*handler*/) override {}
  [[nodiscard]] std::optional<store::Term> term() const override { return store::Term{1}; }
  [[nodiscard]] std::optional<config::NodeId> leader() const override { return std::nullopt; }
  void read(const std::string& /*prefix*/,
            std::function<void(std::optional<std::vector<store::Entry>>)> done) override {
    std::vector<store::Entry> all;
    all.reserve(entries.size());
    for (const auto& [key, value] : entries) all.push_back({key, value});
    done(all);
  }
  [[nodiscard]] bool takes_writes() const override { return is_safe; }
  void write(store::Term /*term*/, store::Write write, std::function<void(bool)> done) override {
    if (!commits) return done(false);
    for (const auto& [key, value] : write.puts) entries[key] = value;
    for (const std::string& key : write.erases) entries.erase(key);
    done(true);
  }

  std::map<std::string, std::string> entries;
  bool commits = true;
  bool is_safe = true;
};

/// A second of traffic, at two sites and a gateway.
struct Load {
  double requests = 10'000;
  double connections = 500;
  double refused = 0;
  double reset_syns = 0;
  double forged_syns = 0;
  double udp = 50;
  double bot_requests = 0;
  double idle_connections = 0;
  double late_share = 0;
  double lost_share = 0.01;
};

class Attacks : public testing::Test {
 protected:
  Attacks() { change_leader(); }

  void change_leader() {
    meter = {};
    store.read("", [&](const auto& stored) { archive.emplace(store, store::Term{1}, *stored, moment); });
  }

  void play(int seconds, const Load& load = {}, std::vector<SteeringStep> steps = {}) {
    for (int i = 0; i < seconds; ++i) {
      moment = {moment.now + 1s, moment.unix_s + 1};
      const double opened = load.connections + load.idle_connections;
      add(site, "/filter/packets/established", 2.5 * load.requests);
      add(site, "/filter/packets/syn_answered", (opened + load.forged_syns) / 2);
      add(site, "/filter/packets/syn_refused", load.reset_syns / 2);
      add(site, "/filter/packets/wrong_protocol", load.udp / 2);
      site["filter"]["top_sources"] = {
          {{"source", "192.0.2.0/24"}, {"packets_per_s", 9e6}, {"verdict", "established"}},
          {{"source", "<b>"}, {"packets_per_s", 9e6}, {"verdict", "syn_answered"}},
          {{"source", "198.51.100.0/24"},
           {"packets_per_s", load.forged_syns / 10},
           {"verdict", "syn_answered"}}};
      add(gateway, "/flows/handshakes/adopted", opened);
      add(gateway, "/flows/packets/in", 5 * load.requests * (1 - load.lost_share));
      add(gateway, "/flows/losses", 5 * load.requests * load.lost_share);
      add(gateway, "/proxy/unused_connections", load.idle_connections);
      add(gateway, "/proxy/services/pay/requests/0", load.requests);
      add(gateway, "/proxy/services/pay/requests/1", load.refused);
      add(gateway, "/proxy/services/pay/requests/2", 0);
      add(gateway, "/proxy/services/pay/requests/3", load.bot_requests);
      for (size_t bucket = 0; bucket <= kWaitBounds.size(); ++bucket)
        add(gateway, "/proxy/services/pay/waits/" + std::to_string(bucket), bucket == 4 ? load.requests : 0);
      for (Json* node : {&site, &gateway}) add(*node, "/uptime_s", 1);
      for (const config::NodeId id : {config::NodeId{1}, config::NodeId{3}})
        meter.on_status(id, Role::site, site, moment.now);
      meter.on_status({5}, Role::gateway, gateway, moment.now);
      meter.on_status({11}, Role::controller,
                      {{"uptime_s", moment.now.time_since_epoch() / 1s},
                       {"steering", {{"missed_share", load.late_share}}}},
                      moment.now);
      const Sample sample = meter.sample(moment.now);
      history.add(sample, moment.now);
      archive->observe(sample, std::exchange(steps, {}), 60s, moment);
    }
  }

  static void add(Json& status, const std::string& path, double more) {
    Json& total = status[Json::json_pointer(path)];
    total = (total.is_null() ? 0 : total.get<double>()) + more;
  }

  [[nodiscard]] std::vector<std::string> troubles() const {
    return describe_traffic(history.recent(), history).at("troubles");
  }
  [[nodiscard]] std::vector<std::string> titles() const {
    std::vector<std::string> titles;
    for (const Report& report : archive->reports()) titles.push_back(title_of(report.kind, report.vectors));
    return titles;
  }

  static constexpr Load kSynFlood{.refused = 100, .forged_syns = 1e6};
  Moment moment{Instant(100h), 1000};
  Json site;
  Json gateway;
  Meter meter;
  History history;
  MemoryStore store;
  std::optional<Archive> archive;
};

TEST_F(Attacks, HeavyLossIsATroubleOnlyWhileItLasts) {
  play(20);
  play(6, {.lost_share = 0.9});
  EXPECT_THAT(troubles(), IsEmpty());
  play(20, {.lost_share = 0.2});
  EXPECT_THAT(troubles(), ElementsAre("20% of clients' packets lost on their way"));
  play(10);
  EXPECT_THAT(troubles(), IsEmpty());
}

TEST_F(Attacks, ASynFloodAndThenBotsGiveTwoReports) {
  play(10);
  play(5, kSynFlood, {{.cause = "relieve", .changes = 3}});
  EXPECT_THAT(troubles(), ElementsAre("SYN flood"));
  play(25, kSynFlood);
  play(20, {.bot_requests = 4000});
  EXPECT_THAT(troubles(), ElementsAre("Bot attack (request flood)"));
  play(70);
  EXPECT_THAT(troubles(), IsEmpty());
  ASSERT_THAT(titles(), ElementsAre("Bot attack (request flood)", "SYN flood"));

  const Json flood = archive->reports().back();
  EXPECT_EQ(flood["start_unix_s"], 1010);
  EXPECT_EQ(flood["end_unix_s"], 1040);
  EXPECT_NEAR(flood["peak"]["per_s"], 1e6 + 50, 1);
  EXPECT_EQ(flood["sources"], Json({{"198.51.100.0/24", 2e5}}));
  EXPECT_EQ(flood["steering"][0]["changes"], 3);
  EXPECT_EQ(flood["services"]["pay"]["answered"], 300'000);
  EXPECT_EQ(flood["services"]["pay"]["refused"], 3000);
  EXPECT_NEAR(flood["services"]["pay"]["wait_p50_s"], 0.075, 1e-9);
  const Json bots = archive->reports().front();
  EXPECT_EQ(bots["start_unix_s"], 1040);
  EXPECT_EQ(bots["end_unix_s"], 1060);
  EXPECT_EQ(bots["services"]["pay"]["refused"], 0);
}

TEST_F(Attacks, AReportIsShownButNeitherStoredNorAnnouncedUntilTheStoreTakesWrites) {
  store.is_safe = false;
  play(10, kSynFlood);
  EXPECT_THAT(titles(), ElementsAre("SYN flood"));
  EXPECT_THAT(store.entries, IsEmpty());
  EXPECT_FALSE(archive->next_notice());
  store.is_safe = true;
  play(1, kSynFlood);
  EXPECT_EQ(store.entries.size(), 1);
  EXPECT_TRUE(archive->next_notice());
}

TEST_F(Attacks, ARushOverTheCapsIsTroubleButNoAttack) {
  play(10);
  play(60, {.requests = 100'000, .connections = 50'000});
  EXPECT_THAT(troubles(), IsEmpty());
  play(60, {.refused = 2500, .reset_syns = 49'500});
  EXPECT_THAT(troubles(), ElementsAre("20% of requests to pay refused", "99% of new connections refused"));
  EXPECT_THAT(titles(), IsEmpty());
}

TEST_F(Attacks, ForgedSynsThatAreResetAreNotRefusedClients) {
  play(10, {.reset_syns = 1e6 + 500, .forged_syns = 1e6});
  EXPECT_NEAR(history.recent().refused_connections, 500, 1);
}

TEST_F(Attacks, ConnectionsThatAskNothingAreBots) {
  play(20, {.idle_connections = 400});
  EXPECT_THAT(titles(), ElementsAre("Bot attack (idle connections)"));
}

TEST_F(Attacks, FullLinksHidePartOfAFloodAndLeaveHonestConnectionsUnused) {
  play(20, {.udp = 5000});
  EXPECT_THAT(titles(), IsEmpty());
  play(20, {.udp = 5000, .idle_connections = 400, .late_share = 0.7});
  play(75, {.idle_connections = 400});
  EXPECT_THAT(titles(), ElementsAre("UDP or other flood"));
}

TEST_F(Attacks, PulsesAreOneAttackAndABlipIsNone) {
  play(5);
  play(2, kSynFlood);
  play(100);
  EXPECT_THAT(titles(), IsEmpty());
  for (int pulse = 0; pulse < 5; ++pulse) {
    play(1, {.forged_syns = 1e6, .udp = 5e5});
    play(40);
  }
  play(30);
  ASSERT_THAT(titles(), ElementsAre("Mixed flood (SYN, UDP or other)"));
  const Report report = archive->reports().front();
  EXPECT_TRUE(report.ended);
  EXPECT_EQ(report.bursts, 5);
  EXPECT_EQ(report.active_s, 5);
  EXPECT_EQ(report.last_seen_unix_s - report.start_unix_s, 4 * 41 + 1);
}

TEST_F(Attacks, RestartsJumpsOfTheClockAndNonsenseMakeNoAttack) {
  play(100);
  for (int i = 0; i < 5; ++i) {
    site["uptime_s"] = 0;
    gateway = {};
    meter.on_status({7}, Role::site,
                    Json::parse(R"({"uptime_s": 1, "filter": {"packets": {"fragment": "x"}}})"), moment.now);
    meter.on_status({9}, Role::site, Json::parse(R"({"filter": {"top_sources": [1]}, "steering": 3})"),
                    moment.now);
    play(3);
  }
  EXPECT_THAT(titles(), IsEmpty());
  play(10, kSynFlood);
  moment.unix_s -= 500;
  play(10, kSynFlood);
  EXPECT_EQ(archive->reports().at(0).last_seen_unix_s - archive->reports().at(0).start_unix_s, 20);
}

TEST_F(Attacks, ANewLeaderGoesOnWithTheSameReport) {
  play(5);
  play(20, kSynFlood);
  change_leader();
  play(20, kSynFlood);
  play(70);
  change_leader();
  ASSERT_EQ(archive->reports().size(), 1);
  const Report report = archive->reports().front();
  EXPECT_TRUE(report.ended);
  EXPECT_EQ(report.last_seen_unix_s - report.start_unix_s, 40);
  EXPECT_GE(report.active_s, 40 - 6);
}

TEST_F(Attacks, OnlyTheNewestAreKept) {
  for (size_t i = 0; i < kReportsKept + 2; ++i) {
    play(5, kSynFlood);
    play(62);
  }
  change_leader();
  EXPECT_EQ(store.entries.size(), kReportsKept);
  EXPECT_EQ(archive->reports().back().id, 3);
  const Json graphs = history.describe(moment.now);
  EXPECT_NEAR(graphs["age_s"][0], 3600, 5);
  EXPECT_EQ(graphs["services"]["pay"]["answered"].size(), graphs["age_s"].size());
}

TEST_F(Attacks, FormatOneOpensAndALaterOneIsLeftAlone) {
  const std::string attack =
      R"json({"id": 7, "kind": "bots", "title": "Bot attack (request flood)", "start_unix_s": 10.0,
    "last_seen_unix_s": 20.0, "end_unix_s": 20.0, "active_s": 10.0, "bursts": 1, "bans": 2.0,
    "peak": {"per_s": 9.0, "offered_bits_per_s": 8.0, "offered_packets_per_s": 7.0, "late_share": 0.5},
    "vectors": {"requests": 90.0}, "sources": {"192.0.2.1": 9.0}, "refused_connections": 3.0, "late_requests": 4.0,
    "steering_steps": 1, "steering": [{"unix_s": 12.0, "cause": "pin", "advice": false, "changes": 1, "first_changes": ["x"]}],
    "services": {"pay": {"answered": 1.0, "refused": 2.0, "failed": 0.0, "bot": 90.0, "wait_p50_s": 10.0, "wait_p99_s": 10.0,
                         "waits": [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]}}})json";
  store.entries = {{"attacks/000000000007", R"({"format": 1, "announced": 2, "attack": )" + attack + "}"},
                   {"attacks/000000000008", R"({"format": 2})"}};
  change_leader();
  play(10, kSynFlood);
  ASSERT_EQ(archive->reports().size(), 2);
  EXPECT_EQ(archive->reports()[0].id, 9);
  EXPECT_EQ(Json(archive->reports()[1]), Json::parse(attack));
  EXPECT_EQ(store.entries.at("attacks/000000000008"), R"({"format": 2})");
}

TEST_F(Attacks, AServiceWithFewRequestsIsNotCalmBetweenItsFailures) {
  play(10, {.requests = 0});
  add(gateway, "/proxy/services/pay/requests/2", 1);
  play(30, {.requests = 0});
  EXPECT_THAT(troubles(), ElementsAre("the last requests to pay failed"));
  play(1, {.requests = 1});
  play(30, {.requests = 0, .connections = 0});
  EXPECT_THAT(troubles(), IsEmpty());
  play(30, {.requests = 0});
  EXPECT_THAT(troubles(), ElementsAre("500 connections a second lead to no response"));
}

TraitRates flooded(const std::string& trait, const std::string& value, double usual = 0,
                   double excess = 500) {
  return {{usual + excess, usual, excess}, trait, value};
}

Signature signature_of(std::vector<TraitRates> traits) {
  return {{600, 100, 400}, std::move(traits), {{"known", {80, 80, 0}}}};
}

std::string rule_of(std::vector<TraitRates> traits) {
  return signature_of(std::move(traits)).rule().value_or(SuggestedRule()).text;
}

TEST_F(Attacks, AReportKeepsItsFloodsTraitsAsTheyWereNearThePeak) {
  play(10);
  gateway["cap"] = signature_of({flooded("agent", "bot/1")});
  play(10, {.bot_requests = 4000});
  EXPECT_EQ(describe_traffic(history.recent())["requests"]["outgrown"][0]["value"], "bot/1");
  gateway["cap"] = signature_of({});
  play(3, {.bot_requests = 600});
  play(70);
  EXPECT_FALSE(describe_traffic(history.recent()).contains("requests"));
  change_leader();
  EXPECT_EQ(Json(archive->reports().at(0))["requests"]["rule"],
            "drop requests header User-Agent bot/1 for 1h");
}

TEST(SuggestedRule, NamesWhatTheWholeFloodHasInCommon) {
  EXPECT_EQ(
      rule_of({flooded("agent", "Mozilla/5.0 (X11)", 30), flooded("credential", "5c1e0b7a9d42f366", 1),
               flooded("route", "pay POST /v1/tokens", 10), flooded("network", "10.1.0.0/16", 0, 50),
               flooded("fingerprint", "(new values)")}),
      "drop requests service pay method POST path /v1/tokens account 5c1e0b7a9d42f366 header User-Agent "
      "\"Mozilla/5.0 (X11)\" for 1h");
  EXPECT_EQ(rule_of({flooded("agent", "")}), "drop requests without User-Agent for 1h");
  EXPECT_EQ(rule_of({flooded("agent", "a", 0, 300), flooded("agent", "b", 0, 200)}),
            "drop requests header User-Agent a for 1h");
}

TEST(SuggestedRule, OnlyCountsIfItCouldMatchManyCustomers) {
  EXPECT_EQ(rule_of({flooded("agent", "Chrome", 30)}), "count requests header User-Agent Chrome for 1h");
  for (const std::string path : {"/*", "/v1/./tokens"})
    EXPECT_THAT(rule_of({flooded("route", "pay POST " + path)}), testing::StartsWith("count "));
}

TEST(SuggestedRule, TakesNoWildcardQuoteOrMarkupFromAClient) {
  for (const std::string text :
       {"*", "a' ; reboot '", "$(id)", "`id`", "a\" for 9d", "<b>", "a\\x1b[2J", "a#"}) {
    EXPECT_EQ(rule_of({flooded("agent", text), flooded("route", "pay " + text + "x /")}), "") << text;
    EXPECT_THAT(summary_of(signature_of({flooded("agent", text)})), testing::Not(testing::HasSubstr(text)));
  }
}

class Announcements : public Attacks {
 protected:
  Announcements() {
    config.attacks.webhook = fmt::format("http://{}/hook?token=1", receiver.endpoint().to_string());
    receiver.handle([this](test::Peer& peer, const proxy::Answer& request) {
      EXPECT_EQ(request.head.method + request.head.target, "POST/hook?token=1");
      return peer.send(test::answer_text(calls_to_fail-- > 0 ? 500 : 200, "ok"));
    });
  }

  void deliver() {
    for (const Instant end = Clock::now() + 60s; archive->next_notice() && Clock::now() < end;) {
      webhook.tick(*archive, config, moment.now += 10s);
      loop.run_for(1ms);
    }
  }

  [[nodiscard]] std::vector<std::string> calls() const {
    std::vector<std::string> calls;
    for (const proxy::Answer& request : receiver.receipts()) {
      const Json body = Json::parse(request.body);
      calls.push_back(body["event"].get<std::string>() + " " + body["attack"]["id"].dump());
    }
    return calls;
  }

  Loop loop;
  asio::executor_work_guard<Loop::executor_type> keeps_running{loop.get_executor()};
  std::atomic<int> calls_to_fail = 0;
  test::Application receiver;
  config::MeshConfig config;
  Webhook webhook{loop};
};

TEST_F(Announcements, AReceiverThatHangsHoldsNothingElseUp) {
  receiver.freeze();
  play(10, kSynFlood);
  webhook.tick(*archive, config, moment.now);
  play(70);
  webhook.tick(*archive, config, moment.now);
  EXPECT_TRUE(archive->reports().at(0).ended);
  receiver.thaw();
  deliver();
  EXPECT_THAT(calls(), ElementsAre("attack_began 1", "attack_ended 1"));
  EXPECT_EQ(webhook.failures(), 0);
}

TEST_F(Announcements, AreRetriedInOrderAndNotRepeatedByTheNextLeader) {
  calls_to_fail = 2;
  play(10, kSynFlood);
  deliver();
  play(70);
  change_leader();
  deliver();
  EXPECT_THAT(calls(), ElementsAre("attack_began 1", "attack_began 1", "attack_began 1", "attack_ended 1"));
  EXPECT_EQ(webhook.failures(), 2);
}

TEST_F(Announcements, AreGivenUpInTheEnd) {
  calls_to_fail = 100;
  play(10, kSynFlood);
  deliver();
  EXPECT_EQ(calls().size(), 9);
}

TEST_F(Announcements, WaitForTheStoreAndDoNotPileUpWithoutAWebhook) {
  store.commits = false;
  play(10, kSynFlood);
  EXPECT_FALSE(archive->next_notice());
  store.commits = true;
  change_leader();
  play(10, kSynFlood);
  EXPECT_TRUE(archive->next_notice());
  config.attacks.webhook.clear();
  deliver();
  EXPECT_FALSE(archive->next_notice());
  EXPECT_THAT(calls(), IsEmpty());
}

}  // namespace
}  // namespace seawall::attacks
