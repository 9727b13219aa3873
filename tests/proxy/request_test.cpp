#include "proxy/http/request.hpp"

#include <gtest/gtest.h>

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

Head with_fields(const std::string& fields) {
  return accepted("GET / HTTP/1.1\r\nHost: a\r\n" + fields + "\r\n").value();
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

TEST(Request, AnAbsoluteTargetNamesTheHost) {
  const Head head = accepted("\r\nGET HTTP://pay.example:8443?q HTTP/1.1\r\nHost: other\r\n\r\n").value();
  EXPECT_EQ(head.target, "/?q");
  EXPECT_EQ(*head.find("Host"), "pay.example:8443");
}

TEST(RetryKey, MustBeSingleAndOfASensibleLength) {
  EXPECT_TRUE(has_valid_key_or_none(with_fields("")));
  EXPECT_TRUE(has_valid_key_or_none(with_fields("idempotency-key: " + std::string(255, 'k') + "\r\n")));
  EXPECT_FALSE(has_valid_key_or_none(with_fields("Idempotency-Key: " + std::string(256, 'k') + "\r\n")));
  EXPECT_FALSE(has_valid_key_or_none(with_fields("Idempotency-Key: \"\"\r\n")));
  EXPECT_FALSE(has_valid_key_or_none(with_fields("Idempotency-Key: a\r\nIdempotency-Key: b\r\n")));
}

TEST(RetryKey, CannotBeShedAsAHopByHopField) {
  EXPECT_FALSE(
      accepted("GET / HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\nConnection: idempotency-key\r\n\r\n"));
}

TEST(RetryKey, ANewTokenChangesTheCredentialButNotTheAccount) {
  const auto key = [](const std::string& fields) {
    return retry_key(with_fields("Idempotency-Key: k\r\nMerchant: m1\r\n" + fields), kSender, "merchant")
        .value();
  };
  const RetryKey first = key("Authorization: Bearer old\r\nX-API-Key: a\r\nRequest-Id: 1\r\n");
  const RetryKey refreshed = key("Authorization: Bearer new\r\nX-API-Key: a\r\n");
  EXPECT_EQ(first.account, "m1");
  EXPECT_EQ(refreshed.account, first.account);
  EXPECT_NE(refreshed.credential, first.credential);
  EXPECT_NE(key("Authorization: Bearer old\r\nX-API-Key: b\r\n").credential, first.credential);
  EXPECT_EQ(key("x-api-key: a\r\nauthorization: Bearer old\r\nRequest-Id: 2\r\n").credential,
            first.credential);
}

}  // namespace
}  // namespace seawall::proxy
