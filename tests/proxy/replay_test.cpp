// What a real proxy makes of a stored answer, and what answers may take of its memory.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/files.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;
using proxy::Field;

std::string request(std::string_view accepted, std::string_view version = "1.1") {
  return fmt::format(
      "POST / HTTP/{}\r\nHost: pay.example\r\nAccept-Encoding: {}\r\nContent-Length: 0\r\n\r\n", version,
      accepted);
}

std::string field(const Answer& answer, std::string_view name) {
  const std::string* value = answer.head.find(name);
  return value != nullptr ? *value : "(none)";
}

class OneWorker : public testing::Test {
 protected:
  size_t resident_mib() {
    const std::string status = read_file("/proc/self/status");
    return std::stoul(status.substr(status.find("VmRSS:") + 6)) >> 10;
  }

  /// The sanitizers keep memory of their own.
  void expect_within_limit([[maybe_unused]] size_t before) {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
    EXPECT_LT(resident_mib(), before + 330);
#endif
  }

  Application application;
  Rig rig{plain_setup({application.endpoint()})};
};

class Replays : public OneWorker {
 protected:
  void store(std::vector<Field> fields, std::string body, std::vector<Field> trailers = {}) {
    const Answer answer{{.status = 200, .fields = std::move(fields)}, std::move(body), std::move(trailers)};
    rig.judge_with([bytes = proxy::encode_stored(&answer, std::nullopt).value()](const auto&) {
      return proxy::Verdict{.kind = proxy::Verdict::Kind::replay, .stored_answer = bytes};
    });
  }

  Answer read_with(std::string_view accepted, std::string_view coding, std::string body) {
    store({{"Content-Encoding", std::string(coding)}, {"ETag", "\"1\""}}, std::move(body));
    return rig.connect().ask(request(accepted)).value();
  }
};

TEST_F(Replays, AreSearchedForThePresentAddresses) {
  for (const std::string coding : {"identity", "gzip", "br", "zstd"}) {
    store({{"Content-Encoding", coding}, {"Location", "http://10.20.1.23/1"}}, coded(coding, "at 10.20.1.23"),
          {{"Served-By", "10.20.1.23"}});
    const Answer answer = rig.connect().ask(request("*")).value();
    EXPECT_EQ(answer.body, "at 0000.0.0.0");
    EXPECT_EQ(field(answer, "Location"), "http://pay.example/1");
    EXPECT_EQ(field(answer, "Seawall-Replaced"), "true");
    EXPECT_EQ(answer.trailers.at(0).value, "0.0.0.0");
  }
  EXPECT_EQ(field(read_with("*", "lz4", "opaque"), "Seawall-Status"), "key_answer_withheld");
}

TEST_F(Replays, WithTrailersAreFramedOnce) {
  store({}, "paid", {{"Server-Timing", "db"}});
  const Answer answer = rig.connect().ask(request("")).value();
  EXPECT_EQ(answer.head.count("Transfer-Encoding"), 1);
  EXPECT_EQ(answer.trailers.size(), 1);
  const Answer old = rig.connect().ask(request("", "1.0")).value();
  EXPECT_EQ(old.head.count("Transfer-Encoding"), 0);
  EXPECT_EQ(old.body, "paid");
}

// The gateway adds fields of its own to the most that an application may send.
TEST_F(Replays, OfTheLongestHeadAreRead) {
  const Answer answer{{.status = 200, .fields = std::vector<Field>(202, {"Set-Cookie", "a=b"})}};
  EXPECT_TRUE(proxy::decode_stored(proxy::encode_stored(&answer, std::nullopt).value()).answer);
}

TEST_F(Replays, AreDecodedOnlyForAClientThatCannotReadThem) {
  const std::string text(300'000, 'a');
  for (const std::string_view coding : kCodings) {
    const std::string bytes = coded(coding, text);
    for (const char* accepted : {"*", "GZIP, deflate;q=0.5, br ; q=1, zstd"})
      EXPECT_EQ(read_with(accepted, coding, bytes).body, bytes);
    for (const char* accepted : {"identity", "", "*;q=0", "*, gzip;q=0, deflate;q=0.0, br;q=0, zstd;q=0"}) {
      const Answer answer = read_with(accepted, coding, bytes);
      EXPECT_TRUE(answer.body == text) << coding << " for " << accepted;
      EXPECT_EQ(field(answer, "Content-Encoding"), "(none)");
      EXPECT_EQ(field(answer, "ETag"), "W/\"1\"");
      EXPECT_EQ(field(answer, "Seawall-Replaced"), "(none)");
    }
  }
}

TEST_F(Replays, OfOddButRealStreamsAreRead) {
  const std::string wrapped = coded("deflate", "bare");
  EXPECT_EQ(read_with("", "deflate", wrapped.substr(2, wrapped.size() - 6)).body, "bare");
  for (const char* coding : {"gzip", "zstd"})
    EXPECT_EQ(read_with("", coding, coded(coding, "one ") + coded(coding, "two")).body, "one two");
  EXPECT_EQ(read_with("", "gzip, br", coded("br", coded("gzip", "twice"))).body, "twice");
}

TEST_F(Replays, OfACutStreamStayAsTheyAreIfAllOfItCanBeRead) {
  for (const std::string_view coding : kCodings) {
    std::string cut = coded(coding, "some text");
    cut.pop_back();
    const Answer answer = read_with("", coding, cut);
    if (coding == "zstd") {  // nothing of a cut block is decoded
      EXPECT_EQ(field(answer, "Seawall-Status"), "key_answer_withheld");
    } else {
      EXPECT_EQ(answer.body, cut) << coding;
    }
  }
}

TEST_F(Replays, OfAnyLengthAreDecoded) {
  const std::string text(33 << 20, 'z');
  const Answer answer = read_with("", "zstd", coded("zstd", text + " 10.20.1.23"));
  EXPECT_TRUE(answer.body == text + " 0000.0.0.0");
  EXPECT_EQ(answer.trailers.at(0).name, "Seawall-Replaced");
}

TEST_F(Replays, ThatNobodyReadsStayWithinTheWorkersMemory) {
  store({{"Content-Encoding", "gzip"}}, coded("gzip", std::string(12 << 20, 'z')));
  const size_t before = resident_mib();
  std::vector<Peer> clients;
  for (int i = 0; i < 200; ++i) clients.emplace_back(rig.connect()).send(request(""));
  const auto is_refused = [](Peer& client) {
    client.receive();
    return client.input.view().find("gateway_busy") != std::string_view::npos;
  };
  EXPECT_GT(std::ranges::count_if(clients, is_refused), 0);
  expect_within_limit(before);
  clients.clear();
  EXPECT_TRUE(eventually([&] { return rig.connect().ask(request("")).value().head.status == 200; }));
}

using Windows = OneWorker;

TEST_F(Windows, OfIdleStreamsAreCountedAndLeaveRoomForRequests) {
  const std::string events = make_coder("br")(std::string(3'700'000, '\n'), Flush::yes);
  application.handle([&](Peer& peer, const Answer& asked) {
    if (!asked.body.empty()) return peer.send(answer_text(200, field(asked, "Accept-Encoding")));
    return peer.send(
        fmt::format("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nContent-Encoding: "
                    "br\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n",
                    events.size(), events));
  });
  const size_t before = resident_mib();
  std::vector<Peer> clients;
  for (int i = 0; i < 100; ++i) {
    Peer& client = clients.emplace_back(rig.connect());
    client.send(request("br"));
    client.receive();
  }
  expect_within_limit(before);
  const std::string upload =
      "PUT / HTTP/1.1\r\nHost: a\r\nAccept-Encoding: br, gzip\r\nContent-Length: 100000\r\n\r\n";
  EXPECT_EQ(rig.connect().ask(upload + std::string(100'000, 'a')).value().body, "gzip, identity");
}

}  // namespace
}  // namespace seawall::test
