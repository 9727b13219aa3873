// Whole Ledgers on real nodes: loopback UDP, voter threads and real files.
#include "ledger/ledger.hpp"

#include <gmock/gmock.h>

#include "ledger/keys/keyring.hpp"
#include "ledger/membership/roster.hpp"
#include "tests/ledger/lone_controller.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::ledger {
namespace {

namespace fs = std::filesystem;

class Mesh {
 public:
  Mesh(int origins, int gateways_each, const std::string& extra_toml = "")
      : profiles_(
            {.sites = 1, .origins = origins, .gateways_per_origin = gateways_each, .extra_toml = extra_toml}),
        controller_(profiles_.directories("controller-0")),
        gateways_(origins * gateways_each) {
    for (size_t i = 0; i < gateways_.size(); ++i) start(i);
    await_voters();
  }

  void start(size_t index) { gateways_[index] = std::make_unique<Gateway>(directories(index)); }
  void stop(size_t index) { gateways_[index].reset(); }
  [[nodiscard]] node::Directories directories(size_t index) const {
    node::Directories folders = profiles_.directories(fmt::format("gateway-{}", index));
    folders.runtime = memory_.path() / std::to_string(index);
    return folders;
  }
  [[nodiscard]] Path disk(size_t index) const { return directories(index).state / "ledger"; }
  node::Node& gateway(size_t index) { return gateways_[index]->node; }

  void await(const std::function<bool()>& done) {
    std::vector<node::Node*> nodes{&controller};
    for (const auto& gateway : gateways_) {
      if (gateway) nodes.push_back(&gateway->node);
    }
    if (!test::run_until(nodes, done)) throw Error("the mesh did not get there in time");
  }

  void await_voters() {
    await([&] {
      return std::ranges::all_of(gateways_, [](const auto& gateway) {
        if (!gateway) return true;
        http::Json status = gateway->node.status()["ledger"];
        return status["voter"] == "voting" && status["has_all_answers"] == true &&
               gateway->ledger.available();
      });
    });
  }

  Decision claim_once(size_t index, const KeyedRequest& request) {
    std::optional<Decision> result;
    gateways_[index]->ledger.claim(request, [&](Decision decision) { result = std::move(decision); });
    await([&] { return result.has_value(); });
    return std::move(*result);
  }

  /// Gateways 0 and 1 claim at the same moment.
  std::vector<Decision> claim_at_two(const KeyedRequest& request) {
    std::vector<Decision> results;
    for (const size_t index : {0, 1})
      gateways_[index]->ledger.claim(request,
                                     [&](Decision decision) { results.push_back(std::move(decision)); });
    await([&] { return results.size() == 2; });
    return results;
  }

  /// Retries as a client does, while the verdict is one that passes.
  Decision claim(size_t index, const KeyedRequest& request) {
    for (int tries = 0;; ++tries) {
      Decision decision = claim_once(index, request);
      const bool passing = decision.verdict == Verdict::running || decision.verdict == Verdict::unavailable;
      if (!passing || tries == 200) return decision;
      await([until = Clock::now() + 100ms] { return Clock::now() > until; });
    }
  }

  http::Response call(node::Node& node, http::Request request) {
    std::optional<http::Response> result;
    request.may_write = true;
    node.api().dispatch(request, [&](http::Response response) { result = std::move(response); });
    await([&] { return result.has_value(); });
    return *result;
  }

  http::Response post(node::Node& node, const std::string& verb, const http::Json& body) {
    return call(node, {.method = "POST", .path = "/v1/ledger/" + verb, .body = body.dump()});
  }

  http::Json overview() {
    return http::Json::parse(call(controller, {.method = "GET", .path = "/v1/ledger"}).body);
  }

  /// Deletes an origin from every node's mesh.toml, stops its one gateway, and reloads the rest.
  void delete_origin(size_t index) {
    stop(index);
    const std::string text = read_file(profiles_.directories("controller-0").config / "mesh.toml");
    const size_t from = text.find(fmt::format("[[origin]]\nname = 'origin-{}'", index));
    const std::string edited =
        text.substr(0, from) + text.substr(text.find("[[", text.find("[[origin.gateway]]", from) + 2));
    const auto reload = [&](node::Node& node) {
      write_file(node.directories().config / "mesh.toml", edited);
      EXPECT_EQ(call(node, {.method = "POST", .path = "/v1/reload"}).status, 200);
    };
    for (const auto& gateway : gateways_) {
      if (gateway) reload(gateway->node);
    }
    reload(controller);
  }

  /// Until every range has just one term, of so many voters in all.
  void await_rest(int voters) {
    await_overview([=](const http::Json& ledger) {
      const auto votes = [](const http::Json& voter) { return voter["voting"] == true; };
      return ledger["moving_ranges"] == 0 && std::ranges::count_if(ledger["voters"], votes) == voters;
    });
  }

  http::Json lost(size_t index) {
    return http::Json::parse(call(gateway(index), {.method = "GET", .path = "/v1/ledger/lost"}).body)
        .at("lost");
  }

  /// Asks once a turn, since await() cannot be nested.
  void await_overview(const std::function<bool(const http::Json&)>& done) {
    for (const Instant limit = Clock::now() + 60s; !done(overview());) {
      if (Clock::now() > limit) throw Error("the ledger stays at {}", overview().dump());
      await([until = Clock::now() + 50ms] { return Clock::now() > until; });
    }
  }

  std::string state_of(const std::string& key) {
    const auto response =
        call(gateway(0), {.method = "GET", .path = "/v1/ledger/key", .query = {{"key", key}}});
    return http::Json::parse(response.body).value("state", response.body);
  }

  [[nodiscard]] KeyedRequest payment(std::string_view key) const {
    return {controller.config().services[0].name, key, "", "token-1", "POST", "/charges", "amount=10"};
  }

 private:
  struct Gateway {
    explicit Gateway(const node::Directories& directories)
        : node(config::Role::gateway, directories),
          ledger(
              node, [](const http::Response& response) { return response.body; },
              [](const std::string& answer) { return answer == "go on" ? 307 : 200; },
              [](const std::string&, const Destination&) { return Redirect{true}; }) {}
    node::Node node;
    Ledger ledger;
  };

  test::LoopbackMesh profiles_;
  TempDirectory memory_{"/dev/shm"};
  LoneController controller_;
  std::vector<std::unique_ptr<Gateway>> gateways_;

 public:
  node::Node& controller = controller_.node;
};

void carry_out(Mesh& mesh, size_t gateway, std::string_view key, std::string_view answer) {
  Decision decision = mesh.claim(gateway, mesh.payment(key));
  ASSERT_EQ(decision.verdict, Verdict::proceed);
  decision.claim->mark_sent();
  decision.claim->complete(answer);
  ASSERT_EQ(mesh.claim(gateway, mesh.payment(key)).answer, answer);
}

TEST(Ledger, TellsARepeatAtAnotherOriginWhatBecameOfTheFirst) {
  Mesh mesh(3, 2);
  Decision first = mesh.claim(0, mesh.payment("k"));
  ASSERT_EQ(first.verdict, Verdict::proceed);
  EXPECT_EQ(mesh.claim_once(3, mesh.payment("k")).verdict, Verdict::running);
  EXPECT_EQ(mesh.state_of("k"), "running");
  first.claim->mark_sent();
  first.claim->complete("receipt 1");

  const Decision repeat = mesh.claim(5, mesh.payment("k"));
  EXPECT_EQ(repeat.verdict, Verdict::replay);
  EXPECT_EQ(repeat.answer, "receipt 1");

  KeyedRequest other = mesh.payment("k");
  other.credential = "token-2";
  EXPECT_EQ(mesh.claim(4, other).verdict, Verdict::in_use);
  other.body = "amount=99";
  EXPECT_EQ(mesh.claim(4, other).verdict, Verdict::mismatch);
  other.account = "someone else";
  EXPECT_EQ(mesh.claim(4, other).verdict, Verdict::proceed);
}

TEST(Ledger, AFollowerRunsOnlyOnceTheRecordsOfItsChainAreStored) {
  Mesh mesh(1, 1);
  carry_out(mesh, 0, "k", "go on");
  const Keyring keyring = Keyring::load(mesh.directories(0).config / "ledger.key");
  KeyedRequest follower = mesh.payment("k");
  follower.target = "/next";
  const Decision decision = mesh.claim(0, follower);
  ASSERT_EQ(decision.verdict, Verdict::proceed);
  const Key way_back = keyring.way_back_from(keyring.key_after_redirect(keyring.key_of(follower)));
  EXPECT_TRUE(std::ranges::any_of(fs::directory_iterator(mesh.disk(0) / "store"), [&](const auto& file) {
    return read_file(file.path()).find(as_text(way_back)) != std::string::npos;
  }));
}

TEST(Ledger, StatusSaysWhenAVoterCannotVote) {
  Mesh mesh(3, 1);
  const auto state = [&] { return mesh.gateway(0).status()["ledger"]["state"]; };
  EXPECT_EQ(state(), "ready");
  mesh.stop(2);
  mesh.stop(0);
  fs::remove_all(mesh.directories(0).runtime);  // as a reboot does
  mesh.start(0);
  mesh.await([&] {
    return state() == "no majority" && mesh.gateway(1).status()["ledger"]["state"] == "no majority";
  });

  mesh.stop(0);
  fs::remove_all(mesh.disk(0));
  write_file(mesh.disk(0), "not a folder");
  mesh.start(0);
  mesh.await([&] { return state() == "disk failed"; });
}

TEST(Ledger, ARequestThatWasNotSentDoesNotUseUpItsKey) {
  Mesh mesh(3, 1);
  EXPECT_EQ(mesh.claim(0, mesh.payment("k")).verdict, Verdict::proceed);
  EXPECT_EQ(mesh.claim(1, mesh.payment("k")).verdict, Verdict::proceed);
}

// The voters are told of a claim that its owner has given up, as if its release were still on the way.
TEST(Ledger, ARetryIsNotToldThatARefusedRequestIsRunning) {
  Mesh mesh(3, 1);
  const Keyring keyring = Keyring::load(mesh.directories(0).config / "ledger.key");
  Attempt attempt{.key = keyring.key_of(mesh.payment("k")),
                  .owner_run = mesh.gateway(0).mesh().run().value,
                  .number = 1'000'000};
  attempt.set_binding(keyring.binding_of(mesh.payment("k")));
  std::string batch = header_for(Kind::batch);
  put(batch, BatchHead());
  put_item(batch, attempt);
  for (const size_t voter : {1, 2})
    mesh.gateway(0).mesh().send_message({mesh.gateway(voter).self().id, mesh::kVoterLane},
                                        mesh::Topic::ledger, as_bytes(batch));
  ASSERT_EQ(mesh.state_of("k"), "running");
  EXPECT_EQ(mesh.claim_once(0, mesh.payment("k")).verdict, Verdict::unavailable);
  EXPECT_EQ(mesh.claim_once(1, mesh.payment("k")).verdict, Verdict::unavailable);
}

TEST(Ledger, OneOfTwoRivalsRunsWhileTheThirdOriginIsDead) {
  Mesh mesh(3, 1);
  mesh.stop(2);
  for (int key = 0; key < 20; ++key) {
    std::vector<Verdict> verdicts;
    for (const Decision& decision : mesh.claim_at_two(mesh.payment(std::to_string(key))))
      verdicts.push_back(decision.verdict);
    ASSERT_THAT(verdicts, testing::UnorderedElementsAre(Verdict::proceed, Verdict::running)) << key;
  }
}

TEST(Ledger, ARestartFreesTheKeysOfRequestsThatWereNeverSent) {
  Mesh mesh(3, 1);
  const Decision waiting = mesh.claim(0, mesh.payment("waiting"));
  Decision sent = mesh.claim(0, mesh.payment("sent"));
  sent.claim.value().mark_sent();
  mesh.stop(0);
  mesh.start(0);
  mesh.await_voters();
  EXPECT_EQ(mesh.claim(0, mesh.payment("waiting")).verdict, Verdict::proceed);
  EXPECT_EQ(mesh.claim(0, mesh.payment("sent")).verdict, Verdict::outcome_lost);
}

TEST(Ledger, StoresTheLongestAnswerAndWithholdsALongerOne) {
  Mesh mesh(3, 1);
  carry_out(mesh, 0, "fits", std::string(kMaxAnswerBytes, 'a'));
  mesh.claim(0, mesh.payment("long")).claim->complete(std::string(kMaxAnswerBytes + 1, 'a'));
  EXPECT_EQ(mesh.claim(1, mesh.payment("long")).verdict, Verdict::answer_withheld);
}

TEST(Ledger, ItsDiskShowsNothingInTheClear) {
  Mesh mesh(1, 1);
  carry_out(mesh, 0, "a-telling-key", "a-telling-answer");
  mesh.stop(0);
  for (const auto& file : fs::recursive_directory_iterator(mesh.disk(0))) {
    if (file.is_directory()) continue;
    EXPECT_THAT(read_file(file.path()), testing::Not(testing::HasSubstr("a-telling"))) << file.path();
  }
  mesh.start(0);
  EXPECT_EQ(mesh.claim(0, mesh.payment("a-telling-key")).answer, "a-telling-answer");
}

TEST(Ledger, SurvivesLosingEveryDiskInTurn) {
  Mesh mesh(3, 1);
  carry_out(mesh, 0, "k", "receipt");
  for (size_t i = 0; i < 3; ++i) {
    mesh.stop(i);
    if (i == 1) {
      write_file(mesh.disk(i) / "store" / "CURRENT", "rubbish");
    } else {
      fs::remove_all(mesh.disk(i));
    }
    mesh.start(i);
    mesh.await_voters();
  }
  EXPECT_EQ(mesh.claim(2, mesh.payment("k")).answer, "receipt");
}

TEST(Ledger, SmallMeshesOutliveAGatewayBecauseAControllerVotes) {
  for (const auto& [origins, gateways_each] : {std::pair{2, 1}, {1, 2}}) {
    Mesh mesh(origins, gateways_each);
    mesh.await([&] { return mesh.controller.status()["ledger"]["voter"] == "voting"; });
    carry_out(mesh, 1, "before", "receipt");
    mesh.stop(1);
    EXPECT_NE(mesh.claim_once(0, mesh.payment("before")).verdict, Verdict::proceed);
    carry_out(mesh, 0, "after", "receipt");
  }
}

TEST(Ledger, AnOperatorResolvesLostOutcomes) {
  Mesh mesh(3, 1);
  for (const std::string key : {"not-run", "done", "answered"}) {
    mesh.claim(1, mesh.payment(key)).claim->mark_sent();
    EXPECT_EQ(mesh.claim(2, mesh.payment(key)).verdict, Verdict::outcome_lost);
  }
  const auto resolve = [&](const http::Json& body) {
    return mesh.post(mesh.gateway(0), "resolve", body).status;
  };
  EXPECT_EQ(mesh.state_of("done"), "lost");
  EXPECT_EQ(resolve({{"key", "not-run"}, {"outcome", "not-run"}}), 200);
  EXPECT_EQ(resolve({{"key", "done"}, {"outcome", "done"}}), 200);
  EXPECT_EQ(
      resolve({{"key", "answered"}, {"outcome", "done"}, {"answer", {{"status", 201}, {"body", "by hand"}}}}),
      200);

  const Decision again = mesh.claim(2, mesh.payment("not-run"));
  EXPECT_EQ(again.verdict, Verdict::proceed);
  EXPECT_EQ(mesh.claim(2, mesh.payment("done")).verdict, Verdict::answer_withheld);
  EXPECT_EQ(mesh.claim(2, mesh.payment("answered")).answer, "by hand");

  EXPECT_EQ(resolve({{"key", "not-run"}, {"outcome", "not-run"}}), 409);  // it is running again
  EXPECT_EQ(resolve({{"key", "answered"}, {"outcome", "not-run"}}), 409);
  EXPECT_EQ(resolve({{"key", "unheard of"}, {"outcome", "done"}}), 409);
  EXPECT_EQ(resolve({{"key", "done"}, {"outcome", "maybe"}}), 400);
}

TEST(Ledger, ASiteCannotRetireAnOrigin) {
  const test::LoopbackMesh files({.sites = 1, .origins = 3});
  node::Node site(config::Role::site, files.directories("site-0"));
  node::Node gateway(config::Role::gateway, files.directories("gateway-0"));
  const Station station(gateway, {});
  bool delivered = false;
  gateway.mesh().on_receive(mesh::Topic::load, [&](const mesh::Peer&, ByteView) { delivered = true; });
  ASSERT_TRUE(test::run_until({&site, &gateway},
                              [&] { return site.mesh().find_peer(gateway.self().id) != nullptr; }));

  Roster roster = roster_of(site.config());
  roster.set_version(1);
  find_origin(roster, "origin-1")->set_retired(true);
  site.mesh().send_datagram(gateway.self().id, mesh::Topic::ledger, as_bytes(wrap(Kind::roster, roster)));
  site.mesh().send_message(gateway.self().id, mesh::Topic::load, as_bytes("after"));
  ASSERT_TRUE(test::run_until({&site, &gateway}, [&] { return delivered; }));
  EXPECT_EQ(station.roster().version(), 0);
}

TEST(Ledger, DeletingOriginsFromTheFileForgetsNoKey) {
  Mesh mesh(3, 1);
  mesh.await_overview([](const http::Json& ledger) { return ledger["roster_version"] > 0; });
  mesh.stop(0);
  carry_out(mesh, 1, "k", "receipt");
  mesh.delete_origin(2);
  mesh.delete_origin(1);
  fs::copy_file(mesh.controller.directories().config / "mesh.toml", mesh.directories(0).config / "mesh.toml",
                fs::copy_options::overwrite_existing);
  mesh.start(0);
  mesh.await_overview([](const http::Json& ledger) {
    return ledger.value("change_held_back", "")
        .starts_with("some keys may be known only to gateway-1 and gateway-2; if");
  });
  EXPECT_EQ(mesh.claim_once(0, mesh.payment("k")).verdict, Verdict::unavailable);

  EXPECT_EQ(mesh.post(mesh.controller, "force-change", {}).status, 200);
  EXPECT_EQ(mesh.claim(0, mesh.payment("new")).verdict, Verdict::proceed);
}

TEST(Ledger, AnOriginThatIsDeletedIsRetiredByItself) {
  Mesh mesh(3, 1);
  mesh.await_overview([](const http::Json& ledger) { return ledger["roster_version"] > 0; });
  carry_out(mesh, 2, "k", "receipt");
  mesh.delete_origin(2);
  mesh.await([&] { return mesh.controller.status()["ledger"]["voter"] == "voting"; });
  mesh.await_rest(3);
  mesh.await_voters();
  mesh.stop(1);
  EXPECT_NE(mesh.claim(0, mesh.payment("k")).verdict, Verdict::proceed);
  EXPECT_EQ(mesh.claim(0, mesh.payment("new")).verdict, Verdict::proceed);
}

TEST(Ledger, AGatewayComesBackEmptyWhileAnOriginIsDown) {
  Mesh mesh(3, 1);
  carry_out(mesh, 0, "before", "receipt");
  mesh.stop(2);
  mesh.await_rest(2);
  mesh.stop(1);
  fs::remove_all(mesh.disk(1));
  mesh.start(1);
  carry_out(mesh, 1, "after", "second receipt");
  EXPECT_NE(mesh.claim_once(1, mesh.payment("before")).verdict, Verdict::proceed);
}

TEST(Ledger, LostOutcomesAreListedAndResolvedInBulk) {
  Mesh mesh(3, 1);
  carry_out(mesh, 2, "answered", "receipt");
  const Decision running = mesh.claim(0, mesh.payment("running"));
  std::vector<Decision> in_flight;
  for (const std::string key : {"ran", "never ran"}) {
    KeyedRequest request = mesh.payment(key);
    request.account = "shop";
    in_flight.emplace_back(mesh.claim(2, request)).claim->mark_sent();
  }
  mesh.stop(2);
  mesh.start(2);
  mesh.await([&] { return mesh.gateway(0).status()["ledger"]["lost_outcomes"] == 2; });
  mesh.await_voters();

  std::map<std::string, std::string> ids;
  for (const http::Json& lost : mesh.lost(0)) {
    EXPECT_EQ(lost["origin"], "origin-2");
    EXPECT_EQ(lost["account"], "shop");
    EXPECT_THAT(lost.value("time", ""), testing::MatchesRegex("2...-..-..T..:..:..Z"));
    ids[lost["key"]] = lost["id"];
  }
  ASSERT_THAT(ids, testing::ElementsAre(testing::Key("never ran"), testing::Key("ran")));
  const auto resolve = [&](const std::string& outcome, const std::vector<std::string>& keys) {
    return http::Json::parse(
        mesh.post(mesh.gateway(1), "resolve-all", {{"outcome", outcome}, {"ids", keys}}).body);
  };
  EXPECT_EQ(resolve("done", {ids["ran"]})["resolved"], 1);
  EXPECT_EQ(resolve("not-run", {ids["ran"], ids["never ran"]})["refused"].at(0)["id"], ids["ran"]);
  EXPECT_EQ(mesh.lost(0).size(), 0);
  mesh.await([&] { return mesh.gateway(0).status()["ledger"]["lost_outcomes"] == 0; });
  KeyedRequest retry = mesh.payment("never ran");
  retry.account = "shop";
  EXPECT_EQ(mesh.claim(0, retry).verdict, Verdict::proceed);
  retry.key = "ran";
  EXPECT_EQ(mesh.claim(0, retry).verdict, Verdict::answer_withheld);
}

TEST(Ledger, AnApplicationThatKnowsItsKeysGetsTheRepeatOfALostRequest) {
  Mesh mesh(3, 2, "[gateway.service.api]\nrepeat_lost = true\n");
  mesh.claim(2, mesh.payment("k")).claim->mark_sent();
  const Decision elsewhere = mesh.claim(0, mesh.payment("k"));
  EXPECT_EQ(elsewhere.verdict, Verdict::run_elsewhere);
  EXPECT_EQ(elsewhere.origin, "origin-1");

  EXPECT_EQ(mesh.claim(3, mesh.payment("k")).verdict, Verdict::proceed);  // and it is not sent
  EXPECT_EQ(mesh.claim(0, mesh.payment("k")).verdict, Verdict::run_elsewhere);
  Decision repeat = mesh.claim(3, mesh.payment("k"));
  EXPECT_EQ(mesh.claim_once(2, mesh.payment("k")).verdict, Verdict::running);
  repeat.claim.value().mark_sent();
  repeat.claim->complete("receipt");
  EXPECT_EQ(mesh.claim(0, mesh.payment("k")).answer, "receipt");
  EXPECT_EQ(mesh.lost(0).size(), 0);
}

TEST(Ledger, ALostRequestIsRepeatedEightTimesAtMost) {
  Mesh mesh(1, 1, "[gateway.service.api]\nrepeat_lost = true\n");
  mesh.claim(0, mesh.payment("k")).claim->mark_sent();
  for (int repeats = 0; repeats < 8; ++repeats) {
    Decision repeat = mesh.claim(0, mesh.payment("k"));
    repeat.claim.value().mark_sent();
    repeat.claim->complete("in progress", 409);
  }
  EXPECT_EQ(mesh.claim(0, mesh.payment("k")).verdict, Verdict::outcome_lost);
}

TEST(Ledger, RetiringADeadOriginLetsARestartedVoterResume) {
  Mesh mesh(3, 1);
  carry_out(mesh, 0, "k", "receipt");
  mesh.stop(2);
  mesh.stop(1);
  fs::remove_all(mesh.directories(1).runtime);  // as a reboot does
  mesh.start(1);
  EXPECT_EQ(mesh.claim_once(0, mesh.payment("new")).verdict, Verdict::unavailable);

  const auto retire = [&](const std::string& origin, bool force) {
    return mesh.post(mesh.controller, "retire", {{"origin", origin}, {"force", force}}).status;
  };
  EXPECT_EQ(retire("origin-2", false), 400);
  EXPECT_EQ(retire("nowhere", true), 400);
  EXPECT_EQ(retire("origin-2", true), 200);
  mesh.await_voters();
  EXPECT_EQ(mesh.claim(1, mesh.payment("k")).answer, "receipt");
  carry_out(mesh, 1, "new", "second receipt");

  mesh.start(2);
  EXPECT_EQ(mesh.post(mesh.controller, "reinstate", {{"origin", "origin-2"}}).status, 200);
  mesh.await_voters();
  mesh.stop(0);
  mesh.stop(1);
  EXPECT_EQ(mesh.claim(2, mesh.payment("new")).answer, "second receipt");
}

}  // namespace
}  // namespace seawall::ledger
