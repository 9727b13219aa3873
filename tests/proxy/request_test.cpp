#include "proxy/http/request.hpp"

#include <gtest/gtest.h>

#include "proxy/http/forwarding.hpp"
#include "proxy/http/parser.hpp"

namespace seawall::proxy {
namespace {

using namespace std::string_literals;

const Sender kSender{*IpAddress::parse("198.51.100.7"), *Endpoint::parse("192.0.2.1:443")};

std::optional<Head> accepted(std::string_view bytes) {
  Parser parser = Parser::for_request();
  parser.feed(bytes);
  EXPECT_TRUE(parser.done() || parser.failed()) << "still waiting after " << bytes;
  if (parser.failed() || prepare_request(parser.head(), kSender)) return std::nullopt;
  return parser.head();
}

TEST(Request, AmbiguousFramingIsRefused) {
  for (const std::string& rest : {
           "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"s,
           "Transfer-Encoding: chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n"s,
           "Content-Length: 1\r\nContent-Length: 1\r\n\r\nx"s,
           "Content-Length: 1, 1\r\n\r\nx"s,
           "Content-Length: +1\r\n\r\nx"s,
           "Content-Length: 0x1\r\n\r\nx"s,
           "Content-Length: \r\n\r\n"s,
           "Content-Length: 18446744073709551617\r\n\r\nx"s,
           "Content-Length : 1\r\n\r\nx"s,
           "Transfer-Encoding: chunked\r\nTransfer-Encoding: identity\r\n\r\n0\r\n\r\n"s,
           "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n"s,
           "Transfer-Encoding: xchunked\r\n\r\n0\r\n\r\n"s,
           "Transfer-Encoding:\r\n chunked\r\n\r\n0\r\n\r\n"s,
           "Transfer-Encoding: \vchunked\r\n\r\n0\r\n\r\n"s,
           "X: y\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"s,
           "X: y\rTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"s,
           "X: y\0z\r\n\r\n"s,
           "Transfer-Encoding: chunked\r\n\r\n1\r\nxy\r\n0\r\n\r\n"s,
           "Transfer-Encoding: chunked\r\n\r\n1;a\nb\r\nx\r\n0\r\n\r\n"s,
           "Transfer-Encoding: chunked\r\n\r\n10000000000000001\r\nx\r\n0\r\n\r\n"s,
           "Transfer-Encoding: chunked\r\n\r\n-1\r\nx\r\n0\r\n\r\n"s,
           "Host: b\r\n\r\n"s,
           "Content-Length: 5\r\nTransfer_Encoding: chunked\r\n\r\n0\r\n\r\n"s,
           "transfer.encoding: chunked\r\n\r\n"s,
           "Content-Length: 1\r\nCONTENT_LENGTH: 0\r\n\r\nx"s,
       }) {
    EXPECT_FALSE(accepted("POST / HTTP/1.1\r\nHost: a\r\n" + rest)) << rest;
  }
}

TEST(Request, BadStartsAreRefused) {
  for (const char* request : {
           "GET / HTTP/1.1\r\n\r\n",
           "GET / HTTP/1.1\nHost: a\n\n",
           "GET / HTTP/1.1\r\nHost: a/b\r\n\r\n",
           "GET x HTTP/1.1\r\nHost: a\r\n\r\n",
           "GET http://user@a/ HTTP/1.1\r\nHost: a\r\n\r\n",
           "CONNECT a:443 HTTP/1.1\r\nHost: a\r\n\r\n",
           "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
           "POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
       }) {
    EXPECT_FALSE(accepted(request)) << request;
  }
}

TEST(Request, NoPartGrowsWithoutBound) {
  const std::string start = "POST / HTTP/1.1\r\nHost: a\r\n";
  const std::string endless(kMaxHeadBytes + 1, 'x');
  EXPECT_FALSE(accepted(start + "X: " + endless));
  EXPECT_FALSE(accepted(start + "Transfer-Encoding: chunked\r\n\r\n1;" + endless));
  EXPECT_FALSE(accepted(start + "Transfer-Encoding: chunked\r\n\r\n0\r\nX: " + endless));
  std::string many = start;
  for (size_t i = 0; i < kMaxFields; ++i) many += "X: y\r\n";
  EXPECT_FALSE(accepted(many + "\r\n"));
}

TEST(Request, AnEmptyChunkedBodyMayEndByteByByte) {
  Parser parser = Parser::for_request();
  parser.feed("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n");
  for (const char* start : {"0", "0\r", "0\r\n", "0\r\n\r"}) EXPECT_EQ(parser.feed(start), 0);
  EXPECT_EQ(parser.feed("0\r\n\r\nGET"), 5);
  EXPECT_TRUE(parser.done());
}

TEST(Request, TrailersNeverBecomeFields) {
  const auto head =
      accepted("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nAdmin: yes\r\n\r\n");
  EXPECT_EQ(head.value().find("Admin"), nullptr);
}

// Every link to the application in an answer becomes a copy of the Host.
TEST(Request, AHostIsNoLongerThanANameAndAPort) {
  const std::string longest = std::string(255, 'a') + ":65535";
  EXPECT_TRUE(accepted("GET / HTTP/1.1\r\nHost: " + longest + "\r\n\r\n"));
  EXPECT_FALSE(accepted("GET / HTTP/1.1\r\nHost: a" + longest + "\r\n\r\n"));
  EXPECT_FALSE(accepted("GET http://a" + longest + "/ HTTP/1.1\r\nHost: a\r\n\r\n"));
}

TEST(Request, AHostIsANameOrAnAddressAndAPort) {
  const auto is_taken = [](const std::string& host) {
    const bool as_field = accepted("GET / HTTP/1.1\r\nHost: " + host + "\r\n\r\n").has_value();
    EXPECT_EQ(accepted("GET http://" + host + "/ HTTP/1.1\r\nHost: a\r\n\r\n").has_value(), as_field) << host;
    return as_field;
  };
  for (const char* host : {"a", "Pay.example.", "my_shop.example:443", "a:", "192.0.2.1:80", "7",
                           "[2001:db8::1]", "[::ffff:192.0.2.1]:443"})
    EXPECT_TRUE(is_taken(host)) << host;
  for (const char* host : {"[a.example]", "[a.example]:443", "[a.example:443]", "[192.0.2.1]", "a]", "[::1]a",
                           "[::1", "a:b", "a:.b.example", "a:1:2", "::1", ":80", "a.."})
    EXPECT_FALSE(is_taken(host)) << host;
}

TEST(Request, WhatOnlyAProxyMaySayIsRemovedInAnySpelling) {
  const auto passes = [](const std::string& name) {
    return accepted("GET / HTTP/1.1\r\nHost: a\r\n" + name + ": /x\r\n\r\n").value().find(name) != nullptr;
  };
  for (const std::string& name :
       {"SCRIPT_NAME"s, "Path.Info"s, "x-script-name"s, "Remote_User"s, std::string(70, 'x') + "-Forwarded"})
    EXPECT_FALSE(passes(name)) << name;
  for (const char* name : {"api_key", "X.Shop", "content_type", "Script-Name-Hash"})
    EXPECT_TRUE(passes(name)) << name;
}

TEST(Request, SomeSchemesLogTheConnectionIn) {
  const auto logs_in = [](const char* name, const char* value) {
    return logs_in_connection({.fields = {{name, value}}});
  };
  EXPECT_TRUE(logs_in("Authorization", "NTLM TlRMTVNTUAAD"));
  EXPECT_TRUE(logs_in("proxy-authorization", "negotiate\tYIIG"));
  EXPECT_FALSE(logs_in("Authorization", "Bearer aNTLMb"));
  EXPECT_FALSE(logs_in("X-Scheme-Wanted", "NTLM"));
}

TEST(AnswerHeads, ASpaceBeforeAColonAndAControlByteAreTidied) {
  for (const char* fields : {"X-Receipt : 7 8\r\nContent-Length: 4", "X-Receipt: 7 8\r\nContent-Length\t: 4",
                             "X-Receipt: 7\x01"
                             "8\r\nContent-Length: 4"}) {
    Parser parser = Parser::for_answer("POST");
    parser.feed("HTTP/1.1 200 OK\r\n"s + fields + "\r\n\r\npaid");
    ASSERT_TRUE(parser.done()) << fields;
    EXPECT_EQ(*parser.head().find("X-Receipt"), "7 8");
    EXPECT_EQ(parser.body(), "paid");
  }
  Parser parser = Parser::for_answer("POST");
  parser.feed("HTTP/1.1 200 OK\r\nContent-Length: 4\r\nContent-Length : 5\r\n\r\npaid.");
  EXPECT_TRUE(parser.failed());
}

TEST(Request, AnAbsoluteTargetNamesTheHost) {
  const Head head = accepted("\r\nGET HTTP://pay.example:8443?q HTTP/1.1\r\nHost: other\r\n\r\n").value();
  EXPECT_EQ(head.target, "/?q");
  EXPECT_EQ(*head.find("Host"), "pay.example:8443");
}

}  // namespace
}  // namespace seawall::proxy
