// No search holds back the end of a gRPC message, since its client may wait for it before more can come.
#include <gtest/gtest.h>

#include "proxy/hiding/body_masker.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/proxy_support/h2_peer.hpp"

namespace seawall::proxy {
namespace {

std::string message(const std::string& bytes) {
  return '\0' + test::h2_number(bytes.size()) + bytes;
}

/// "withheld", or what leaves while the stream stays open.
std::string passed(const std::string& body) {
  const Hider hider{{.known = {*IpAddress::parse("10.0.0.40")}}};
  const Head request{.method = "POST"};
  const Viewer viewer{true, request, ""};
  BodyMasker masker(hider, viewer, {.status = 200, .fields = {{"Content-Type", "application/grpc"}}});
  masker.commit(false);
  masker.add(body, false);
  BodyMasker::Step step = masker.step();
  while (step == BodyMasker::Step::went_on) step = masker.step();
  return step == BodyMasker::Step::failed ? "withheld" : masker.output();
}

TEST(MessageEnds, AnyFirstPartOfACleanFilePassesAtOnce) {
  const std::string text = "settled 10.0.0.4 of 10.0.1 for order 1729, and settled 10";
  for (const std::string& file :
       {test::coded("gzip", text), test::coded("deflate", text), test::coded("zstd", text),
        std::string("%PDF-1.4\n[(10.)-20(0)] <3130> H4sIAAAAAAAA")}) {
    for (size_t size = 0; size <= file.size(); ++size)
      EXPECT_EQ(passed(message(file.substr(0, size))), message(file.substr(0, size)));
  }
}

TEST(MessageEnds, AnUnfinishedFileThatEndsInAnAddressIsWithheld) {
  for (const char* coding : {"gzip", "deflate"})
    EXPECT_EQ(passed(message(test::make_coder(coding)("made by 10.0.0.40", test::Flush::yes))), "withheld");
  EXPECT_EQ(passed(message("%PDF-1.4\n<31302e302e302e3430")), "withheld");
}

}  // namespace
}  // namespace seawall::proxy
