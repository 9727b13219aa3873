#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "proxy/hiding/body_masker.hpp"
#include "tests/proxy_support/coder.hpp"

namespace seawall::proxy {
namespace {

class CompressedMessages : public testing::Test {
 protected:
  static std::string message(const std::string& text, bool is_compressed = true) {
    const std::string bytes = is_compressed ? test::coded("gzip", text) : text;
    std::string header(1, is_compressed ? '\1' : '\0');
    append_little_endian(header, __builtin_bswap32(bytes.size()), 4);
    return header + bytes;
  }

  std::string relayed(const std::string& body, bool is_last) {
    BodyMasker masker(hider, viewer, head);
    masker.add(body, is_last);
    BodyMasker::Step step = BodyMasker::Step::went_on;
    while (step == BodyMasker::Step::went_on) {
      const size_t before = masker.decoded_bytes();
      step = masker.step();
      EXPECT_LE(masker.decoded_bytes() - before, Decoder::kStepBytes);
      ++steps;
    }
    return step == BodyMasker::Step::failed ? "withheld" : masker.output();
  }

  size_t steps = 0;
  Hider hider{{.known = {*IpAddress::parse("10.0.0.40")}}};
  Head request{.method = "POST", .fields = {{"Host", "a"}}};
  Head head{.status = 200, .fields = {{"Content-Type", "application/grpc+json"}, {"grpc-encoding", "gzip"}}};
  Viewer viewer{true, request, ""};
  const std::string padding = std::string(size_t{1} << 20, ' ');
};

TEST_F(CompressedMessages, ManyInOnePartAreSearchedInBoundedSteps) {
  std::string body;
  for (int i = 0; i < 10; ++i)
    body += message(padding) + message("plain", false) +
            message(absl::Base64Escape(test::coded("gzip", padding)));
  for (const bool is_last : {false, true}) EXPECT_TRUE(relayed(body, is_last) == body);
  EXPECT_GT(steps, 40 * padding.size() / Decoder::kStepBytes);
}

TEST_F(CompressedMessages, AnAddressIsFoundInALaterStep) {
  const std::string first = message(padding);
  EXPECT_TRUE(relayed(first + message(padding + "10.0.0.40") + message("10.0.0.40", false), true) ==
              first + message(padding + "000.0.0.0", false) + message("000.0.0.0", false));
  EXPECT_EQ(relayed(first + message(padding + test::coded("gzip", padding + "10.0.0.40")), true), "withheld");
  EXPECT_EQ(relayed(first + message("\x89PNG\r\n" + padding + "10.0.0.40"), true), "withheld");
}

}  // namespace
}  // namespace seawall::proxy
