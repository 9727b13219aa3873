#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "proxy/keys/digests.hpp"
#include "proxy/keys/policy.hpp"
#include "proxy/keys/stored_answer.hpp"

namespace seawall::proxy {
namespace {

Head payment(const std::string& key, const Field& field = {"Accept", "*/*"}) {
  return {.method = "POST",
          .target = "/pay",
          .fields = {{"Host", "pay.example"}, {"Idempotency-Key", key}, field}};
}

/// Whether the response to a request with this field may go to another address.
bool travels(const Field& field, bool is_account) {
  wire::KeySettings settings;
  if (is_account) settings.add_account_fields(field.name);
  const auto sent_from = [&](const char* address) {
    return KeyPolicy(settings).describe(payment("7", field), {*IpAddress::parse(address)}, digest_of(""));
  };
  const Keyed first = sent_from("198.51.100.7");
  const Keyed retry = sent_from("198.51.100.8");
  return first.credential == retry.credential ||
         std::ranges::count(retry.earlier_credentials, first.credential) > 0;
}

std::string basic(const char* pair) {
  return "Basic " + absl::Base64Escape(pair);
}

TEST(KeyPolicies, APlaceholderTakesNoResponseToAnotherAddress) {
  std::vector<std::string> values = {"Bearer",          "JWT", "ApiKey", basic(":"), basic("undefined:"),
                                     basic("null:null")};
  for (const char* scheme : {"", "Bearer ", "Zoho-oauthtoken\t"}) {
    for (const char* word :
         {"null", "undefined", "None", "(null)", "<nil>", R"("")", "token=", R"(id="null")", "-",
          "[object Object]", "${SECRET}", "{{secret}}", "$ACCESS_TOKEN", "YOUR_API_KEY",
          "undefined undefined", "Bearer null", "00000000-0000-0000-0000-000000000000"})
      values.push_back(std::string(scheme) + word);
  }
  for (const std::string& value : values) {
    EXPECT_FALSE(travels({"Authorization", value}, false)) << value;
    EXPECT_FALSE(travels({"Authorization", value}, true)) << value;
  }
  EXPECT_FALSE(travels({"Shop", "undefined"}, true));
}

TEST(KeyPolicies, ATokenOrAnAccountDoes) {
  for (const std::string& value : {std::string("Bearer sk_1"), std::string("Bearer null7"),
                                   std::string("e4b1c9"), std::string(R"(Token token="key-1")"),
                                   std::string("Bearer c2hvcA=="), basic("sk_1:"), basic("api:[s3cret]")}) {
    EXPECT_TRUE(travels({"Authorization", value}, false)) << value;
    EXPECT_TRUE(travels({"Authorization", value}, true)) << value;
  }
  EXPECT_TRUE(travels({"Shop", "a"}, true));
  EXPECT_FALSE(travels({"Shop", "a"}, false));
}

TEST(KeyPolicies, AKeyIsMeasuredInCharacters) {
  for (const std::string character : {"a", "\u00e9", "\u6ce8", "\U0001f600"}) {
    std::string key;
    for (int i = 0; i < 255; ++i) key += character;
    EXPECT_FALSE(KeyPolicy().has_bad_key(payment(key))) << character;
    EXPECT_TRUE(KeyPolicy().has_bad_key(payment(key + character))) << character;
  }
  EXPECT_TRUE(KeyPolicy().has_bad_key(payment(std::string(1021, '\x80'))));
}

TEST(KeyPolicies, NoTrailerMayHoldAKeyAnAccountOrACredential) {
  wire::KeySettings settings;
  settings.add_account_fields("Shop-Id");
  settings.add_credential_fields("X-Secret");
  const KeyPolicy policy(settings);
  for (const char* name : {"authorization", "X.API.Key", "Idempotency_Key", "shop_id", "X-Secret"})
    EXPECT_TRUE(policy.belongs_in_head({name, "1"})) << name;
  for (const char* name : {"Signature", "Content-Digest"})
    EXPECT_FALSE(policy.belongs_in_head({name, "1"})) << name;
}

TEST(StoredAnswers, TheHeadDoesNotCountTowardsAMebibyte) {
  Answer answer = make_answer(200, "text/plain", std::string(size_t{1} << 20, 'a'));
  answer.head.set("Set-Cookie", std::string(30'000, 'c'));
  EXPECT_EQ(decode_stored(encode_stored(&answer, std::nullopt).value()).answer.value().body, answer.body);
  answer.body += 'a';
  EXPECT_FALSE(encode_stored(&answer, std::nullopt));
}

}  // namespace
}  // namespace seawall::proxy
