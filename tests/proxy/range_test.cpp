// Ranges through a real worker: the pieces of a body are those of the whole, as a client gets that.
#include <fmt/format.h>

#include <regex>

#include "base/random.hpp"
#include "tests/proxy/worker_fixture.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::test {
namespace {

using proxy::Answer;

std::string noise(size_t bytes) {
  Random random(bytes);
  std::string text;
  while (text.size() < bytes) text += fmt::format("{:x}\n", random());
  return text;
}

class Ranges : public WorkerFixture {
 protected:
  /// Like a server of files, which sends at most `most` bytes of a range.
  void serve(std::string body, const std::string& fields = "", size_t most = SIZE_MAX,
             std::string_view then_coding = "identity") {
    application.handle([=, body = std::move(body)](Peer& peer, const Answer& asked) {
      const std::string head = "Content-Type: text/plain\r\nAccept-Ranges: bytes\r\n" + fields;
      const std::string* range = asked.head.find("Range");
      std::smatch bounds;
      if (range == nullptr || !std::regex_search(*range, bounds, std::regex(R"((\d*)-(\d*))")))
        return peer.send(answer_text(200, body, head));
      const bool is_suffix = bounds[1].length() == 0;
      const size_t second = bounds[2].length() > 0 ? std::stoull(bounds[2]) : body.size();
      const size_t first = is_suffix ? body.size() - std::min(second, body.size()) : std::stoull(bounds[1]);
      if (first >= body.size()) return peer.send(answer_text(416, ""));
      const std::string piece = body.substr(first, std::min(most, is_suffix ? second : second + 1 - first));
      return peer.send(answer_text(206, coded(then_coding, piece),
                                   fmt::format("{}Content-Range: bytes {}-{}/{}\r\n", head, first,
                                               first + piece.size() - 1, body.size())));
    });
  }

  void always(std::string text) {
    application.handle([text = std::move(text)](Peer& peer, const Answer&) { return peer.send(text); });
  }

  Answer get(const std::string& range, std::string_view accepts = "identity",
             std::string_view method = "GET") {
    return connect()
        .ask(fmt::format("{} / HTTP/1.1\r\nHost: pay.example\r\nAccept-Encoding: {}\r\n{}\r\n", method,
                         accepts, range.empty() ? "" : "Range: " + range + "\r\n"))
        .value();
  }

  void expect_piece(const std::string& whole, size_t first, size_t last,
                    std::string_view accepts = "identity") {
    const Answer answer = get(fmt::format("bytes={}-{}", first, last), accepts);
    ASSERT_EQ(answer.head.status, 206) << first << " " << accepts;
    last = std::min(last, whole.size() - 1);
    EXPECT_EQ(*answer.head.find("Content-Range"), fmt::format("bytes {}-{}/{}", first, last, whole.size()));
    EXPECT_TRUE(answer.body == whole.substr(first, last + 1 - first)) << first << " " << accepts;
  }
};

INSTANTIATE_TEST_SUITE_P(, Ranges, testing::Values(false));

TEST_P(Ranges, NoPieceShowsAPartOfAnAddress) {
  for (const size_t bytes : {20'000, 400'000}) {
    const std::string around = noise(bytes);
    serve(fmt::format("{0}see http://10.20.1.23/ for more\n{0}", around));
    const std::string whole = get("").body;
    ASSERT_EQ(whole.find("10.20"), std::string::npos);
    for (size_t at = around.size(); at < around.size() + 30; at += 3) expect_piece(whole, at, at + 2);
    expect_piece(whole, around.size() + 15, whole.size() + 5);
    EXPECT_EQ(get(fmt::format("bytes=-{}", around.size() + 15)).body,
              whole.substr(whole.size() - around.size() - 15));
    EXPECT_EQ(get(fmt::format("bytes={}-", whole.size())).head.status, 416);
    EXPECT_TRUE(get("bytes=0-3,11-14").body == whole);
  }
}

TEST_P(Ranges, ASmallBodyThatIsMaskedComesWhole) {
  serve(R"({"next": "http://10.20.1.23/2"})");
  for (const char* range : {"", "bytes=0-3", "bytes=18-", "bytes=-9"}) {
    const Answer answer = get(range);
    EXPECT_EQ(answer.head.status, 200) << range;
    EXPECT_EQ(answer.body, R"({"next": "http://pay.example/2"})") << range;
  }
  serve("nothing to hide");
  expect_piece("nothing to hide", 3, 9);
}

TEST_P(Ranges, ASmallBodyThatStallsComesWhole) {
  const auto has_begun = std::make_shared<std::atomic<bool>>(false);
  application.handle([has_begun](Peer& peer, const Answer&) {
    const std::string text = answer_text(206, "one\ntwo\n10.20.1.23\n",
                                         "Content-Type: text/plain\r\nContent-Range: bytes 0-18/19\r\n");
    const size_t pause_at = text.find("two");
    return peer.send(text.substr(0, pause_at)) && eventually([&] { return has_begun->load(); }) &&
           peer.send(text.substr(pause_at));
  });
  Peer client = connect();
  client.send("GET / HTTP/1.1\r\nHost: pay.example\r\nRange: bytes=16-\r\n\r\n");
  client.receive();
  *has_begun = true;
  const Answer answer = client.read_answer().value();
  EXPECT_EQ(answer.head.status, 200);
  EXPECT_TRUE(answer.body.starts_with("one\ntwo\n0")) << answer.body;
}

TEST_P(Ranges, AMethodThatWritesGetsNoPiece) {
  serve("10.20.1.23");
  for (const char* method : {"POST", "PUT"}) EXPECT_EQ(get("bytes=0-4", "identity", method).head.status, 502);
}

TEST_P(Ranges, AMethodThatWritesKeepsItsField) {
  application.handle([](Peer& peer, const Answer& asked) {
    const std::string* range = asked.head.find("Range");
    return peer.send(answer_text(200, range == nullptr ? "none" : *range));
  });
  for (const char* method : {"POST", "PUT", "PATCH"}) {
    for (const char* range : {"bytes=2000-3999", "bytes 2000-3999/6000", "bytes=0-1,5-6"})
      EXPECT_EQ(get(range, "identity", method).body, range) << method;
  }
}

TEST_P(Ranges, ACleanCodedBodyComesInAnyPiece) {
  for (const std::string_view coding : kCodings) {
    const std::string bytes = coded(coding, noise(3'000'000));
    serve(bytes, fmt::format("Content-Encoding: {}\r\n", coding));
    for (const size_t first : {size_t{0}, size_t{1}, size_t{700'000}, bytes.size() - 3}) {
      for (const size_t size : {1, 100'000, 9'000'000}) expect_piece(bytes, first, first + size - 1, coding);
    }
  }
}

TEST_P(Ranges, ACodedBodyThatNamesAnAddressComesWholeOrNotAtAll) {
  serve(coded("gzip", "at 10.20.1.23"), "Content-Encoding: gzip\r\n");
  const Answer answer = get("bytes=10-", "gzip");
  EXPECT_EQ(answer.head.status, 200);
  EXPECT_EQ(answer.body, "at 0000.0.0.0");
  const std::string bytes = coded("gzip", "at 10.20.1.23\n" + noise(1'000'000));
  serve(bytes, "Content-Encoding: gzip\r\n");
  EXPECT_TRUE(get("bytes=10-99", "gzip").body == "at 0000.0.0.0\n" + noise(1'000'000));
  serve(bytes, "Content-Encoding: gzip\r\n", 300'000);
  EXPECT_EQ(get("bytes=10-99", "gzip").head.status, 502);
}

TEST_P(Ranges, APieceThatWasCompressedAfterItWasCutComesDecoded) {
  for (const size_t bytes : {100, 1'000'000}) {
    const std::string body = noise(bytes);
    serve(body, "Content-Encoding: gzip\r\n", SIZE_MAX, "gzip");
    for (const char* accepts : {"gzip", "identity"}) {
      for (const size_t first : {size_t{0}, bytes / 2}) expect_piece(body, first, first + 9, accepts);
    }
    EXPECT_EQ(get("bytes=5-9", "gzip").head.find("Content-Encoding"), nullptr);
  }
}

TEST_P(Ranges, AServerIsAskedForNothingPastTheEnd) {
  const std::string body = noise(900);
  application.handle([&](Peer& peer, const Answer& asked) {
    if (*asked.head.find("Range") != "bytes=0-") return peer.send(answer_text(416, ""));
    return peer.send(answer_text(
        206, body, fmt::format("Content-Range: bytes 0-{}/{}\r\n", body.size() - 1, body.size())));
  });
  expect_piece(body, 5, 9);
  EXPECT_EQ(get("bytes=-100").body, body.substr(body.size() - 100));
}

TEST_P(Ranges, AServerMayAnswer200ToARangeThatCoversItsBody) {
  const std::string body = noise(900);
  application.handle([&](Peer& peer, const Answer&) {
    return peer.send(answer_text(200, body, "Accept-Ranges: bytes\r\nETag: \"new\"\r\n"));
  });
  expect_piece(body, 5, 9);
  EXPECT_EQ(get("bytes=5-9\r\nIf-Range: \"new\"").body, body.substr(5, 5));
  for (const char* range : {"bytes=0-", "bytes=5-9\r\nIf-Range: \"old\""}) {
    const Answer answer = get(range);
    EXPECT_EQ(answer.head.status, 200);
    EXPECT_EQ(answer.body, body);
  }
}

TEST_P(Ranges, A200IsNotCutIfTheNextMayDiffer) {
  const std::string body = noise(900);
  const std::string date = "Thu, 07 Jan 2027 12:00:00 GMT";
  for (const char* tag : {"", "ETag: W/\"a\"\r\n", "ETag: \"a\"\r\n"}) {
    application.handle([&, tag](Peer& peer, const Answer&) {
      return peer.send(answer_text(
          200, body,
          fmt::format("Accept-Ranges: bytes\r\n{0}Date: {1}\r\nLast-Modified: {1}\r\n", tag, date)));
    });
    EXPECT_EQ(get("bytes=5-\r\nIf-Range: " + date).head.status, 200);
    EXPECT_EQ(get("bytes=5-").head.status, std::string_view(tag).starts_with("ETag: \"") ? 206 : 200);
  }
}

TEST_P(Ranges, A200IsCutIfItsFileHasLongBeenTheSame) {
  const std::string body = noise(900);
  const std::string date = "Thu, 07 Jan 2027 12:00:00 GMT";
  always(answer_text(
      200, body,
      "Accept-Ranges: bytes\r\nDate: Thu, 07 Jan 2027 12:01:00 GMT\r\nLast-Modified: " + date + "\r\n"));
  expect_piece(body, 5, 9);
  EXPECT_EQ(get("bytes=5-\r\nIf-Range: " + date).head.status, 206);
  EXPECT_EQ(get("bytes=5-\r\nIf-Range: Thu, 07 Jan 2027 11:00:00 GMT").head.status, 200);
}

TEST_P(Ranges, ALooselyWrittenRangeIsCutLikeAnyOther) {
  const std::string body = noise(2'000'000);
  for (const std::string_view form :
       {"Content-Range: {0}-{1}/{2}\r\n", "Content-Range: bytes={0}-{1}/{2}\r\n",
        "Content-Range: bytes {0}-{2}/{2}\r\n", ""}) {
    application.handle([&, form](Peer& peer, const Answer& asked) {
      const size_t first = std::stoull(asked.head.find("Range")->substr(6));
      return peer.send(answer_text(206, body.substr(first),
                                   fmt::format(fmt::runtime(form), first, body.size() - 1, body.size())));
    });
    for (const char* accepts : {"identity", "gzip"}) {
      EXPECT_TRUE(get("bytes=100000-100099", accepts).body == body.substr(100'000, 100)) << form;
      const Answer rest = get("bytes=100000-", accepts);
      EXPECT_TRUE(rest.body == body.substr(100'000)) << form;
      EXPECT_TRUE(
          rest.head.find("Content-Range")->starts_with(fmt::format("bytes 100000-{}/", body.size() - 1)))
          << form;
    }
  }
}

TEST_P(Ranges, A206ThatIsNoRangeOfBytesIsAWholeBody) {
  for (const std::string range : {"", "Content-Range: items 25-49/319\r\n", "Content-Range: 25-49/319\r\n"}) {
    const std::string fields = range + "Content-Type: text/plain\r\nContent-Encoding: gzip\r\n";
    always(answer_text(206, coded("gzip", "clean"), fields));
    EXPECT_EQ(get("items=25-49", "gzip").body, coded("gzip", "clean")) << range;
    always(answer_text(206, coded("gzip", "db 10.20.1.23"), fields));
    EXPECT_EQ(get("items=25-49", "gzip").body, "db 0000.0.0.0") << range;
  }
}

TEST_P(Ranges, APageIsNotCutThoughBytesWereAskedFor) {
  const std::string page = noise(900);
  const std::string range = "Content-Range: 0-24/319\r\n";
  always(answer_text(206, page, range));
  EXPECT_EQ(get("bytes=0-").body, page);
  always(answer_text(206, coded("gzip", page),
                     range + "Content-Type: application/json\r\nContent-Encoding: gzip\r\n"));
  EXPECT_EQ(get("bytes=0-", "gzip").body, coded("gzip", page));
}

TEST_P(Ranges, KeepsItsLastByteThoughTheTotalIsOneTooLow) {
  const std::string body = noise(12'000'000).substr(0, 12'000'000);
  always(answer_text(206, body, "Content-Range: bytes 0-11999999/11999999\r\n"));
  EXPECT_TRUE(get("bytes=100-").body == body.substr(100));
}

TEST_P(Ranges, AFileKeepsItsPlacesThoughItsServerOffersNoRanges) {
  const std::string rest = noise(20'000);
  always(answer_text(200, "10.20.1.23\n" + rest,
                     "Content-Type: text/csv\r\nLast-Modified: Thu, 07 Jan 2027 12:00:00 GMT\r\n"));
  EXPECT_TRUE(get("").body == "0000.0.0.0\n" + rest);
}

TEST_P(Ranges, ALongRangeStreams) {
  const std::string start = noise(12'000'000);
  serve(start + "10.20.1.23\n" + start);
  const std::string masked = start + "0000.0.0.0\n" + start;
  for (const size_t first : {5, 100'000}) expect_piece(masked, first, start.size() + 5);
}

TEST_P(Ranges, AServerMaySendLessThanItIsAskedFor) {
  const std::string body = noise(2'000'000);
  serve(body, "", 500'000);
  const Answer answer = get("bytes=1000-");
  EXPECT_EQ(*answer.head.find("Content-Range"), fmt::format("bytes 1000-483615/{}", body.size()));
  EXPECT_TRUE(answer.body == body.substr(1000, 482'616));
}

TEST_P(Ranges, AServerMaySendLessThanItIsAskedForFarIntoABody) {
  constexpr size_t kFar = size_t{33} << 20;
  const std::string body = noise(2'000'000);
  serve(std::string(kFar, ' ') + body, "", 500'000);
  std::string joined;
  int withheld = 0;
  for (int i = 0; i < 9 && joined.size() < body.size() && withheld == 0; ++i) {
    const Answer answer = get(fmt::format("bytes={}-", kFar + joined.size()));
    if (answer.head.status == 502) ++withheld;
    if (answer.head.status == 206) joined += answer.body;
  }
  EXPECT_TRUE(withheld > 0 ? body.starts_with(joined) : joined == body);
  OpenBug bug("the search needs the body's start, and no request is sent twice");
  bug.expect_at_most("pieces withheld", withheld, 0, 1);
}

TEST_P(Ranges, APieceThatLacksItsBodysStartIsWithheld) {
  always(answer_text(206, "0.20.1.23", "Content-Range: bytes 1-9/10\r\n"));
  for (const char* range : {"", "bytes=1-", "octets=1-"}) EXPECT_EQ(get(range).head.status, 502) << range;
}

TEST_P(Ranges, TheTagsOfProtobufAreNoDigitsFarIntoABody) {
  const std::string before = "\x12\x80\x80\xc0\x10" + std::string(size_t{33} << 20, '~');
  const std::string body = before + "\n\n10.20.1.230\x01";
  always(answer_text(206, body,
                     fmt::format("Content-Type: application/x-protobuf\r\nContent-Range: bytes 0-{}/{}\r\n",
                                 body.size() - 1, body.size())));
  EXPECT_EQ(get(fmt::format("bytes={}-", before.size())).body, "\n\n0000.0.0.00\x01");
}

TEST_P(Ranges, NoPieceFarIntoABodyShowsAPartOfAnAddress) {
  const std::string before = std::string(size_t{33} << 20, ' ');
  serve(before + "10.20.1.23 failed");
  for (size_t at = 0; at < 12; at += 3)
    expect_piece(before + "0000.0.0.0 failed", before.size() + at, before.size() + at + 2);
}

TEST_P(Ranges, AListsPageWithoutAUnitIsWholeThoughItIsCodedAndNoJson) {
  const std::string page = coded("gzip", noise(900));
  always(answer_text(206, page,
                     "Content-Range: 0-24/319\r\nContent-Type: text/csv\r\nContent-Encoding: gzip\r\n"));
  for (const char* range : {"bytes=0-", "bytes=0-9"}) EXPECT_EQ(get(range, "gzip").body, page);
  EXPECT_EQ(get("bytes=5-9", "gzip").head.status, 502);
}

TEST_P(Ranges, AllOfABodyInAnUnknownUnitDoesNotPassForTheClientsRange) {
  const std::string all = coded("gzip", noise(900));
  always(answer_text(206, all, "Content-Range: 0-24/25\r\nContent-Encoding: gzip\r\n"));
  const Answer answer = get("bytes=5-", "gzip");
  EXPECT_EQ(answer.head.status, 200);
  EXPECT_EQ(answer.body, all);
}

}  // namespace
}  // namespace seawall::test
