#include "proxy/http/json_end.hpp"

#include <gtest/gtest.h>

namespace seawall::proxy {
namespace {

TEST(JsonEnd, ADocumentIsWholeOnlyAtItsLastByte) {
  const std::string_view text = R"( {"a": ["}]", "\"}]", "\\", {}], "b": 1})";
  JsonEnd end;
  for (size_t at = 0; at < text.size(); ++at) {
    EXPECT_FALSE(end.is_whole()) << at;
    end.add(text.substr(at, 1));
  }
  EXPECT_TRUE(end.is_whole());
  end.add("\r\n");
  EXPECT_TRUE(end.is_whole());
}

TEST(JsonEnd, NothingElseIsWhole) {
  for (const std::string_view text : {"", "500", R"("{}")", "}{", "x{}", "{}\n{}", "[],"}) {
    JsonEnd end;
    end.add(text);
    EXPECT_FALSE(end.is_whole()) << text;
  }
}

TEST(JsonEnd, AppliesToNoStreamOrEncodedBody) {
  const auto head = [](const char* type) { return make_answer(200, type, "").head; };
  for (const char* type : {"application/json", "Application/JSON; charset=utf-8", "application/problem+json"})
    EXPECT_TRUE(JsonEnd::applies_to(head(type))) << type;
  for (const char* type : {"text/plain", "application/jsonl", "application/stream+json"})
    EXPECT_FALSE(JsonEnd::applies_to(head(type))) << type;
  Head encoded = head("application/json");
  encoded.set("Content-Encoding", "br");
  EXPECT_FALSE(JsonEnd::applies_to(encoded));
}

}  // namespace
}  // namespace seawall::proxy
