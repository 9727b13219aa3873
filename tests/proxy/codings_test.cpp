#include "proxy/http/codings.hpp"

#include <gtest/gtest.h>

#include "tests/proxy_support/coder.hpp"

namespace seawall::proxy {
namespace {

using test::coded;

Answer read_with(std::string_view accepted, std::string_view coding, std::string body) {
  Answer answer{{.status = 200, .fields = {{"Content-Encoding", std::string(coding)}, {"ETag", "\"1\""}}},
                std::move(body)};
  make_readable(answer, {.fields = {{"Accept-Encoding", std::string(accepted)}}});
  return answer;
}

TEST(Codings, AnAnswerIsDecodedOnlyForAClientThatCannotReadIt) {
  const std::string text(300'000, 'a');
  for (const std::string_view coding : test::kCodings) {
    const std::string bytes = coded(coding, text);
    for (const char* accepted : {"*", "GZIP, deflate;q=0.5, br ; q=1, zstd"})
      EXPECT_EQ(read_with(accepted, coding, bytes).body, bytes);
    for (const char* accepted : {"identity", "", "*;q=0", "*, gzip;q=0, deflate;q=0.0, br;q=0, zstd;q=0"}) {
      const Answer answer = read_with(accepted, coding, bytes);
      EXPECT_TRUE(answer.body == text) << coding << " for " << accepted;
      EXPECT_EQ(answer.head.find("Content-Encoding"), nullptr);
      EXPECT_EQ(*answer.head.find("ETag"), "W/\"1\"");
    }
  }
}

TEST(Codings, OddButRealStreamsAreRead) {
  const std::string wrapped = coded("deflate", "bare");
  EXPECT_EQ(read_with("", "deflate", wrapped.substr(2, wrapped.size() - 6)).body, "bare");
  for (const char* coding : {"gzip", "zstd"})
    EXPECT_EQ(read_with("", coding, coded(coding, "one ") + coded(coding, "two")).body, "one two");
  EXPECT_EQ(read_with("", "gzip, br", coded("br", coded("gzip", "twice"))).body, "twice");
}

TEST(Codings, WhatIsCutOrTooLongStaysAsItIs) {
  for (const std::string_view coding : test::kCodings) {
    std::string cut = coded(coding, "some text");
    cut.pop_back();
    for (const std::string& bytes : {cut, coded(coding, std::string(33 << 20, 'a'))})
      EXPECT_TRUE(read_with("", coding, bytes).body == bytes) << coding;
  }
}

}  // namespace
}  // namespace seawall::proxy
