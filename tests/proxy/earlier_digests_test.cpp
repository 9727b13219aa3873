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

}  // namespace
}  // namespace seawall::proxy
