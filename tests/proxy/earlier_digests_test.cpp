#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "proxy/keys/digests.hpp"
#include "proxy/keys/policy.hpp"

namespace seawall::proxy {
namespace {

/// Whether a retry with that field matches a first attempt whose digest included it.
bool matches_digest_with(const std::string& name, const wire::KeySettings& settings = {}) {
  Head retry;
  retry.method = "POST";
  retry.target = "/pay";
  retry.fields = {{"Host", "pay.example"}, {"Idempotency-Key", "7"}, {"X-API-Key", "merchant"}, {name, "1"}};
  std::vector<Field> removed;
  if (retry.find("Seawall-Request-Id") != nullptr) removed.push_back(retry.fields.back());
  retry.set("Seawall-Request-Id", "the gateway's");
  Keyed keyed = KeyPolicy(settings).describe(retry, {}, digest_of("amount=500"), removed);
  keyed.earlier_credentials.push_back(keyed.credential);
  return std::ranges::count(keyed.earlier_credentials, digest_of(name + ":1\nx-api-key:merchant\n")) > 0;
}

TEST(EarlierDigests, CoverAFieldThatAServiceHasSinceListedAsVarying) {
  wire::KeySettings settings;
  settings.add_varying_fields("Nonce");
  EXPECT_TRUE(matches_digest_with("nonce", settings));
}

// 0.3.0 compared these four.
TEST(EarlierDigests, CoverTheFieldsThatAReleaseHasMadeVarying) {
  for (const char* name :
       {"grpc-trace-bin", "grpc-tags-bin", "grpc-previous-rpc-attempts", "seawall-request-id"})
    EXPECT_TRUE(matches_digest_with(name)) << name;
}

// Digests are stored, so neither the hash nor the text that is hashed may change.
TEST(StoredDigests, AreSha256) {
  constexpr const char* kOfAbc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
  EXPECT_EQ(absl::BytesToHexString(digest_of("abc")), kOfAbc);
  TailHasher tail(3);
  tail.add("a");
  tail.add("bcdef");
  const TailDigest both = tail.finish(6);
  EXPECT_EQ(absl::BytesToHexString(both.digest), kOfAbc);
  EXPECT_EQ(both.earlier_digest, both.digest);
}

TEST(StoredDigests, SortFieldsByTheirNamesInLowerCaseAndOtherwiseKeepTheirOrder) {
  Head request{.method = "POST", .target = "/pay", .fields = {{"Host", "a"}, {"Idempotency-Key", "7"}}};
  std::string of_one_name;
  for (int i = 40; i > 0; --i) {
    request.fields.push_back({i % 2 == 0 ? "X-API-Key" : "x-api-key", "Key" + std::to_string(i)});
    of_one_name += "x-api-key:Key" + std::to_string(i) + "\n";
  }
  const std::string as_sent = "host:a\nidempotency-key:7\n" + of_one_name + "b:\na_:1\naz:2\na:3\n";
  request.fields.insert(request.fields.end(), {{"B", ""}, {"A_", "1"}, {"AZ", "2"}, {"a", "3"}});
  const Keyed keyed = KeyPolicy(wire::KeySettings()).describe(request, {}, digest_of(""));
  EXPECT_EQ(keyed.credential, digest_of("a:3\na_:1\naz:2\nb:\n" + of_one_name));
  EXPECT_EQ(keyed.fields, as_sent);
}

}  // namespace
}  // namespace seawall::proxy
