//   user ── HTTPS ──▶ controller-0 ── mesh ──▶ site-0
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "base/error.hpp"
#include "http/client.hpp"
#include "identity/provision.hpp"
#include "node/api_relay.pb.h"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::http {
namespace {

class ApiTest : public testing::Test {
 protected:
  ApiTest() {
    for (node::Node* node : {&controller, &site}) {
      for (const char* method : {"GET", "POST"}) {
        node->api().add_json(method, "/v1/echo/*", [node](const Request& request) {
          return Json{{"at", node->self().name},
                      {"user", request.user},
                      {"path", request.path},
                      {"text", request.parameter("text")},
                      {"bytes", request.body.size()}};
        });
      }
    }
  }

  Response send(Client client, const Request& request) {
    auto answer = std::async(std::launch::async, [&] { return client.send(request, 60s); });
    test::run_until({&controller, &site}, [&] { return answer.wait_for(0s) == std::future_status::ready; });
    return answer.get();
  }

  Response send_as(const std::string& user, const Request& request) {
    return send(Client({controller.self().address, controller.config().ports.api}, mesh.profiles() / user),
                request);
  }

  test::LoopbackMesh mesh;
  node::Node controller{config::Role::controller, mesh.directories("controller-0")};
  node::Node site{config::Role::site, mesh.directories("site-0")};
  const Request write{
      .method = "POST", .path = "/v1/echo/a b", .query = {{"text", "1+1=2 & é%"}}, .body = "12345"};
  const Request read{.method = "GET", .path = "/v1/node"};
};

TEST_F(ApiTest, TextSurvivesTheUrl) {
  EXPECT_EQ(Json::parse(send_as("admin", write).body), (Json{{"at", "controller-0"},
                                                             {"user", "admin"},
                                                             {"path", write.path},
                                                             {"text", "1+1=2 & é%"},
                                                             {"bytes", 5}}));
}

TEST_F(ApiTest, ReadersCannotWriteAndNodesCannotCall) {
  EXPECT_EQ(send_as("viewer", read).status, 200);
  EXPECT_EQ(send_as("viewer", write).status, 403);
  EXPECT_EQ(send_as("site-0", read).status, 403);
  EXPECT_EQ(send(Client(site.directories().runtime / node::kApiSocket), write).status, 200);
}

TEST_F(ApiTest, MistakesGetTheirOwnStatus) {
  EXPECT_EQ(send_as("admin", {.method = "GET", .path = "/v1/echo/x"}).status, 400);
  EXPECT_EQ(send_as("admin", {.method = "GET", .path = "/v1/nothing"}).status, 404);
  EXPECT_EQ(send_as("admin", {.method = "DELETE", .path = "/v1/node"}).status, 405);
}

TEST_F(ApiTest, AReloadShutsOutARevokedUser) {
  copy(mesh.profiles() / "admin", mesh.profiles() / "stolen");
  identity::provision(mesh.description(), mesh.profiles(), {"admin"});
  bool reloaded = false;
  controller.on_reload([&] { reloaded = true; });
  std::raise(SIGHUP);
  ASSERT_TRUE(test::run_until({&controller}, [&] { return reloaded; }));
  EXPECT_EQ(send_as("stolen", read).status, 403);
  EXPECT_EQ(send_as("admin", read).status, 200);
}

TEST_F(ApiTest, ASecondDaemonLeavesTheRunningOnesSocketAlone) {
  EXPECT_THROW(node::Node(config::Role::site, mesh.directories("site-0")), Error);
  EXPECT_EQ(send(Client(site.directories().runtime / node::kApiSocket), read).status, 200);
}

TEST_F(ApiTest, ANodeNamesWhatItLacks) {
  bool has_session = false;
  controller.add_need("a session", [&] { return has_session; });
  EXPECT_EQ(Json::parse(send_as("viewer", read).body).at("lacks"), Json::array({"a session"}));
  has_session = true;
  EXPECT_EQ(Json::parse(send_as("viewer", read).body).at("lacks"), Json::array());
}

TEST_F(ApiTest, AReloadOfBadFilesSaysWhyAndChangesNothing) {
  const Json before = controller.status().at("config");
  const Path description = controller.directories().config / "mesh.toml";
  write_file(description, "nmae = 1\n" + read_file(description));
  const Response refusal = send_as("admin", {.method = "POST", .path = "/v1/reload"});
  EXPECT_EQ(refusal.status, 400);
  EXPECT_NE(refusal.body.find("mesh.toml:1: nmae"), std::string::npos);
  EXPECT_EQ(controller.status().at("config"), before);
}

TEST_F(ApiTest, AReloadRefusesAProfileFromAnotherAuthority) {
  std::filesystem::remove_all(mesh.profiles());
  EXPECT_TRUE(identity::provision(mesh.description(), mesh.profiles()).is_new_mesh);
  const Response refusal =
      send(Client(site.directories().runtime / node::kApiSocket), {.method = "POST", .path = "/v1/reload"});
  EXPECT_NE(refusal.body.find("another mesh"), std::string::npos);
}

TEST_F(ApiTest, OneComponentsRefusalOfAReloadStopsNoOtherAndShows) {
  bool refuses = true;
  int reloads = 0;
  controller.on_reload([&] {
    if (refuses) throw Error("a cut certificate");
  });
  controller.on_reload([&] { ++reloads; });
  const Request reload{.method = "POST", .path = "/v1/reload"};
  EXPECT_NE(send_as("admin", reload).body.find("a cut certificate"), std::string::npos);
  EXPECT_EQ(reloads, 1);
  EXPECT_EQ(controller.status().at("lacks").size(), 1);

  refuses = false;
  const std::string config = identity::provision(mesh.description(), mesh.profiles(), {"viewer"}).fingerprint;
  EXPECT_NE(controller.status().at("config"), config);
  EXPECT_EQ(Json::parse(send_as("admin", reload).body).at("config"), config);
  EXPECT_TRUE(controller.status().at("lacks").empty());
}

TEST_F(ApiTest, ControllersReachSitesButSitesCannotCallControllers) {
  ASSERT_TRUE(test::run_until({&controller, &site},
                              [&] { return site.mesh().find_peer(controller.self().id) != nullptr; }));
  Request trusted = write;
  trusted.may_write = true;
  bool site_was_obeyed = false;
  controller.api().add_json("POST", "/v1/rules", [&](const Request&) { return site_was_obeyed = true; });
  site.call_api(controller.self().id, {.method = "POST", .path = "/v1/rules", .may_write = true},
                [](const Response&) {});

  // The site's answer follows its own call on the same stream.
  std::optional<Response> answer;
  controller.call_api(site.self().id, trusted, [&](Response response) { answer = std::move(response); });
  ASSERT_TRUE(test::run_until({&controller, &site}, [&] { return answer.has_value(); }));
  EXPECT_EQ(Json::parse(answer->body).at("at"), "site-0");
  EXPECT_FALSE(site_was_obeyed);
}

TEST_F(ApiTest, ARelayedWriteThatItsCallerNeverConfirmsGets503AndDoesNotRun) {
  bool has_run = false;
  site.api().add_json("POST", "/v1/act", [&](const Request&) { return has_run = true; });
  std::optional<unsigned> status;
  controller.mesh().on_receive(mesh::Topic::api, {});
  controller.mesh().on_receive(mesh::Topic::api, [&](const mesh::Peer&, ByteView payload) {
    const auto envelope = mesh::decode<node::wire::Envelope>(payload);
    if (envelope && envelope->has_answer()) status = envelope->answer().status();
  });
  ASSERT_TRUE(test::run_until({&controller, &site},
                              [&] { return controller.mesh().find_peer(site.self().id) != nullptr; }));
  const Instant began = Clock::now();
  controller.call_api(site.self().id, {.method = "POST", .path = "/v1/act", .may_write = true},
                      [](const Response&) {});
  ASSERT_TRUE(test::run_until({&controller, &site}, [&] { return status.has_value(); }, 30s));
  EXPECT_EQ(status, 503);
  EXPECT_GE(Clock::now() - began, 10s);
  EXPECT_FALSE(has_run);
}

TEST_F(ApiTest, AWriteWhoseCallerGaveUpOnAFrozenDaemonDoesNotRun) {
  int runs = 0;
  controller.api().add_json("POST", "/v1/act", [&](const Request&) { return ++runs; });
  const Request act{.method = "POST", .path = "/v1/act"};
  const auto freeze_and_thaw = [&](Client client) {
    const auto call = [&] {
      auto answer = std::async(std::launch::async, [&] { return client.send(act, 60s); });
      test::run_until({&controller}, [&] { return answer.wait_for(0s) == std::future_status::ready; });
      return answer.get().status;
    };
    runs = 0;
    EXPECT_EQ(call(), 200);  // It leaves a connection open.
    EXPECT_EQ(client.send(act, 200ms).status, 0);
    EXPECT_EQ(call(), 200);
    return runs;
  };
  EXPECT_EQ(freeze_and_thaw(Client(controller.directories().runtime / node::kApiSocket)), 2);
  EXPECT_EQ(freeze_and_thaw(Client({controller.self().address, controller.config().ports.api},
                                   mesh.profiles() / "admin")),
            2);
}

}  // namespace
}  // namespace seawall::http
