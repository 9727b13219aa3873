// Seeded traffic goes straight to an application, and through a worker. What each end receives may differ
// only as docs/integrating/http-changes.md says.
//
//   Peer ─────────────────▶ Application
//   Peer ──▶ worker ──────▶ the same, which sends the same bytes
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Field;
using Fields = std::vector<Field>;
using Texts = std::vector<std::string>;

constexpr std::string_view kOwnUrl = "http://10.20.1.23:8080";
constexpr std::string_view kOwnAddress = "10.20.1.23";

/// One exchange, as bytes.
struct Case {
  std::string method;
  std::string request;
  Texts answer;  // each is one write
  std::string coding;
  bool has_interim = false;
  bool closes = false;
};

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : random_(seed) {}

  Case make() {
    Case made{.method = pick(
                  {"GET", "GET", "POST", "POST", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS", "PROPFIND"})};
    made.request = make_request(made.method);
    leaks_ = random_.chance(0.3);
    make_answer(made);
    return made;
  }

 private:
  std::string pick(const Texts& texts) { return texts[random_.below(texts.size())]; }

  std::string some_fields(const Texts& lines) {
    std::string fields;
    for (const std::string& line : lines) {
      if (random_.chance(0.3)) fields += line + "\r\n";
    }
    return fields;
  }

  std::string value() {
    if (leaks_ && random_.chance(0.2))
      return pick({std::string(kOwnAddress), fmt::format("{}/v1?page=2", kOwnUrl)});
    if (random_.chance(0.3)) return fmt::format("ch_{:x}", random_());
    return pick({"81.2.69.160", "10.20.1.24", "110.20.1.23", "10.20.1.230", "Rp 1.000.000.000",
                 "Rp 10.020.001.023", "Chrome/120.0.0.0", "2.1.0.4", "169083159", "0a140117",
                 "https://203.0.113.5:8443/3ds", "2001:db8::17", "2027-01-06T10:20:01.023Z",
                 "1.3.6.1.4.1.10.20.1.23", "12.50", "Zoë 支付", "0a140117-1020-4123-8333-444455556666"});
  }

  /// A type and a body.
  std::pair<std::string, std::string> document() {
    static const std::vector<std::array<std::string, 4>> kinds = {
        {"application/json", "[", "{{\"field\": \"{}\"}},", "null]"},
        {"application/soap+xml; charset=utf-8", "<?xml version=\"1.0\"?><a>", "<b c='d'>{}</b>", "</a>"},
        {"text/html", "<!doctype html>", "<a href=\"{}\">link</a>\r\n", ""},
        {"text/csv", "a,b\n", "1,{}\n", ""},
        {"text/event-stream", ": hello\n\n", "data: {}\n\n", ""}};
    const size_t count = random_.chance(0.04) ? 20'000 : random_.below(20);
    if (random_.chance(0.1)) {
      std::string bytes(30 * count, '\0');
      for (char& byte : bytes) byte = static_cast<char>(random_());
      return {"application/pdf", bytes};
    }
    const auto& [type, start, item, end] = kinds[random_.below(kinds.size())];
    std::string body = start;
    for (size_t i = 0; i < count; ++i) body += fmt::format(fmt::runtime(item), value());
    return {type, body + end};
  }

  Texts cut(std::string_view bytes) {
    Texts parts;
    while (!bytes.empty()) {
      parts.emplace_back(bytes.substr(0, 1 + random_.below(1 + bytes.size() / 2)));
      bytes.remove_prefix(parts.back().size());
    }
    return parts;
  }

  std::string chunk(const std::string& bytes) {
    if (bytes.empty()) return "";
    return fmt::format(fmt::runtime(pick({"{:x}\r\n{}\r\n", "00{:X}\r\n{}\r\n", "{:x};a=\"b\"\r\n{}\r\n"})),
                       bytes.size(), bytes);
  }

  std::string make_request(const std::string& method) {
    const std::string target =
        pick({"/", "/v1/charges?limit=3&expand[]=a", "/a%2Fb/../c;d=%zz", "//x?", "/zoë"});
    std::string bytes =
        fmt::format("{} {} HTTP/1.1\r\n{}: pay.example\r\n", method, target, pick({"Host", "hOST"}));
    bytes += some_fields({"Authorization: Bearer a.b.c",
                          "Accept-Encoding: " + pick({"gzip, compress, deflate, br", "zstd", "*"}),
                          "Cookie: a=1", "cookie: b=2", "X-Empty:", "X_Under:\t padded ", "Range: bytes=0-",
                          "If-None-Match: \"1\"", "PSU-IP-Address: 81.2.69.160", "Via: 1.1 corporate",
                          "Connection: keep-alive, X-Hop\r\nX-Hop: 1", "TE: trailers",
                          "X-Forwarded-For: 1.1.1.1", "CF-Connecting-IP: 1.1.1.1", "Upgrade: h2c"});
    if (!method.starts_with('P')) return bytes + "\r\n";
    const auto [type, body] = document();
    bytes += fmt::format("Content-Type: {}\r\n", type) + some_fields({"Idempotency-Key: k"});
    if (random_.chance(0.6)) return bytes + fmt::format("content-length: {}\r\n\r\n{}", body.size(), body);
    bytes += "Transfer-Encoding: Chunked\r\n\r\n";
    for (const std::string& part : cut(body)) bytes += chunk(part);
    return bytes + "0\r\n" + some_fields({"Checksum: 1"}) + "\r\n";
  }

  void make_answer(Case& made) {
    const std::string status = pick({"200 OK", "200 ", "201 Créé", "204 No Content", "302 Found",
                                     "304 Not Modified", "402 Payment Required", "429 Slow", "500 Oops"});
    made.has_interim = random_.chance(0.1);
    made.coding = pick({"identity", "identity", "gzip", "deflate", "br", "zstd"});
    const auto [type, text] = document();
    std::string head = made.has_interim ? "HTTP/1.1 103 Early Hints\r\nLink: </a.css>\r\n\r\n" : "";
    head += fmt::format("HTTP/1.1 {}\r\ncontent-type: {}\r\n", status, type);
    if (made.coding != "identity") head += fmt::format("Content-Encoding: {}\r\n", made.coding);
    head += some_fields({"Date: Wed, 06 Jan 2027 10:20:01 GMT", "ETag: \"1\"",
                         "Content-Digest: sha-256=:AA==:", "Set-Cookie: a=1", "Set-Cookie: b=2",
                         "Location: " + value(), "X-Api-Version: " + value(), "Keep-Alive: timeout=5",
                         "Accept-Ranges: bytes", "Trailer: Result", "Vary: *"});
    const Coder coder = make_coder(made.coding);
    Texts parts;
    for (const std::string& part : cut(text)) parts.push_back(coder(part, Flush::yes));
    parts.push_back(coder("", Flush::finish));
    const size_t framing = random_.below(5);
    made.closes = framing == 0;
    if (framing == 1 || framing == 2) {
      head += "Transfer-Encoding: chunked\r\n";
      for (std::string& part : parts) part = chunk(part);
      parts.push_back("0\r\n" + some_fields({"Result: " + value()}) + "\r\n");
    } else {
      head += made.closes
                  ? "Connection: close\r\n"
                  : fmt::format("Content-Length: {}\r\n", fmt::to_string(fmt::join(parts, "")).size());
    }
    if (made.method == "HEAD" || status.starts_with("204") || status.starts_with("304")) parts.clear();
    made.answer = {head + "\r\n"};
    made.answer.insert(made.answer.end(), parts.begin(), parts.end());
  }

  Random random_;
  bool leaks_ = false;
};

Fields without(Fields fields, std::initializer_list<std::string_view> names) {
  std::erase_if(fields, [&](const Field& field) {
    return std::ranges::any_of(names, [&](std::string_view name) { return field.is(name); });
  });
  return fields;
}

Fields end_to_end(const Answer& message) {
  return without(message.head.fields, {"Connection", "Keep-Alive", "TE", "Upgrade", "X-Hop", "Expect",
                                       "Transfer-Encoding", "Content-Length"});
}

/// With the names' case and the fields' order.
std::string written(const Fields& fields) {
  std::string text;
  for (const Field& field : fields) text += fmt::format("{}: {}\n", field.name, field.value);
  return text;
}

/// The generator sets the origin's address apart from other digits and dots.
std::string hidden(std::string_view text) {
  const auto joins = [&](size_t at) {
    return at < text.size() && (absl::ascii_isdigit(text[at]) || text[at] == '.');
  };
  std::string out;
  for (size_t at = 0; at < text.size();) {
    const bool is_url = text.substr(at).starts_with(kOwnUrl);
    const bool is_address =
        text.substr(at).starts_with(kOwnAddress) && !joins(at - 1) && !joins(at + kOwnAddress.size());
    out += is_url ? "http://pay.example" : is_address ? "0.0.0.0" : text.substr(at, 1);
    at += is_url ? kOwnUrl.size() : is_address ? kOwnAddress.size() : 1;
  }
  return out;
}

void compare_requests(const Answer& direct, const Answer& relayed, const std::string& id) {
  EXPECT_EQ(relayed.head.method + relayed.head.target, direct.head.method + direct.head.target);
  Fields expected = without(end_to_end(direct), {"X-Forwarded-For", "CF-Connecting-IP"});
  for (Field& field : expected) {
    if (field.is("Accept-Encoding") && field.value != "zstd") field.value = "gzip, deflate, identity";
  }
  EXPECT_EQ(
      written(end_to_end(relayed)),
      written(expected) +
          "Via: 1.1 seawall\nX-Forwarded-For: 198.51.100.7\nX-Forwarded-Proto: http\nSeawall-Request-Id: " +
          id + "\n");
  EXPECT_TRUE(relayed.body == direct.body);
  EXPECT_EQ(written(relayed.trailers), written(direct.trailers));
}

/// Returns whether the answer named the origin.
bool compare_answers(const Answer& direct, Answer relayed, const std::string& coding) {
  EXPECT_EQ(relayed.head.status, direct.head.status);
  EXPECT_EQ(relayed.head.reason, direct.head.reason);
  EXPECT_NE(relayed.head.find("Date"), nullptr);
  if (direct.head.find("Date") == nullptr) relayed.head.remove("Date");
  const std::string text = decoded(coding, direct.body).text;
  const std::string around = written(direct.head.fields) + written(direct.trailers);
  const bool body_leaks = hidden(text) != text;
  const bool leaks = body_leaks || hidden(around) != around;
  EXPECT_EQ((written(relayed.head.fields) + written(relayed.trailers)).find("Seawall-Replaced: true") !=
                std::string::npos,
            leaks);
  EXPECT_EQ(written(without(relayed.trailers, {"Seawall-Replaced"})), hidden(written(direct.trailers)));

  Fields expected = end_to_end(direct);
  Fields got = without(end_to_end(relayed), {"Seawall-Replaced"});
  if (body_leaks) {
    const Decoded read =
        decoded(relayed.head.find("Content-Encoding") != nullptr ? coding : "identity", relayed.body);
    EXPECT_TRUE(read.is_whole && read.text == hidden(text));
    for (Fields* fields : {&expected, &got})
      *fields = without(*fields, {"Content-Encoding", "ETag", "Content-Digest", "Accept-Ranges"});
  } else {
    EXPECT_TRUE(relayed.body == direct.body);
    if (const std::string* length = direct.head.find("Content-Length"))
      EXPECT_TRUE(relayed.head.has_item("Content-Length", *length));
  }
  EXPECT_EQ(written(got), hidden(written(expected)));
  return leaks;
}

TEST(Differential, OnlyTheListedChangesAreMade) {
  constexpr int kCases = 600;
  Application application;
  Rig rig(plain_setup({application.endpoint()}));
  Peer through_worker = rig.connect();
  int leaky = 0;
  for (int seed = 0; seed < kCases && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const Case one = Generator(seed).make();
    application.handle([one](Peer& peer, const Answer&) {
      for (const std::string& part : one.answer) peer.send(part);
      return !one.closes;
    });
    const auto ask = [&](Peer& client) {
      client.send(one.request);
      if (one.has_interim) EXPECT_EQ(written(client.read_answer().value().head.fields), "Link: </a.css>\n");
      return client.read_answer(one.method).value();
    };
    Peer straight(application.connect());
    const Answer direct = ask(straight);
    Answer relayed = ask(through_worker);
    ASSERT_EQ(relayed.head.count("Seawall-Request-Id"), 1);
    const std::string id = *relayed.head.find("Seawall-Request-Id");
    relayed.head.remove("Seawall-Request-Id");
    leaky += compare_answers(direct, std::move(relayed), one.coding);
    const std::vector<Answer> receipts = application.take_receipts();
    ASSERT_EQ(receipts.size(), 2);
    compare_requests(receipts[0], receipts[1], id);
  }
  EXPECT_GT(leaky, kCases / 10);
  EXPECT_LT(leaky, kCases / 2);
}

}  // namespace
}  // namespace seawall::test
