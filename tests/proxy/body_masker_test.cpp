// Bodies whose type or coding needs more than a search of their bytes.
#include "proxy/hiding/body_masker.hpp"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "proxy/hiding/frame_masker.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::proxy {
namespace {

using namespace std::string_literals;
using Step = BodyMasker::Step;
using test::coded;

std::string string_field(int number, const std::string& value) {
  return std::string{static_cast<char>(number << 3 | 2), static_cast<char>(value.size())} + value;
}

std::string message(const std::string& bytes, char flags = 0) {
  std::string header(1, flags);
  append_little_endian(header, __builtin_bswap32(bytes.size()), 4);
  return header + bytes;
}

std::string with_file_name(std::string gzip, const std::string& name) {
  gzip[3] = 8;
  return gzip.insert(10, name + '\0');
}

class Bodies : public testing::Test {
 protected:
  enum class Head : std::uint8_t { waits, has_left, has_left_with_length };

  static Step run(BodyMasker& masker) {
    Step step = masker.step();
    while (step == Step::went_on) step = masker.step();
    return step;
  }

  /// "withheld", or what the client gets.
  std::string relayed(std::vector<Field> fields, const std::string& body, Head head = Head::waits) {
    const proxy::Head answer{.status = status, .fields = std::move(fields)};
    BodyMasker masker(hider, viewer, answer);
    if (head != Head::waits) masker.commit(head == Head::has_left_with_length);
    masker.add(body, true);
    return run(masker) == Step::done ? masker.output() : "withheld";
  }
  std::string of_type(const char* type, const std::string& body) {
    return relayed({{"Content-Type", type}}, body);
  }
  std::string in_coding(std::string_view coding, const std::string& body, Head head = Head::waits) {
    return relayed({{"Content-Encoding", std::string(coding)}}, body, head);
  }

  Hider hider{{.known = {*IpAddress::parse("10.0.0.40")}}};
  proxy::Head request{.method = "GET", .fields = {{"Host", "a"}, {"Accept-Encoding", "gzip, zstd"}}};
  Viewer viewer{true, request, ""};
  int status = 200;
};

TEST_F(Bodies, TheTagsAndLengthsOfProtobufAreNoDigits) {
  const auto receipt = [](const std::string& address) {
    const std::string error = address + ":8080: connect: connection refused, retry";  // its length is '2'
    const std::string inner = string_field(5, address) + string_field(6, "settled") + string_field(1, error);
    return inner + string_field(2, inner) + string_field(5, "at " + address) + "0\x05";
  };
  const std::string innocent = string_field(1, "ch_2") + string_field(5, "10.0.0.4") + "0\x05" +
                               string_field(1, "110.0.0.40") + string_field(2, "10.0.0.400");
  for (const char* type : {"application/x-protobuf", "application/octet-stream"}) {
    EXPECT_EQ(of_type(type, receipt("10.0.0.40")), receipt("000.0.0.0"));
    EXPECT_EQ(of_type(type, innocent), innocent);
    // A number whose last byte could be the length of a string that ends within the address.
    EXPECT_EQ(of_type(type, "\x08\x07" + string_field(6, "10.0.0.40") + "0\x05"),
              "\x08\x07" + string_field(6, "000.0.0.0") + "0\x05");
  }
  const std::string frame = "\x82\x0d" + string_field(5, "10.0.0.40") + "0\x05";
  std::string_view input = frame;
  std::string out;
  FrameMasker(hider, viewer).mask(input, out);
  EXPECT_EQ(out, "\x82\x0d" + string_field(5, "000.0.0.0") + "0\x05");
}

TEST_F(Bodies, NorAreTheLengthsOfOtherFormats) {
  // What stands before a string of 9 bytes, and before one of 50.
  const std::vector<std::array<std::string, 3>> formats = {
      {"application/msgpack", "\x93\xa9",
       "\331"
       "2"},
      {"application/cbor", "\x83i", "x2"},
      {"avro/binary", "\x12", "d"},
      {"application/x-thrift", "\0\0\0\t"s, "\0\0\0002"s},
      {"application/x-java-serialized-object", "\xac\xed\0\t"s, "\0002"s}};
  for (const auto& format : formats) {
    const auto body = [&](const std::string& address) {
      return fmt::format("{0}{1}2{2}{1}:8080: connect: connection refused, retry", format[1], address,
                         format[2]);
    };
    EXPECT_EQ(of_type(format[0].c_str(), body("10.0.0.40")), body("000.0.0.0")) << format[0];
    EXPECT_EQ(of_type("application/octet-stream", body("10.0.0.40")), "withheld") << format[0];
  }
  for (const std::string& innocent : {"\x01\xa8"
                                      "10.0.0.40"s,
                                      "\0\x08"
                                      "10.0.0.40"s,
                                      "\x91\xaa"
                                      "10.0.0.400"s})
    EXPECT_EQ(of_type("application/msgpack", innocent), innocent);
}

TEST_F(Bodies, BytesThatOnlyResembleAFormatHideNoAddressAndSpoilNoOther) {
  for (const auto& around : std::vector<std::pair<std::string, std::string>>{
           {"86280\r\n", ":8080"},
           {"0\t2027-01-07T10:11:30Z\tcus_6077a93782\tcannot reach ", "\n"},
           {"\x18\0242027-01-07T10:11:34Z\x15\xa4\x01\x15\x8c\xc5\x02\x18\026cannot reach ", "\0"s},
           {"\x12", "\0"s}}) {
    const auto body = [&](const char* address) {
      return fmt::format("{}{}{}", around.first, address, around.second);
    };
    EXPECT_EQ(of_type("application/x-thrift", body("10.0.0.40")), body("000.0.0.0"));
    EXPECT_EQ(of_type("application/octet-stream", body("10.0.0.40")),
              around.first == "\x12" ? "withheld" : body("000.0.0.0"));
  }
  const std::string bson = "\x1c\0\0\0\002client\0\x0b\0\0\000110.0.0.40\0\0"s;
  EXPECT_EQ(of_type("application/bson", bson), bson);
  EXPECT_EQ(of_type("application/octet-stream", "0\r\n110.0.0.40:8080"), "0\r\n110.0.0.40:8080");
  EXPECT_EQ(of_type("avro/binary", "\03610.0.0.405:8080"), "\03610.0.0.405:8080");
  EXPECT_EQ(of_type("avro/binary", "\02410.0.0.405\\"), "\02410.0.0.405\\");
}

TEST_F(Bodies, ASentenceWhoseStartCouldBeALengthHidesTheAddressAnywhere) {
  for (size_t place = 0; place < 90; ++place) {
    const auto sentence = [&](const std::string& address) {
      return "Could not" + std::string(place, '_') + " " + address + std::string(100 - place, ' ');
    };
    const auto expect_masked = [&](const char* type, auto wrap) {
      EXPECT_EQ(of_type(type, wrap(sentence("10.0.0.40"))), wrap(sentence("000.0.0.0"))) << type << place;
    };
    EXPECT_EQ(of_type("application/x-tar", '\0' + sentence("10.0.0.40") + '\0'), "withheld");
    expect_masked("application/bson", [](const std::string& text) { return '\0' + text + '\0'; });
    expect_masked("application/csv", [](const std::string& text) { return '\n' + text; });
    expect_masked("application/x-protobuf",
                  [](const std::string& text) { return string_field(1, '\n' + text); });
  }
}

TEST_F(Bodies, LinksArePointedAtTheServiceInEveryKindOfJson) {
  for (const char* type : {"application/json-rpc", "application/json5", "application/x-json-stream"})
    EXPECT_EQ(of_type(type, "http://10.0.0.40:8080/next"), "https://a/next");
}

TEST_F(Bodies, ADownloadThatCanBeResumedKeepsEveryBytesPlace) {
  const auto download = [&](const std::string& body) {
    return relayed({{"Content-Type", "text/csv"},
                    {"Accept-Ranges", "bytes"},
                    {"Content-Length", std::to_string(body.size())}},
                   body);
  };
  const std::string rows(20'000, '\n');
  EXPECT_TRUE(download("10.0.0.40 http://10.0.0.40/" + rows) == "000.0.0.0 http://000.0.0.0/" + rows);
  EXPECT_EQ(download("http://10.0.0.40/"), "https://a/");
}

TEST_F(Bodies, SoDoesOneWhoseServerDoesNotSayThatItCanBe) {
  const std::string rows(20'000, '\n');
  const std::string link = "http://10.0.0.40/";
  const Field type{"Content-Type", "text/csv"};
  EXPECT_TRUE(relayed({type, {"Content-Length", "20017"}}, link + rows) == "http://000.0.0.0/" + rows);
  EXPECT_TRUE(relayed({type}, link + rows) == "http://000.0.0.0/" + rows);
  EXPECT_TRUE(relayed({type, {"Content-Encoding", "gzip"}, {"Content-Length", "99"}},
                      coded("gzip", link + rows)) == "http://000.0.0.0/" + rows);
  EXPECT_EQ(relayed({type}, link, Head::has_left), "http://000.0.0.0/");

  EXPECT_EQ(relayed({type}, link), "https://a/");
  EXPECT_EQ(relayed({type, {"Content-Encoding", "gzip"}}, coded("gzip", link)), "https://a/");
  request.method = "POST";
  EXPECT_TRUE(relayed({type}, link + rows) == "https://a/" + rows);
}

TEST_F(Bodies, UnderAServersDefaultTypeOnlyJsonAndMarkupChangeTheirLength) {
  const auto receipt = [](const std::string& address) {
    return string_field(1, "charged by worker " + address + " at the second try") +
           string_field(4, std::string(40, 'x'));
  };
  for (const std::vector<Field>& fields : std::vector<std::vector<Field>>{
           {}, {{"Content-Type", "text/html; charset=utf-8"}}, {{"Content-Type", "text/plain"}}}) {
    EXPECT_EQ(relayed(fields, receipt("10.0.0.40")), receipt("000.0.0.0"));
    EXPECT_EQ(relayed(fields, R"(s:9:"10.0.0.40";)"), R"(s:9:"000.0.0.0";)");
    EXPECT_EQ(relayed(fields, R"(["http://10.0.0.40/2"])"), R"(["https://a/2"])");
    EXPECT_EQ(relayed(fields, "<p>10.0.0.40</p>"), "<p>0.0.0.0</p>");
    EXPECT_EQ(relayed(fields, "\n <!DOCTYPE html>10.0.0.40"), "\n <!DOCTYPE html>0.0.0.0");
    EXPECT_EQ(relayed(fields, "\n<at 10.0.0.40"), "\n<at 000.0.0.0");
  }
}

TEST_F(Bodies, AByteThatNoTextHasPadsAMaskOrComesTooLate) {
  request.method = "POST";
  EXPECT_EQ(of_type("application/json", "10.0.0.40 \x10"), "000.0.0.0 \x10");
  const proxy::Head answer{.status = 200, .fields = {{"Content-Type", "application/json"}}};
  BodyMasker masker(hider, viewer, answer);
  masker.add("10.0.0.40 ", false);
  EXPECT_EQ(run(masker), Step::needs_input);
  masker.add("\x10", true);
  EXPECT_EQ(run(masker), Step::failed);
}

TEST_F(Bodies, ANestedMessageThatBeginsLikeTextIsReadByItsLaterBytesOrWithheld) {
  const auto failure = [](const std::string& address, const std::string& next) {
    const std::string text = "the card network does not answer " + address;
    return message(string_field(1, "pay_1") + string_field(2, string_field(4, text) + next));
  };
  const std::string binary = "0\x05";
  EXPECT_EQ(of_type("application/grpc", failure("10.0.0.40", binary)), failure("000.0.0.0", binary));
  EXPECT_EQ(of_type("application/grpc", failure("10.0.0.4", binary)), failure("10.0.0.4", binary));
  for (const char* address : {"10.0.0.40", "10.0.0.4"})
    EXPECT_EQ(of_type("application/grpc", failure(address, "0A")), "withheld") << address;
  EXPECT_EQ(of_type("application/grpc", failure("10.0.0.5", "0A")), failure("10.0.0.5", "0A"));
}

TEST_F(Bodies, WhatIsCalledProtobufAndIsNoneIsNotEdited) {
  const auto delimited = [](const std::string& address) {
    return "k8s\0"s + string_field(1, "at " + address) + "0\x05";
  };
  for (const char* address : {"10.0.0.40", "10.0.0.4"})
    EXPECT_EQ(of_type("application/x-protobuf", delimited(address)), "withheld") << address;
  EXPECT_EQ(of_type("application/x-protobuf", delimited("10.0.0.5")), delimited("10.0.0.5"));
  EXPECT_EQ(of_type("application/x-protobuf", "No reply from 10.0.0.40"), "No reply from 000.0.0.0");
}

TEST_F(Bodies, ARowOfMessagesMayNameALookAlike) {
  const std::string row = "k8s\0"s + string_field(1, "at 210.0.0.40");
  const std::string got = of_type("application/x-protobuf", row);
  EXPECT_TRUE(got == row || got == "withheld");
  test::OpenBug bug("the first digit may be a length, in a body that is not parsed");
  bug.expect_at_most("bodies withheld", got == row ? 0 : 1, 0, 1);
}

TEST_F(Bodies, ALongListKeepsItsLinks) {
  const std::string got = of_type("application/json", R"(["http://10.0.0.40/2"])" + std::string(20'000, ' '));
  EXPECT_EQ(got.find("10.0.0.40"), std::string::npos);
  test::OpenBug bug("any response to a GET may be resumed, so it keeps its length");
  bug.expect_at_most("links zeroed", got.starts_with(R"(["https://a/2"])") ? 0 : 1, 0, 1);
}

TEST_F(Bodies, EveryStringOfMessagePackEndsWhereItsLengthSays) {
  for (const std::string& start : {"\x93\x01\xc4\x09"s,
                                   "\x93\xcb?\xb9\x99\x99\x99\x99\x99\x9a\xac"
                                   "at "s,
                                   "\x93\x01\xae\x1b[31m"s, "\x92\xc7\x09\x01"s}) {
    EXPECT_EQ(of_type("application/msgpack", start + "10.0.0.402"), start + "000.0.0.02");
  }
  EXPECT_EQ(of_type("application/msgpack",
                    "\x92\xc4\x08"
                    "10.0.0.40"),
            "\x92\xc4\x08"
            "10.0.0.40");
}

TEST_F(Bodies, AnEventInUtf8IsNotTakenForZlib) {
  const proxy::Head answer{.status = 200, .fields = {{"Content-Type", "text/event-stream"}}};
  BodyMasker masker(hider, viewer, answer);
  const std::string event = "event: AUTH\r\ndata: Zo\xc3\xab paid 20\r\n\r\n";
  masker.add(event, false);
  EXPECT_EQ(run(masker), Step::needs_input);
  EXPECT_EQ(masker.output(), event);
}

TEST_F(Bodies, BaseSixtyFourIsReadAcrossTheFoldsOfACalendar) {
  const auto attached = [](const std::string& bytes, size_t indent) {
    const std::string line = "ATTACH;X=" + std::string(indent, 'x') + ":" + absl::Base64Escape(bytes);
    std::string folded = line.substr(0, 75);
    for (size_t at = 75; at < line.size(); at += 74) folded += "\r\n " + line.substr(at, 74);
    return folded + "\r\n";
  };
  for (size_t indent = 0; indent < 56; ++indent) {
    const std::string text = "Settlement of the day, by the ledger at 10.0.0.40, with every payout";
    EXPECT_EQ(of_type("text/calendar", attached(text, indent)), "withheld") << indent;
    EXPECT_EQ(of_type("text/calendar", attached(coded("gzip", text), indent)), "withheld") << indent;
    const std::string clean = attached(coded("gzip", "Settlement of the day, with every payout"), indent);
    EXPECT_EQ(of_type("text/calendar", clean), clean) << indent;
  }
}

TEST_F(Bodies, AnAddressIsFoundBehindAnEscapeAndBeforeFurtherFields) {
  hider = Hider({.known = {*IpAddress::parse("10.0.0.40"), *IpAddress::parse("fd00:12:34::5")}});
  for (const std::string lead : {"\\U0001f525", "=E2=80=98", "=09"})
    EXPECT_EQ(of_type("text/csv", lead + "10.0.0.40"), lead + "0.0.0.0");
  EXPECT_EQ(of_type("text/csv", "a=110.0.0.40"), "a=110.0.0.40");
  for (const std::string tail : {":6379:failed", ":6379:default", ":6379:decade"})
    EXPECT_EQ(of_type("text/csv", "fd00:12:34::5" + tail), "::" + tail);
  EXPECT_EQ(of_type("text/csv", "fd00:12:34::5:6379:fa"), "fd00:12:34::5:6379:fa");
}

TEST_F(Bodies, FramedJsonKeepsItsLengths) {
  for (const char* type : {"application/connect+json", "application/grpc-web+json"}) {
    EXPECT_EQ(of_type(type, message(R"("http://10.0.0.40/")") + message("{}")),
              message(R"("http://000.0.0.0/")") + message("{}"));
  }
  EXPECT_EQ(relayed({}, message("10.0.0.40")), "withheld");
}

TEST_F(Bodies, AWholeMessageDoesNotWaitForTheNext) {
  const proxy::Head head{.status = 200, .fields = {{"Content-Type", "application/grpc-web+proto"}}};
  BodyMasker masker(hider, viewer, head);
  masker.commit(false);
  masker.add(message(string_field(2, "pi_3Nx8Qa7")), false);
  run(masker);
  EXPECT_EQ(masker.output(), message(string_field(2, "pi_3Nx8Qa7")));
}

TEST_F(Bodies, ACompressedMessageIsSearchedAndLeavesPlainIfItMustChange) {
  std::vector<Field> fields = {{"Content-Type", "application/grpc-web"}, {"grpc-encoding", "gzip"}};
  const std::string clean = message(coded("gzip", string_field(1, "paid")), 1);
  const std::string body = clean + message(coded("gzip", string_field(1, "10.0.0.40")), 1) + clean;
  EXPECT_EQ(relayed(fields, body), clean + message(string_field(1, "000.0.0.0")) + clean);
  EXPECT_EQ(relayed(fields, body, Head::has_left_with_length), "withheld");
  fields[1].value = "snappy";
  EXPECT_EQ(relayed(fields, clean), "withheld");
}

TEST_F(Bodies, CodedBytesThatSpellTheAddressAreLeftAlone) {
  const std::string bytes =
      "(\265/\375\000X}\001\000t\002198.51.100.7,EUR,settled,1250\01210.0.0.40\001\000\356c>\001"s;
  ASSERT_EQ(test::decoded("zstd", bytes).text, "198.51.100.7,EUR,settled,1250\n10.0.0.4,EUR,settled,0");
  for (const Head head : {Head::waits, Head::has_left, Head::has_left_with_length})
    EXPECT_EQ(in_coding("zstd", bytes, head), bytes);
}

TEST_F(Bodies, WhatAStreamCarriesBesidesItsTextIsSearched) {
  const std::string gzip = coded("gzip", "a,b\n");
  EXPECT_EQ(in_coding("gzip", with_file_name(gzip, "report.csv")), with_file_name(gzip, "report.csv"));
  EXPECT_EQ(in_coding("gzip", with_file_name(gzip, "report-10.0.0.40.csv")), "a,b\n");
  const std::string spliced = in_coding("gzip", with_file_name(gzip, "10.0.0.40"), Head::has_left);
  EXPECT_EQ(spliced.find("10.0.0.40"), std::string::npos);
  EXPECT_EQ(test::decoded("gzip", spliced).text, "a,b\n");
  EXPECT_EQ(in_coding("zstd", "\x50\x2a\x4d\x18\x09\0\0\0"s + "10.0.0.40" + coded("zstd", "a,b\n")), "a,b\n");
  for (const std::string_view coding : test::kCodings) {
    EXPECT_EQ(in_coding(coding, coded(coding, "7") + "\nat 10.0.0.40"),
              coded(coding, "7") + "\nat 000.0.0.0");
  }
}

TEST_F(Bodies, ACharsetAmongTheCodingsDoesNotStopTheSearch) {
  for (const char* codings : {"UTF-8, gzip", "gzip, UTF-8", "text/html, gzip"}) {
    EXPECT_EQ(in_coding(codings, coded("gzip", "at 10.0.0.40")), "at 000.0.0.0");
    EXPECT_EQ(in_coding(codings, coded("gzip", "clean")), coded("gzip", "clean"));
  }
}

TEST_F(Bodies, WhatCannotBeDecodedIsWithheld) {
  const std::string text(100, 'a');
  const std::string window_of_256_mib = "\x28\xb5\x2f\xfd\0\x90\x09\0\0a"s;
  EXPECT_EQ(in_coding("zstd", window_of_256_mib), "withheld");
  EXPECT_EQ(in_coding("zstd", coded("zstd", text) + window_of_256_mib), "withheld");
  EXPECT_EQ(in_coding("zstd", coded("zstd", "10.0.0.40") + window_of_256_mib), "withheld");
  EXPECT_EQ(in_coding("gzip", coded("zstd", text)), "withheld");
  EXPECT_EQ(in_coding("x-packed", coded("gzip", text)), "withheld");
  EXPECT_EQ(in_coding("x-packed, gzip", coded("gzip", coded("gzip", text))), "withheld");
}

TEST_F(Bodies, ARangeOfACodedBodyPassesOnlyIfItCanBeRead) {
  status = 206;
  const auto range = [&](const char* bytes, const std::string& body) {
    return relayed({{"Content-Encoding", "gzip"}, {"Content-Range", bytes}}, body);
  };
  const std::string clean = coded("gzip", "a text of some length");
  EXPECT_EQ(range("bytes 0-19/41", clean.substr(0, 20)), clean.substr(0, 20));
  EXPECT_EQ(range("bytes 1-40/41", clean.substr(1)), "withheld");
  EXPECT_EQ(range("bytes 0-28/29", coded("gzip", "10.0.0.40")), "withheld");
}

// zlib-ng's fastest level writes any body as one block with the fixed codes (RFC 1951, 3.2.6).
TEST_F(Bodies, ACleanBlockOfAnyLengthPasses) {
  constexpr size_t kCopies = 150'000;
  std::string bits =
      "110"
      "10010001";                                                // the last block, and 'a'
  for (size_t i = 0; i < kCopies; ++i) bits += "1100010100000";  // 258 bytes from one back
  bits += "0000000";
  std::string bytes((bits.size() + 7) / 8, '\0');
  for (size_t i = 0; i < bits.size(); ++i)
    bytes[i / 8] = static_cast<char>(bytes[i / 8] | (bits[i] - '0') << i % 8);
  for (const bool states_length : {false, true}) {
    const proxy::Head head{.status = 200, .fields = {{"Content-Encoding", "deflate"}}};
    BodyMasker masker(hider, viewer, head);
    masker.commit(states_length);
    for (size_t at = 0; at < bytes.size(); at += 1000) {
      masker.add(bytes.substr(at, 1000), at + 1000 >= bytes.size());
      ASSERT_NE(run(masker), Step::failed);
    }
    EXPECT_TRUE(masker.output() == bytes);
  }
}

TEST_F(Bodies, HidingCanBeTurnedOnAndOffUnderAStream) {
  const Hider on = std::exchange(hider, Hider());
  const proxy::Head plain_head{.status = 200};
  const proxy::Head coded_head{.status = 200, .fields = {{"Content-Encoding", "gzip"}}};
  BodyMasker plain(hider, viewer, plain_head);
  BodyMasker unread(hider, viewer, coded_head);
  hider = on;
  unread.add(coded("gzip", "10.0.0.40"), true);
  EXPECT_EQ(run(unread), Step::failed);
  plain.add("10.0.0.40 10.0.", false);
  run(plain);
  hider = Hider();
  plain.add("0.40", true);
  run(plain);
  EXPECT_EQ(plain.output(), "000.0.0.0 10.0.0.40");
}

}  // namespace
}  // namespace seawall::proxy
