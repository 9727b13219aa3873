#include "proxy/hiding/hider.hpp"

#include <gtest/gtest.h>
#include <zlib.h>

namespace seawall::proxy {
namespace {

class Hiding : public testing::Test {
 protected:
  std::string field(const std::string& value) {
    Head head{.fields = {{"X", value}}};
    hider.clean_head(head, viewer());
    return head.fields[0].value;
  }

  Answer page(std::vector<Field> fields, std::string body) {
    Answer answer{{.status = 500, .reason = "Oops", .fields = std::move(fields)}, std::move(body)};
    hider.clean_page(answer, viewer());
    return answer;
  }

  Viewer viewer() { return {*IpAddress::parse("198.51.100.7"), true, request, ""}; }

  Hider hider{{*IpAddress::parse("10.20.1.23"), *IpAddress::parse("fd00::17")},
              {*Prefix::parse("192.0.2.0/24")}};
  Head request{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
};

TEST_F(Hiding, MasksEveryFormOfASecretAddress) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"10.20.1.23:8080", "0.0.0.0:8080"},
      {"app10.20.1.23.", "app0.0.0.0."},
      {"010.020.001.023", "0.0.0.0"},
      {"0012.0024.0001.0027", "0.0.0.0"},
      {"0x0a.0x14.0x01.0x17", "0.0.0.0"},
      {"23.1.20.10.in-addr.arpa", "0.0.0.0.in-addr.arpa"},
      {"at%2010%2E20%2e1%2E23", "at%200.0.0.0"},
      {R"(\n10\.20\.1\.23)", R"(\n0.0.0.0)"},
      {"10&#46;20&#46;1&#46;23", "0.0.0.0"},
      {R"(\u 10.20.1.23 \10.20.1.23 %10.20.1.23)", R"(\u 0.0.0.0 \0.0.0.0 %0.0.0.0)"},
      {"7,10.20.1.23", "7,0.0.0.0"},
      {"ip-10-20-1-23.ec2.internal", "ip-0.0.0.0.ec2.internal"},
      {"web-2-10-20-1-23", "web-2-0"},
      {"10_20_1_23", "0"},
      {"[10, 20, 1, 23]", "[0]"},
      {"169083159", "0"},
      {"385946634", "0"},
      {"node-0A140117", "node-0"},
      {"0x0a140117", "0"},
      {"1701140a:1F90", "0:1F90"},
      {"pool=385946634.36895.0000", "pool=0.0.0.0.36895.0000"},
      {"[fd00::17]:80", "[0.0.0.0]:80"},
      {"FD00:0:0:0:0:0:0:17", "0.0.0.0"},
  };
  for (const auto& [text, masked] : cases) EXPECT_EQ(field(text), masked);
}

TEST_F(Hiding, PointsUrlsAtTheService) {
  for (const std::string host :
       {"10.20.1.23:8080", "169083159", "0x0a140117", "[fd00::17]:80", "ip-10-20-1-23.internal"}) {
    EXPECT_EQ(field("http://" + host + "/next?a=1"), "https://pay.example/next?a=1");
  }
  EXPECT_EQ(field("<http://10.20.1.23/a>, <HTTPS://10.20.1.23/b>"),
            "<https://pay.example/a>, <https://pay.example/b>");
}

TEST_F(Hiding, LeavesOrdinaryTextAlone) {
  for (const std::string text :
       {"Tue, 05 Jan 2027 12:52:19 GMT", "nginx/1.22.1", "/orders/12-34-56-78", "1799153539", "deadbeef",
        "0a140117-1111-4222-8333-444455556666", "ff0a140117ff00", "2027.01.05.12", "std::bad_alloc",
        "https://shop.example/return", "198.51.100.7", "https://192.0.2.1/"}) {
    EXPECT_EQ(field(text), text);
  }
}

TEST_F(Hiding, AnEchoTreatsARightGuessLikeAWrongOne) {
  const std::vector<std::pair<std::string, std::string>> guesses = {
      {"10.20.1.23", "10.20.1.24"}, {"http://169083159/", "http://169083160/"},
      {"169083159", "169083160"},   {"0a140117", "0a140118"},
      {"10-20-1-23", "10-20-1-24"}, {"fd00::17", "fd00::18"}};
  const auto echo_is_changed = [&](const std::string& guess) {
    request.target = "/?guess=%" + std::to_string(30 + guess[0] - '0') + guess.substr(1);
    if (guess[0] > '9') request.target = "/?guess=" + guess;
    return field(guess) != guess;
  };
  for (const auto& [right, wrong] : guesses)
    EXPECT_EQ(echo_is_changed(right), echo_is_changed(wrong)) << right;
}

TEST_F(Hiding, SendingTheRightAddressDoesNotUnmaskARealLeak) {
  request.target = "/?guess=10.20.1.23";
  EXPECT_EQ(field("10.20.1.23"), "0.0.0.0");
}

TEST_F(Hiding, ReplacesPagesButKeepsJsonUsable) {
  EXPECT_EQ(page({}, "<address>Server at 10.20.1.23</address>").body, "500 Oops\n");
  EXPECT_EQ(page({}, "no such charge").body, "no such charge");
  EXPECT_EQ(
      page({{"Content-Type", "application/problem+json"}}, R"({"host":"10.20.1.23","n":169083159})").body,
      R"({"host":"0.0.0.0","n":0})");
}

TEST_F(Hiding, ReadsUtf16) {
  const auto wide = [](std::string_view text) {
    std::string bytes;
    for (const char c : text) bytes += {c, '\0'};
    return bytes;
  };
  EXPECT_EQ(page({{"Content-Type", "application/json"}}, wide("at 10.20.1.23")).body, "500 Oops\n");
  EXPECT_EQ(page({}, wide("harmless")).body, wide("harmless"));
}

TEST_F(Hiding, LooksInsideCompressedPages) {
  const auto packed = [](std::string_view text) {
    Bytes bytes(200);
    uLongf size = bytes.size();
    compress(bytes.data(), &size, as_bytes(text).data(), text.size());
    return std::string(as_text({bytes.data(), size}));
  };
  EXPECT_EQ(page({{"Content-Encoding", "deflate"}}, packed("harmless")).body, packed("harmless"));
  const Answer leaky = page({{"Content-Encoding", "deflate"}}, packed("at 10.20.1.23"));
  EXPECT_EQ(leaky.body, "500 Oops\n");
  EXPECT_EQ(leaky.head.find("Content-Encoding"), nullptr);
  EXPECT_EQ(page({{"Content-Encoding", "br"}}, "cannot be searched").body, "500 Oops\n");
}

}  // namespace
}  // namespace seawall::proxy
