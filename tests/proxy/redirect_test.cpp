#include "proxy/keys/redirect.hpp"

#include <gtest/gtest.h>

#include "proxy/keys/stored_answer.hpp"

namespace seawall::proxy {
namespace {

/// For a POST to pay.example/v1/pay?a=1 with the cookie old=1.
ledger::Redirect read(std::vector<Field> fields, const ledger::Destination& next) {
  const Head request{
      .method = "POST", .target = "/v1/pay?a=1", .fields = {{"Host", "pay.example"}, {"Cookie", "old=1"}}};
  const Answer answer{.head = {.status = 307, .fields = std::move(fields)}};
  return read_redirect(encode_stored(&answer, std::nullopt, &request).value(), next);
}

bool leads(const std::string& location, const std::string& target, const std::string& host = "pay.example") {
  return read({{"Location", location}}, {host, target}).is_followed;
}

TEST(Redirects, AreFollowedHoweverAClientWritesTheTarget) {
  for (const auto& [location, target] : std::vector<std::pair<std::string, std::string>>{
           {"/v2/pay", "/v2/pay"},
           {"https://pay.example:443/v2/pay#top", "/v2/pay"},
           {"//eu.pay.example/v2/pay", "/v2/pay"},
           {"https://pay.example", "/"},
           {"../v2/./pay?b=2", "/v2/pay?b=2"},
           {"step/2", "/v1/step/2"},
           {"?a=2", "/v1/pay?a=2"},
           {"/a/%2E%2e/pay", "/pay"},
           {"/a/%2E%2e/pay", "/a/%2E%2e/pay"},
           {R"(\pay?x=\)", R"(/pay?x=\)"},
           {"/caf\xe9", "/caf%EF%BF%BD"},
           {"/a b?c=d e", "/a%20b?c=d%20e"},
           {"/%7euser/caf\xc3\xa9?x[]={1}", "/~user/caf%C3%A9?x%5B%5D=%7B1%7D"}}) {
    EXPECT_TRUE(leads(location, target)) << location;
    EXPECT_FALSE(leads(location, "/v1/pay?a=1")) << location;
    EXPECT_FALSE(leads(location, "/v1/pay?a=3")) << location;
  }
}

TEST(Redirects, ARetryFollowsNone) {
  for (const char* location :
       {"", "#top", "?a=1", "pay?a=%31", "x/%2e%2e/pay?a=1", "https://PAY.example/v1/pay?a=1", "http://["})
    EXPECT_FALSE(leads(location, "/v1/pay?a=1")) << location;
  EXPECT_FALSE(read({}, {"pay.example", "/v2/pay"}).is_followed);
}

TEST(Redirects, TheSameTargetNeedsTheNewHostOrCookie) {
  EXPECT_TRUE(leads("https://eu.pay.example/v1/pay?a=1", "/v1/pay?a=1", "eu.pay.example"));
  EXPECT_FALSE(leads("https://eu.pay.example/v1/pay?a=1", "/v1/pay?a=1"));
  const std::vector<Field> fields{
      {"Location", "/v1/pay?a=1"}, {"Set-Cookie", "old=1"}, {"Set-Cookie", "new=2; Path=/"}};
  EXPECT_TRUE(read(fields, {"pay.example", "/v1/pay?a=1", "old=1; new=2;"}).is_followed);
  EXPECT_FALSE(read(fields, {"pay.example", "/v1/pay?a=1", "old=1;"}).is_followed);
}

TEST(Redirects, ANewSpellingOfTheTargetMustBeUsed) {
  EXPECT_TRUE(leads("?a=%31", "/v1/pay?a=%31"));
  EXPECT_FALSE(leads("?a=%31", "/v1/pay?%61=1"));
}

TEST(Redirects, OneThatOnlyRemovesDotSegmentsIsFollowedWithoutThem) {
  for (const char* dotted : {"/v1/orders/../pay?a=1", "/v1/./pay?a=1"}) {
    const Head request{.method = "POST", .target = dotted, .fields = {{"Host", "pay.example"}}};
    const Answer answer{.head = {.status = 307, .fields = {{"Location", "/v1/pay?a=1"}}}};
    const std::string stored = encode_stored(&answer, std::nullopt, &request).value();
    EXPECT_TRUE(read_redirect(stored, {"pay.example", "/v1/pay?a=1"}).is_followed) << dotted;
    EXPECT_FALSE(read_redirect(stored, {"pay.example", dotted}).is_followed) << dotted;
    EXPECT_FALSE(read_redirect(stored, {"pay.example", "/v1/pay?a=1", "", true}).is_followed) << dotted;
  }
}

TEST(Redirects, AFollowersAnswerSaysSoAndIsStillReplayed) {
  const Answer answer = make_answer(200, "text/plain", "paid");
  std::string stored = encode_stored(&answer, std::nullopt).value();
  EXPECT_FALSE(read_redirect(stored, {"pay.example", "/old"}).is_to_a_follower);
  mark_as_followers(stored);
  EXPECT_TRUE(read_redirect(stored, {"pay.example", "/old"}).is_to_a_follower);
  EXPECT_EQ(decode_stored(stored).answer.value().body, "paid");
}

TEST(Redirects, WhatMayRetryAnEarlierStepNeedsANewCookie) {
  const std::vector<Field> fields{{"Location", "/start"}, {"Set-Cookie", "new=2"}};
  EXPECT_TRUE(read(fields, {"pay.example", "/v1/pay?a=1"}).may_be_retry);
  EXPECT_FALSE(read(fields, {"eu.pay.example", "/v1/pay?a=1"}).may_be_retry);
  EXPECT_FALSE(read(fields, {"pay.example", "/start", "old=1;", true}).is_followed);
  EXPECT_TRUE(read(fields, {"pay.example", "/start", "new=2;", true}).is_followed);
}

TEST(Redirects, OnlyAMendedSlashIsShownToAnyone) {
  EXPECT_NE(read({{"Location", "/v1/pay/?a=1"}}, {}).for_anyone, "");
  for (const char* location : {"/v1/pay/7?a=1", "/v1/pay/?a=1&token=7", "//mine.example/v1/pay/?a=1",
                               "http://me:secret@pay.example/v1/pay/?a=1"})
    EXPECT_EQ(read({{"Location", location}}, {}).for_anyone, "") << location;
}

}  // namespace
}  // namespace seawall::proxy
