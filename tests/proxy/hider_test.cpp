#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "proxy/hiding/base64.hpp"
#include "proxy/hiding/body_masker.hpp"
#include "tests/proxy_support/coder.hpp"

namespace seawall::proxy {
namespace {

using test::Flush;

IpAddress address(std::string_view text) {
  return IpAddress::parse(text).value();
}

class Hiding : public testing::Test {
 protected:
  /// Also checks that the result is the same when the text comes byte by byte.
  std::string masked(const std::string& text) {
    const auto in_parts_of = [&](size_t size) {
      TextMasker masker(hider, viewer);
      masker.options.format = Format::unknown;
      std::string out;
      for (size_t at = 0; at < text.size(); at += size) {
        std::string part = text.substr(at, size);
        masker.mask(part, at + size >= text.size());
        out += part;
      }
      return out;
    };
    EXPECT_EQ(in_parts_of(1), in_parts_of(text.size()));
    return in_parts_of(text.size());
  }

  /// A body whose head has left before its first byte. Nothing if it is cut.
  std::optional<std::string> streamed(std::string_view coding, const std::vector<std::string>& parts) {
    const Head head{
        .status = 200,
        .fields = {{"Content-Encoding", std::string(coding)}, {"Content-Type", "text/event-stream"}}};
    BodyMasker masker(hider, viewer, head);
    masker.commit(false);
    BodyMasker::Step step = BodyMasker::Step::needs_input;
    for (const std::string& part : parts) {
      masker.add(part, &part == &parts.back());
      while ((step = masker.step()) == BodyMasker::Step::went_on) continue;
      if (step == BodyMasker::Step::failed) break;
    }
    EXPECT_EQ(test::decoded(coding, masker.output()).text.find("10.20.1."), std::string::npos);
    return step == BodyMasker::Step::done ? std::optional(masker.output()) : std::nullopt;
  }

  Hider hider{
      {.known = {address("10.20.1.23"), address("fd00::17"), address("198.51.100.9"), address("127.0.0.1")},
       .outside = {address("198.51.100.1"), address("10.0.0.1")},
       .applications = {*Endpoint::parse("127.0.0.1:8080")}}};
  Head request{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
  Viewer viewer{true, request, ""};
};

TEST_F(Hiding, TheLoopbackOfIpv6IsNoSecret) {
  const Hider beside_loopback({.known = {address("::1")}});
  std::string text = "kQ9_0--1-Zq3 lot-0--1 x[0::1]";
  TextMasker(beside_loopback, viewer).mask(text, true);
  EXPECT_EQ(text, "kQ9_0--1-Zq3 lot-0--1 x[0::1]");
}

TEST_F(Hiding, MasksEveryFormInWhichServersNameThemselves) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"10.20.1.23:8080", "0.0.0.0:8080"},
      {"app10.20.1.23.", "app0.0.0.0."},
      {"10.20.1.23.8080", "0.0.0.0.8080"},
      {"010.020.001.023", "0.0.0.0"},
      {"23.1.20.10.in-addr.arpa", "0.0.0.0.in-addr.arpa"},
      {"at%2010%2E20%2e1%2E23", "at%200.0.0.0"},
      {R"(\n10\.20\.1\.23)", R"(\n0.0.0.0)"},
      {R"("\u002010\\.20\\.1\\.23")", R"("\u00200.0.0.0")"},
      {"10&#46;20&#46;1&#46;23", "0.0.0.0"},
      {R"(\u 10.20.1.23 \10.20.1.23 %10.20.1.23)", R"(\u 0.0.0.0 \0.0.0.0 %0.0.0.0)"},
      {"7,10.20.1.23,10.0.0.1", "7,0.0.0.0,0.0.0.0"},
      {"ip-10-20-1-23", "ip-0-0-0-0"},
      {"web-2-10-20-1-23.internal", "web-2-0-0-0-0.internal"},
      {"pool=385946634.36895.0000", "pool=0.36895.0000"},
      {"tcp://169083159:1", "tcp://0.0.0.0:1"},
      {"::ffff:10.20.1.23", "::ffff:0.0.0.0"},
      {"[fd00::17]:80 node:fd00::17: down", "[::]:80 node:::: down"},
      {"FD00:0:0:0:0:0:0:17", "::"},
      {"[::ffff:a14:117]:80 0:0:0:0:0:FFFF:0A14:0117 ::ffff:a14:1170",
       "[::ffff:0:0]:80 0:0:0:0:0:FFFF:0:0 ::ffff:a14:1170"},
      {"vip-10-20-1-23 web-2024-10-20-1-23.internal", "vip-0-0-0-0 web-2024-0-0-0-0.internal"},
      {"JSESSIONID=9F86D081884C7D659A2FEAA0C55AFE66.10.20.1.23;",
       "JSESSIONID=9F86D081884C7D659A2FEAA0C55AFE66.0.0.0.0;"},
      {"sid=Zk3_pQ9xT2mW8aLr5Yb-7.10.20.1.23", "sid=Zk3_pQ9xT2mW8aLr5Yb-7.0.0.0.0"},
      {"api-v2.10.20.1.23.nip.io web-1.10.20.1.23:80", "api-v2.0.0.0.0.nip.io web-1.0.0.0.0:80"},
      {"<1799295328.10.20.1.23> 10.20.1.23.5f3a", "<1799295328.0.0.0.0> 0.0.0.0.5f3a"},
      {"10.20.1.23.443 > 10.0.0.1.80:", "0.0.0.0.443 > 0.0.0.0.80:"},
      {R"(IP-10-20-1-23 \nip-10-20-1-23 hostIp-10-20-1-23)", R"(IP-0-0-0-0 \nip-0-0-0-0 hostIp-0-0-0-0)"},
      {R"(ip\u002D10\u002D20\u002D1\u002D23 ip%2d10%2d20%2d1%2d23)", R"(ip\u002D0-0-0-0 ip%2d0-0-0-0)"},
      {R"(10\\u002e20\\u002e1\\u002e23 10&amp;#46;20&amp;#46;1&amp;#46;23)", "0.0.0.0 0.0.0.0"},
      {"http%3A%2F%2F%5Bfd00%3A%3A17%5D%3A8080", "http%3A%2F%2F%5B::%5D%3A8080"},
      {R"(fd00\u003a\u003a17 fd00\:\:17 fd00&#58;&#58;17)", ":: :: ::"},
      {"db:fd00::17 12:30:45:fd00::17 fd00::17:8080: down", "db::: 12:30:45::: :::8080: down"},
      {std::string(700, '/') + "10.20.1.23" + std::string(700, '/'),
       std::string(700, '/') + "0.0.0.0" + std::string(700, '/')},
  };
  for (const auto& [text, expected] : cases) EXPECT_EQ(masked(text), expected);
}

TEST_F(Hiding, MasksTheRarerSpellingsOfIpv6) {
  const std::string zeros(28, '0');
  const auto reverse = [](const std::string& nibbles) {
    return fmt::format("{}.ip6.arpa", fmt::join(nibbles, "."));
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"fd00--17.default.pod web-fd00--17-1", "0--0.default.pod web-0--0-1"},
      {"http://fd00-0-0-0-0-0-0-17.ipv6-literal.net/", "https://pay.example/"},
      {reverse("71" + zeros.substr(0, 28) + "df"), reverse(zeros + "0000")},
      {"fd00::0.0.0.23. fd00::17.8080", "::. ::.8080"},
      {"nodefd00::17", "node::"},
      {"%5B%3A%3Affff%3Aa14%3A117%5D", "%5B%3A%3Affff%3A0:0%5D"},
      {"pool=vifd" + zeros + "17.20480", "pool=vi" + zeros + "0000.20480"},
      {"rd5o00000000000000000000ffff0a140117o80", "rd5o" + zeros + "0000o80"}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(masked(text), expected);
  for (const std::string text : {"fd00--170", "2001-fd00--17", "fd00-17", "fd00::0.0.0.24", "1:ffff:a14:117"})
    EXPECT_EQ(masked(text), text);
}

TEST_F(Hiding, ReadsBase64AtAnyPlaceInItsGroupsAndLines) {
  using Encode = std::function<std::string(const std::string&)>;
  const auto in_lines = [](const char* end) -> Encode {
    return [end](const std::string& text) {
      std::string lines;
      const std::string letters = absl::Base64Escape(text);
      for (size_t at = 0; at < letters.size(); at += 60) lines += letters.substr(at, 60) + end;
      return lines;
    };
  };
  const std::vector<Encode> encodings = {
      [](const std::string& text) { return absl::Base64Escape(text); },
      [](const std::string& text) {
        return "eyJhbGciOiJub25lIn0." + absl::WebSafeBase64Escape(text) + ".c2ln";
      },
      [](const std::string& text) { return "/files/id_" + absl::WebSafeBase64Escape(text) + "?a"; },
      [](const std::string& text) {
        return "%22" +
               absl::StrReplaceAll(absl::Base64Escape(text), {{"/", "%2F"}, {"+", "%2B"}, {"=", "%3D"}});
      },
      in_lines("\r\n"),
      in_lines("\\n"),
      in_lines("%0A")};
  const auto spoils = [&](const std::string& text, size_t cut) {
    TextMasker masker(hider, viewer);
    std::string first = text.substr(0, cut);
    std::string rest = text.substr(cut);
    masker.mask(first, false);
    if (masker.is_spoiled()) return true;
    masker.mask(rest, true);
    EXPECT_EQ(first + rest, text);
    if (!masker.is_spoiled()) return false;
    // Only the address's first character can have left. The added group makes every last word worth reading.
    for (const Base64Text& reading : read_base64(first + "____MTEx____", false))
      EXPECT_EQ(reading.decoded.find("10"), std::string::npos) << first;
    return true;
  };
  for (const Encode& encode : encodings) {
    for (size_t lead = 0; lead < 50; ++lead) {
      const auto text = [&](const char* address) {
        return encode(std::string(lead, '?') + address + std::string(lead % 4, '>'));
      };
      EXPECT_TRUE(spoils(text("fd00::17"), 0));
      const std::string named = text("10.20.1.23");
      const std::string longer = text("10.20.1.230");
      for (size_t cut = 0; cut < named.size(); ++cut) EXPECT_TRUE(spoils(named, cut)) << named << " " << cut;
      for (size_t cut = 0; cut < longer.size(); ++cut)
        EXPECT_FALSE(spoils(longer, cut)) << longer << " " << cut;
      for (const char* innocent : {"110.20.1.23", "10.20.1.230", "10.20.1.24", "127.0.0.1"})
        EXPECT_EQ(masked(text(innocent)), text(innocent));
    }
  }
}

TEST_F(Hiding, AGuessInBase64LearnsNothing) {
  request.target = "/?guess=" + absl::Base64Escape("198.51.100.9");
  EXPECT_EQ(masked(request.target), request.target);
}

TEST_F(Hiding, AStringOfCIsNotReadAsALengthAndAShorterAddress) {
  using namespace std::string_literals;
  for (const std::string& text :
       {"\0C"s + std::string(56, 'x') + " 10.20.1.237 has paid\0"s, "\0"s + "110.20.1.23 has paid\0"s}) {
    std::string whole = text;
    TextMasker masker(hider, viewer);
    masker.options.format = Format::unknown;
    masker.mask(whole, true);
    EXPECT_EQ(whole, text);
  }
}

TEST_F(Hiding, PointsUrlsAtTheService) {
  for (const std::string host : {"10.20.1.23:8080", "169083159", "0x0a140117", "012.024.01.027",
                                 "[fd00::17]:80", "ip-10-20-1-23.internal", "127.0.0.1:8080"})
    EXPECT_EQ(masked("http://" + host + "/next?a=1"), "https://pay.example/next?a=1");
  EXPECT_EQ(masked("[HTTPS://10.20.1.23], ws://10.20.1.23."), "[https://pay.example], wss://pay.example.");
  EXPECT_EQ(masked(R"("http:\/\/10.20.1.23:80\/a")"), R"("https:\/\/pay.example\/a")");
}

TEST_F(Hiding, LeavesWhatOnlyResemblesTheAddress) {
  for (const std::string text : {"169083159",
                                 "385946634",
                                 "0a140117",
                                 "0x0a140117",
                                 "[10, 20, 1, 23]",
                                 "order-10-20-1-23",
                                 "Rp 10.020.001.023",
                                 "110.20.1.23",
                                 "10.20.1.230",
                                 "1.3.10.20.1.23",
                                 "10.20.1.23.4",
                                 "23.1.20.10",
                                 "10.20.1.24",
                                 "2001:fd00::17",
                                 "fd00::170",
                                 "Tue, 05 Jan 2027 12:52:19 GMT",
                                 "http://127.0.0.1:53682/callback",
                                 "v1.10.20.1.23",
                                 "1.2.840.113549.10.20.1.23",
                                 "10.20.1.23.443.1",
                                 "2001:db8:fd00::17",
                                 "2001%3Afd00%3A%3A17",
                                 "trip-10-20-1-23",
                                 "7-10-20-1-23-4.pdf"})
    EXPECT_EQ(masked(text), text);
}

TEST_F(Hiding, AnAddressThatReadsAsATimeLeavesTimesAlone) {
  hider = Hider({.known = {address("10.11.12.13")}});
  for (const std::string text : {"payouts-2026-10-11-12-13.csv", "payouts-2026-10-11-12-13-59.csv",
                                 "payouts-10-11-12-13.csv", "2026.10.11.12.13.snapshot", "26-10-11-12-13"}) {
    EXPECT_EQ(masked(text), text);
    std::vector<Field> fields = {{"Content-Disposition", text}};
    TextMasker masker(hider, viewer);
    masker.options.is_field = true;
    masker.mask(fields);
    EXPECT_EQ(fields[0].value, text);
  }
  EXPECT_EQ(masked("ip-10-11-12-13 web-01-10-11-12-13.internal"), "ip-0-0-0-0 web-01-0-0-0-0.internal");
}

TEST_F(Hiding, AHostsNameInAFieldMayHaveANumberAtOneEnd) {
  std::vector<Field> fields = {{"Via", "web-10-20-1-23-1 pod-10-20-1-23-443 web-1-2-10-20-1-23"},
                               {"Reference", "7-10-20-1-23-4 2026-01-10-20-1-23"}};
  TextMasker masker(hider, viewer);
  masker.options.is_field = true;
  masker.mask(fields);
  EXPECT_EQ(fields[0].value, "web-0-0-0-0-1 pod-0-0-0-0-443 web-1-2-0-0-0-0");
  EXPECT_EQ(fields[1].value, "7-10-20-1-23-4 2026-01-10-20-1-23");
}

TEST_F(Hiding, AGatewaysOutsideAddressCannotBeFoundByGuessing) {
  const std::string stored_by_an_earlier_request = "198.51.100.0 198.51.100.1 198.51.100.2";
  EXPECT_EQ(masked(stored_by_an_earlier_request), stored_by_an_earlier_request);
}

TEST_F(Hiding, APublicAddressThatTheApplicationKnowsIsHiddenUnlessItIsAnEcho) {
  EXPECT_EQ(masked("198.51.100.9"), "0.0.0.0");
  for (const char* guess : {"198.51.100.9", "%3198.51.100%2e9", R"("\u003198.51.100.9")"}) {
    viewer.request_body = guess;
    EXPECT_EQ(masked("198.51.100.9"), "198.51.100.9");
  }
}

TEST_F(Hiding, SendingAPrivateAddressDoesNotUnmaskIt) {
  request.target = "/?guess=10.20.1.23";
  EXPECT_EQ(masked("10.20.1.23"), "0.0.0.0");
}

TEST_F(Hiding, ReadsUtf16) {
  const auto wide = [](std::string_view text) {
    std::string bytes;
    for (const char c : text) bytes += {c, '\0'};
    return bytes;
  };
  EXPECT_EQ(masked(wide("at 10.20.1.23, 10.20.1.24")), wide("at 0000.0.0.0, 10.20.1.24"));
}

TEST_F(Hiding, ReadsWideTextByItsUnits) {
  const auto wide = [](std::u16string_view text, size_t width, bool is_big_endian) {
    std::string bytes;
    for (const char16_t unit : text) {
      append_little_endian(bytes, unit, static_cast<int>(width));
      if (is_big_endian) std::reverse(bytes.end() - static_cast<std::ptrdiff_t>(width), bytes.end());
    }
    return bytes;
  };
  // The high byte of a kana is that of '0', and so is the low byte of U+4E30.
  for (const size_t width : {2, 4}) {
    for (const bool is_big_endian : {false, true}) {
      const auto text = [&](std::u16string_view units) { return wide(units, width, is_big_endian); };
      EXPECT_EQ(masked(text(u"\u306b10.20.1.23\u306b")), text(u"\u306b0000.0.0.0\u306b"));
      EXPECT_EQ(masked(text(u"\u4e3010.20.1.23\u4e30")), text(u"\u4e300000.0.0.0\u4e30"));
      EXPECT_EQ(masked("\x01" + text(u"10.20.1.23") + "\x01"), "\x01" + text(u"0000.0.0.0") + "\x01");
      for (const std::u16string_view innocent : {u"\u306b110.20.1.23\u306b", u"\u306b10.20.1.230\u306b"})
        EXPECT_EQ(masked(text(innocent)), text(innocent));
    }
  }
}

TEST_F(Hiding, ACodedStreamPassesAsItCameOrIsSplicedAtAnyBlock) {
  for (int seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const std::string_view coding = test::kCodings[seed % 4];
    const bool flushes = coding == "br" || random.chance(0.5);
    const bool leaks = random.chance(0.7);
    const test::Coder coder = test::make_coder(coding);
    std::vector<std::string> parts;
    std::string text;
    for (int i = 0; i < 6; ++i) {
      std::string event;
      for (size_t size = random.below(flushes ? 300 : 90'000); event.size() < size;)
        event += fmt::format("{:x}\n", random());
      if (leaks && i >= seed % 6) event += "at 10.20.1.23\n";
      text += event;
      const std::string bytes = coder(event, i == 5 ? Flush::finish : flushes ? Flush::yes : Flush::no);
      const size_t cut = coding == "br" ? 0 : random.below(bytes.size() + 1);
      parts.insert(parts.end(), {bytes.substr(0, cut), bytes.substr(cut)});
    }
    const std::string out = streamed(coding, parts).value();
    const test::Decoded read = test::decoded(coding, out);
    EXPECT_TRUE(read.is_whole) << seed;
    if (!leaks) EXPECT_TRUE(out == fmt::to_string(fmt::join(parts, ""))) << seed;
    TextMasker(hider, viewer).mask(text, true);
    EXPECT_TRUE(read.text == text) << seed;
  }
}

TEST_F(Hiding, AZstdFrameThatStatesItsLengthKeepsIt) {
  const std::string start(300'000, '\n');
  const std::string frame = test::coded("zstd", start + "10.20.1.23\n");
  const test::Decoded read =
      test::decoded("zstd", streamed("zstd", {frame, test::coded("zstd", "more")}).value());
  EXPECT_TRUE(read.is_whole && read.text == start + "0000.0.0.0\nmore");
}

std::string letters(size_t size) {
  Random random(size);
  std::string text;
  while (text.size() < size) text += static_cast<char>('j' + random.below(8));
  return text;
}

TEST_F(Hiding, ABrotliBlockWaitsForItsEnd) {
  const test::Coder coder = test::make_coder("br");
  const std::string first = coder("begun\n", Flush::yes);
  const std::string block = coder(letters(60'000) + " 10.20.1.23\n", Flush::yes);
  const std::string last = coder("paid\n", Flush::finish);
  for (const size_t cut : {size_t{0}, size_t{500}}) {
    const test::Decoded read =
        test::decoded("br", streamed("br", {first + block.substr(0, cut), block.substr(cut), last}).value());
    EXPECT_TRUE(read.is_whole && read.text == "begun\n" + letters(60'000) + " 0.0.0.0\npaid\n");
  }
}

TEST_F(Hiding, ABrotliStreamWithoutASeamIsCutAndNotGarbled) {
  const std::string bytes = test::coded("br", letters(4 << 20) + "10.20.1.23\n");
  EXPECT_EQ(streamed("br", {bytes.substr(0, bytes.size() - 500), bytes.substr(bytes.size() - 500)}),
            std::nullopt);
}

}  // namespace
}  // namespace seawall::proxy
