#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <bzlib.h>
#include <gtest/gtest.h>
#include <lzma.h>

#include <map>
#include <random>

#include "proxy/hiding/body_masker.hpp"
#include "proxy/hiding/frame_masker.hpp"
#include "tests/proxy_support/coder.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::proxy {
namespace {

using Step = BodyMasker::Step;
using test::coded;

std::string zip_entry(const std::string& text) {
  const std::string wrapped = coded("deflate", text);
  std::string entry("PK\3\4\x14\0\x08\0\x08\0", 10);
  entry.resize(26);
  append_little_endian(entry, 5, 4);
  return entry + "a.csv" + wrapped.substr(2, wrapped.size() - 6) + "PK\7\x08";
}

std::string xz(const std::string& text) {
  Bytes out(lzma_stream_buffer_bound(text.size()));
  size_t size = 0;
  EXPECT_EQ(lzma_easy_buffer_encode(0, LZMA_CHECK_CRC64, nullptr, as_bytes(text).data(), text.size(),
                                    out.data(), &size, out.size()),
            LZMA_OK);
  return std::string(as_text(ByteView(out).first(size)));
}

/// In blocks of 100 kB.
std::string bzip2(std::string text) {
  std::string out(2 * text.size() + 600, '\0');
  unsigned size = out.size();
  EXPECT_EQ(BZ2_bzBuffToBuffCompress(out.data(), &size, text.data(), text.size(), 1, 0, 0), BZ_OK);
  return out.substr(0, size);
}

std::string ascii85(std::string_view bytes) {
  std::string text;
  for (size_t start = 0; start < bytes.size(); start += 4) {
    const ByteView group = as_bytes(bytes.substr(start, 4));
    std::uint32_t value = 0;
    for (size_t i = 0; i < 4; ++i) value = value << 8 | (i < group.size() ? group[i] : 0);
    std::string digits;
    for (; digits.size() < 5; value /= 85) digits.insert(0, 1, static_cast<char>('!' + value % 85));
    text += digits.substr(0, group.size() + 1) + (start % 64 == 60 ? "\n" : "");
  }
  return text + "~>";
}

std::string stored_zip_entry(const std::string& text) {
  std::string entry("PK\3\4\x14");
  entry.resize(30);
  return entry + text;
}

std::string packed(size_t kind, const std::string& text) {
  if (kind == 0) return coded("gzip", text);
  if (kind == 1) return coded("zstd", text);
  if (kind == 2) return zip_entry("first") + zip_entry(text) + zip_entry("");
  if (kind == 4) return xz(text);
  if (kind == 5) return bzip2(text);
  if (kind == 6) return "%PDF-1.3\nstream\n" + ascii85(coded("deflate", text)) + "endstream\n";
  return "%PDF-1.4\n<</Filter/FlateDecode>>stream\r\n" + coded("deflate", text) + "\nendstream\n";
}

std::string in_base64(std::mt19937_64& random, const std::string& bytes) {
  const std::string word = random() % 3 == 0 ? absl::WebSafeBase64Escape(bytes) : absl::Base64Escape(bytes);
  const std::string line_end = std::array{"", "", "\n", "\r\n", "\\r\\n", "\n  "}.at(random() % 6);
  std::string text;
  for (size_t at = 0; at < word.size(); at += 76) text += word.substr(at, 76) + line_end;
  if (random() % 3 == 0) return absl::StrReplaceAll(text, {{"/", "\\/"}, {"+", "\\u002B"}});
  return random() % 2 == 0 ? text : absl::StrReplaceAll(text, {{"/", "%2F"}, {"+", "%2b"}});
}

class Archives : public testing::Test {
 protected:
  struct Outcome {
    Step step = Step::needs_input;
    std::string output;
  };

  Outcome relayed(std::string_view body, size_t part_bytes, std::vector<Field> fields = {}) {
    const Head answer{.status = 200, .fields = std::move(fields)};
    BodyMasker masker(hider, viewer, answer);
    masker.commit(false);
    Step step = Step::needs_input;
    while (step == Step::needs_input || step == Step::went_on) {
      if (step == Step::needs_input) {
        const std::string_view part = body.substr(0, part_bytes);
        body.remove_prefix(part.size());
        masker.add(std::string(part), body.empty());
      }
      step = masker.step();
    }
    return {step, masker.output()};
  }

  static std::string rows(std::mt19937_64& random, size_t count) {
    std::string text;
    for (size_t i = 0; i < count; ++i) text += std::to_string(random() % 100000) + ",10.0.0.41,paid\n";
    return text;
  }

  Hider hider{{.known = {*IpAddress::parse("10.0.0.40"), *IpAddress::parse("127.0.0.1")}}};
  Head request{.method = "GET", .fields = {{"Host", "a"}, {"Accept-Encoding", "gzip, zstd"}}};
  Viewer viewer{true, request, ""};
};

TEST_F(Archives, AreWithheldIfTheyNameAnAddressAndOtherwisePassUnchanged) {
  for (std::uint64_t seed = 0; seed < 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string body = rows(random, size_t{1} << random() % 14);
    if (is_planted) body += "db at 10.0.0.40\n";
    body += rows(random, random() % 2 * 500);
    for (size_t depth = random() % 3 + 1; depth > 0; --depth) body = packed(random() % 7, body);
    std::vector<Field> fields;
    if (const size_t coding = random() % 8; coding < test::kCodings.size()) {
      fields.push_back({"Content-Encoding", std::string(test::kCodings[coding])});
      body = coded(test::kCodings[coding], body);
    }
    const Outcome outcome = relayed(body, size_t{1} << random() % 17, fields);
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
    EXPECT_TRUE(is_planted ? body.starts_with(outcome.output) : outcome.output == body);
  }
}

TEST_F(Archives, AreSearchedWithinAMessageOfGrpc) {
  for (const bool is_planted : {false, true}) {
    const std::string file =
        coded("gzip", std::string(300, 'x') + (is_planted ? " 10.0.0.40" : " 10.0.0.41"));
    std::string message{0, 0, 0, 0, static_cast<char>(file.size() + 2), '\n', static_cast<char>(file.size())};
    message += file;
    for (size_t part_bytes = 1; part_bytes <= 2 * message.size(); ++part_bytes) {
      const Outcome outcome =
          relayed(message + message, part_bytes, {{"Content-Type", "application/grpc-web+proto"}});
      EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
      EXPECT_EQ(outcome.output == message + message, !is_planted);
    }
  }
}

TEST_F(Archives, AreSearchedAndStringsMaskedInGrpcWebTextHoweverItIsCutAndPadded) {
  const auto frame = [](const std::string& text) {
    return std::string{0, 0, 0, 0, static_cast<char>(text.size() + 4), '\n', static_cast<char>(text.size())} +
           text + "0\x07";
  };
  const std::vector<Field> fields = {{"Content-Type", "application/grpc-web-text"}};
  const std::string clean = frame("10.0.0.4") + frame(coded("gzip", "10.0.0.41"));
  const std::string planted = frame(coded("gzip", std::string(300, 'x') + " 10.0.0.40"));
  for (size_t flush = 2; flush < 20; ++flush) {
    const auto letters = [&](const std::string& bytes) {
      const std::string padded =
          absl::Base64Escape(bytes.substr(0, flush)) + "\r\n" + absl::Base64Escape(bytes.substr(flush));
      return flush % 2 == 0 ? padded : padded.substr(0, padded.find_last_not_of('=') + 1);
    };
    for (size_t part_bytes = 1; part_bytes < 100; ++part_bytes) {
      EXPECT_EQ(relayed(letters(frame("10.0.0.40") + clean), part_bytes, fields).output,
                letters(frame("000.0.0.0") + clean));
      EXPECT_EQ(relayed(letters(clean + planted), part_bytes, fields).step, Step::failed);
    }
  }
  EXPECT_EQ(relayed("Access to 10.0.0.40 denied", 1, fields).output, "Access to 000.0.0.0 denied");
}

TEST_F(Archives, AreSearchedInEveryMessageOfACompressedStream) {
  const auto frame = [](char flags, const std::string& data) {
    return std::string{flags, 0, 0, 0, static_cast<char>(data.size())} + data;
  };
  const std::vector<Field> fields = {{"Content-Type", "application/grpc-web"}, {"grpc-encoding", "gzip"}};
  const std::string neighbour = frame(1, coded("gzip",
                                               "\n\x08"
                                               "10.0.0.4"
                                               "0\x07"));
  const std::string clean = neighbour + frame(0, coded("gzip", "file")) + neighbour + neighbour;
  const std::string text = std::string(60, 'x') + " 10.0.0.40";
  for (size_t part_bytes = 1; part_bytes <= clean.size(); ++part_bytes) {
    EXPECT_EQ(relayed(clean, part_bytes, fields).output, clean);
    EXPECT_EQ(relayed(clean + frame(1, coded("gzip", text)), part_bytes, fields).step, Step::done);
    for (const std::string& file : {coded("gzip", text), stored_zip_entry(text)}) {
      EXPECT_EQ(relayed(clean + frame(0, file), part_bytes, fields).step, Step::failed);
      EXPECT_EQ(relayed(clean + frame(1, coded("gzip", file)), part_bytes, fields).step, Step::failed);
    }
  }
}

std::string varint(size_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  return bytes + static_cast<char>(value);
}

std::string big_endian(size_t value, int size) {
  std::string bytes;
  append_little_endian(bytes, value, size);
  return {bytes.rbegin(), bytes.rend()};
}

TEST_F(Archives, AreFollowedThroughTheMessagesOfAStream) {
  for (std::uint64_t seed = 0; seed < 144 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string text;
    while (text.size() < 40'000) text += std::to_string(random()) + ",paid\n";
    const std::string file = packed(seed / 2 % 6, text + (is_planted ? "by 10.0.0.40\n" : ""));
    const size_t piece_bytes = 100 + random() % 8000;
    const bool is_compressed = seed / 36 % 2 == 1;
    std::string body;
    for (size_t at = 0; at < file.size(); at += piece_bytes) {
      std::string message = file.substr(at, piece_bytes);
      for (size_t depth = seed / 12 % 3; depth > 0; --depth)
        message = absl::StrCat("\n\x06report\x12", varint(message.size()), message, "\x18", varint(at));
      if (is_compressed) message = coded("gzip", message);
      body += static_cast<char>(is_compressed) + big_endian(message.size(), 4) + message;
    }
    const Outcome outcome = relayed(body, size_t{1} << random() % 17,
                                    {{"Content-Type", "application/grpc"}, {"grpc-encoding", "gzip"}});
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
    EXPECT_EQ(outcome.output == body, !is_planted);
  }
}

TEST_F(Archives, AreFoundBehindOneThatWasCutShort) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string text;
    while (text.size() < 20'000) text += seed % 8 < 2 ? big_endian(random(), 8) : std::to_string(random());
    const std::string first = packed(random() % 6, text);
    const std::string cut =
        seed % 50 < 2 ? zip_entry("").substr(0, 35) : first.substr(0, 200 + random() % (first.size() - 300));
    const std::string body =
        "files: " + cut + packed(random() % 6, std::string(300, 'x') + (is_planted ? " 10.0.0.40\n" : "\n"));
    const Outcome outcome = relayed(body, size_t{1} << random() % 17);
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
    EXPECT_EQ(outcome.output == body, !is_planted);
  }
}

TEST_F(Archives, AndTextsAreSearchedUnderLayersOfBase64AndUtf16) {
  const auto in_utf16 = [](const std::string& text, bool is_big_endian) {
    std::string wide;
    for (const char c : text) wide += is_big_endian ? std::string{0, c} : std::string{c, 0};
    return wide;
  };
  for (std::uint64_t seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    const bool is_archive = seed % 8 < 2;
    std::string body = std::string(random() % 90, '?') + (is_planted ? " 10.0.0.40" : " 10.0.0.400") +
                       std::string(random() % 90, '>');
    if (is_archive) body = random() % 4 == 0 ? coded("deflate", body) : packed(random() % 7, body);
    for (size_t layers = 1 + random() % 3; layers > 0; --layers) {
      if (!is_archive && random() % 4 == 0) body = in_utf16(body, random() % 2 == 0);
      const std::string word = absl::Base64Escape(std::exchange(body, is_archive ? "" : "{\"m\":\""));
      const char* line_end =
          std::array{"", "&#13;\n", "&#xD;&#xA;", "\n    ", "\r\n\t", "\\\\n", "%250A"}.at(random() % 7);
      const char* plus =
          std::array{"+", "&#43;", "&#x2B;", "&amp;#43;", "\\\\u002b", "%252B"}.at(random() % 6);
      for (size_t at = 0; at < word.size(); at += 76)
        body += absl::StrReplaceAll(word.substr(at, 76), {{"+", plus}}) + line_end;
      body += '"';
    }
    if (is_archive) body.insert(0, std::array{"", "a\\n", "a%3D"}.at(random() % 3));
    if (!is_archive && random() % 8 == 0) body = in_utf16(body, random() % 2 == 0);
    const Outcome outcome = relayed(body, size_t{1} << random() % 12, {{"Content-Type", "text/xml"}});
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done)
        << "seed " << seed << ": " << absl::CEscape(body);
    EXPECT_EQ(outcome.output == body, !is_planted) << seed;
  }
}

TEST_F(Archives, APdfsEscapesAreUndoneAndItsPlainStringsStillMasked) {
  const std::vector<Field> fields = {{"Content-Type", "application/pdf"}};
  for (const size_t part_bytes : {1, 7, 1000}) {
    for (const std::string start : {R"(%PDF-1.4 <41> (\376\377\0001\0000\000.\0000\0.\0000\00.\0004\000)",
                                    R"(%PDF-1.4 (a (b) \) \061\060.0.0.4)", "%PDF-1.4 (at 10.0.\\\r\n0.4"}) {
      EXPECT_EQ(relayed(start + "0)", part_bytes, fields).step, Step::failed) << start;
      EXPECT_EQ(relayed(start + "1)", part_bytes, fields).output, start + "1)");
    }
    EXPECT_EQ(relayed(R"(%PDF-1.4 (caf\351 \(10.0.0.40\)) )", part_bytes, fields).output,
              R"(%PDF-1.4 (caf\351 \(000.0.0.0\)) )");
  }
}

TEST_F(Archives, AStringOfAnyLengthIsToldFromANextFieldThatReadsAsADigit) {
  const auto records = [](const std::string& text) {
    const size_t size = text.size();
    const auto marked = [&](int marker) {
      return static_cast<char>(marker + (size < 256 ? 0 : 1)) + big_endian(size, size < 256 ? 1 : 2) + text +
             "0";
    };
    return std::map<std::string, std::string>{
        {"application/msgpack", "\x92" + marked(0xd9)},
        {"application/cbor", "\x82" + marked(0x78)},
        {"avro/binary", "\x02" + varint(2 * size) + text + "0"},
        {"application/vnd.apache.thrift.compact", "\x15\x02\x18" + varint(size) + text + "0\x02"}};
  };
  for (std::string text = "{no r\xc3\xa9ponse} from "; text.size() < 20'000 && !HasFailure();
       text.insert(1, 1 + text.size() / 300 * 50, 'a')) {
    for (const size_t part_bytes : {50, 100'000}) {
      for (const auto& [type, body] : records(text + "10.0.0.40"))
        EXPECT_EQ(relayed(body, part_bytes, {{"Content-Type", type}}).output,
                  records(text + "000.0.0.0")[type])
            << part_bytes;
      for (const auto& [type, body] : records(text + "10.0.0.4"))
        EXPECT_EQ(relayed(body, part_bytes, {{"Content-Type", type}}).output, body) << part_bytes;
    }
  }
}

TEST_F(Archives, LetOutNoPartOfAnAddress) {
  const std::string body = coded("gzip", std::string(300, 'x') + " db at 10.0.0.40 failed");
  for (size_t part_bytes = 1; part_bytes < body.size(); ++part_bytes) {
    const Outcome outcome = relayed(body, part_bytes);
    EXPECT_EQ(outcome.step, Step::failed);
    EXPECT_EQ(test::decoded("gzip", outcome.output).text.find("10."), std::string::npos);
  }
}

TEST_F(Archives, LetOutNoBlockOfBzip2BeforeItIsSearched) {
  const std::string body = bzip2(std::string(300, 'x') + " db at 10.0.0.40 failed");
  for (size_t part_bytes = 1; part_bytes < body.size(); ++part_bytes) {
    const Outcome outcome = relayed(body, part_bytes);
    EXPECT_EQ(outcome.step, Step::failed);
    EXPECT_LE(outcome.output.size(), 10U);  // its header
  }
}

TEST_F(Archives, LeaveWhileTheyCome) {
  std::mt19937_64 random(1);
  const std::string text = rows(random, 50'000);
  const Head answer{.status = 200};
  for (const std::string& body : {xz(text), bzip2(text)}) {
    BodyMasker masker(hider, viewer, answer);
    masker.commit(false);
    for (size_t start = 0; start + 8192 < body.size(); start += 4096) {
      masker.add(body.substr(start, 4096), false);
      while (masker.step() == Step::went_on) {
      }
    }
    EXPECT_GT(masker.output().size(), body.size() / 2);
  }
}

TEST_F(Archives, AreWithheldIfAMaskWouldSpoilAStoredEntry) {
  const std::string body = stored_zip_entry("db at 10.0.0.40 failed");
  for (size_t part_bytes = 1; part_bytes <= body.size(); ++part_bytes) {
    const Outcome outcome = relayed(body, part_bytes);
    EXPECT_EQ(outcome.step, Step::failed);
    EXPECT_EQ(outcome.output.find("10."), std::string::npos);
  }
}

TEST_F(Archives, AreWithheldIfAMaskWouldSpoilAStoredEntryInAMessageOfGrpc) {
  const std::string file = stored_zip_entry("db at 10.0.0.40 failed");
  const std::string message = std::string{0, 0, 0, 0, static_cast<char>(file.size())} + file;
  for (size_t part_bytes = 1; part_bytes <= message.size(); ++part_bytes)
    EXPECT_EQ(relayed(message, part_bytes, {{"Content-Type", "application/grpc-web"}}).step, Step::failed);
}

TEST_F(Archives, AreWithheldIfAHeaderIsTooLongToWaitFor) {
  const std::string file = coded("gzip", std::string(300, 'x') + " db at 10.0.0.40 failed");
  const std::string body = "\x1f\x8b\x08\x08" + std::string(size_t{17} << 20, '~') + '\0' + file.substr(10);
  EXPECT_EQ(relayed(body, size_t{1} << 16).step, Step::failed);
}

TEST_F(Archives, PassIfAHeaderNeverEnds) {
  const std::string body = "\x1f\x8b\x08\x08" + std::string(size_t{17} << 20, '~');
  const Outcome outcome = relayed(body, size_t{1} << 16);
  const bool is_withheld = outcome.step == Step::failed;
  EXPECT_TRUE(is_withheld ? body.starts_with(outcome.output) : outcome.output == body);
  test::OpenBug bug("it begins like the last test's body, and hiding comes first");
  bug.expect_at_most("bodies withheld", is_withheld ? 1 : 0, 0, 1);
}

TEST_F(Archives, AreSearchedInBase64HoweverThatIsWritten) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string body = "{\"files\": [";
    for (const bool is_second : {false, true}) {
      const std::string text =
          rows(random, size_t{8} << random() % 9) + (is_planted && is_second ? "at 10.0.0.40\n" : "");
      body += '"' + in_base64(random, packed(random() % 7, text)) + "\", ";
    }
    const Outcome outcome = relayed(body, size_t{1} << random() % 17, {{"Content-Type", "application/json"}});
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
    EXPECT_TRUE(is_planted ? body.starts_with(outcome.output) : outcome.output == body);
  }
}

TEST_F(Archives, InBase64AreWithheldOnlyIfTheyNameAnAddress) {
  const auto relayed_as_base64 = [&](const std::string& file) {
    return relayed(absl::Base64Escape(file), 7);
  };
  EXPECT_EQ(relayed_as_base64(stored_zip_entry("db at 10.0.0.40 failed")).step, Step::failed);
  EXPECT_EQ(relayed_as_base64("%PDF-1.4 (db at 10.0.0.40 failed)").step, Step::failed);
  const std::string clean = "%PDF-1.4 (db at 10.0.0.99 failed)";
  EXPECT_EQ(relayed_as_base64(clean).output, absl::Base64Escape(clean));
}

TEST_F(Archives, AreSearchedInTheFramesOfAWebSocket) {
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string frames;
    for (const bool is_second : {false, true}) {
      const std::string text =
          rows(random, size_t{8} << random() % 12) + (is_planted && is_second ? "at 10.0.0.40\n" : "");
      const std::string file = random() % 8 == 0 ? stored_zip_entry(text) : packed(random() % 7, text);
      for (size_t at = 0; at < file.size(); at += 125) {
        const std::string data = file.substr(at, 125);
        frames += static_cast<char>((at == 0 ? 2 : 0) | (at + data.size() == file.size() ? 0x80 : 0));
        frames += static_cast<char>(data.size()) + data;
      }
    }
    FrameMasker masker(hider, viewer);
    const size_t part_bytes = size_t{1} << random() % 15;
    std::string input;
    std::string out;
    bool is_clean = true;
    for (size_t at = 0; is_clean && (at < frames.size() || masker.is_busy());) {
      if (!masker.is_busy()) input += frames.substr(std::exchange(at, at + part_bytes), part_bytes);
      std::string_view unread = input;
      is_clean = masker.mask(unread, out);
      input.erase(0, input.size() - unread.size());
    }
    EXPECT_NE(is_clean, is_planted);
    EXPECT_TRUE(is_planted ? frames.starts_with(out) : out == frames);
  }
}

TEST_F(Archives, OfBareZlibAreFoundBehindAnyBytes) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const bool is_planted = seed % 2 == 1;
    std::string body = std::array{"", "x^2", "x\x9c", "x\x01"}.at(random() % 4);
    for (size_t left = random() % 12; left > 0; --left) body += static_cast<char>(random());
    body += coded("deflate", rows(random, 9) + (is_planted ? "at 10.0.0.40\n" : ""));
    const Outcome outcome = relayed(body, size_t{1} << random() % 9);
    EXPECT_EQ(outcome.step, is_planted ? Step::failed : Step::done);
    EXPECT_EQ(outcome.output == body, !is_planted);
  }
}

TEST_F(Archives, AreWithheldIfTheyCannotBeSearched) {
  std::string encrypted = zip_entry("clean");
  encrypted[6] = 1;
  std::string deflate64 = zip_entry("clean");
  deflate64[8] = 9;
  std::string deep = "clean";
  for (int level = 0; level < 9; ++level) deep = coded("gzip", deep);
  const std::string seven_zip = "7z\xbc\xaf\x27\x1c and more";
  const std::string with_dictionary("\x28\xb5\x2f\xfd\x01\x58\x07\x09\0\0a", 11);
  for (const std::string& file : {encrypted, deflate64, deep, seven_zip, with_dictionary}) {
    for (const size_t part_bytes : {1, 4096}) {
      for (const std::string& body :
           {file, zip_entry("first") + zip_entry(file), '"' + absl::Base64Escape(file)})
        EXPECT_EQ(relayed(body, part_bytes).step, Step::failed) << absl::CEscape(body);
    }
  }
  const std::string program = "magic numbers: " + seven_zip + "PK\3\4, which begins a ZIP, and so on and on";
  EXPECT_EQ(relayed(program, 1).output, program);
}

TEST_F(Archives, LetOutNoPartOfAnAddressInAPdfsHexOrKernedString) {
  const auto strings = [](char last) {
    return std::array<std::string, 4>{
        std::string("<31302e302E302e343") + last + ">",
        std::string("<FEFF 0031 0030 002E 0030\n002E 0030 002E 0034 003") + last + ">",
        std::string("[<31302e> 20 <302e30> -7.5 <2e343") + last + ">]",
        std::string("[(10.0)-20(.0\\0564") + last + ")-333(7)]"};
  };
  const std::string start = "%PDF-1.4 <</Title ";
  for (size_t part_bytes = 1; part_bytes < 80; ++part_bytes) {
    for (const std::string& string : strings('0')) {
      const Outcome outcome = relayed(start + string + ">>", part_bytes);
      EXPECT_EQ(outcome.step, Step::failed) << string;
      EXPECT_TRUE(start.starts_with(outcome.output)) << string;
    }
    for (const std::string& string : strings('1'))
      EXPECT_EQ(relayed(start + string, part_bytes).output, start + string);
  }
}

TEST_F(Archives, WithAChecksumAreNotEditedWhateverTheirTypeSays) {
  for (const std::string body : {"\x89PNG\r\n\x1a\n tEXt at 10.0.0.40 ", "Obj\1 snappy at 10.0.0.40 ",
                                 "%PDF-1.7 (at 10.0.0.40) /ByteRange [0 9]"}) {
    for (const char* type : {"text/plain", "application/pdf", "application/x-protobuf"}) {
      for (size_t part_bytes = 1; part_bytes <= body.size(); ++part_bytes)
        EXPECT_EQ(relayed(body, part_bytes, {{"Content-Type", type}}).step, Step::failed)
            << type << part_bytes;
    }
  }
}

TEST_F(Archives, PassIfTheyAreCutOrOnlySeemToBeOrNameTheLoopback) {
  const std::string whole = packed(2, packed(0, "listen 127.0.0.1;")) + packed(1, "a") + packed(3, "b") +
                            xz("c") + bzip2("d") + packed(6, "e") + "BZh9 nor bzip2" +
                            stored_zip_entry("listen 127.0.0.1;") +
                            "\x1f\x8b\x08\xff not gzip \x28\xb5\x2f\xfd\xff\xff nor zstd stream\nx^ nor zlib";
  for (size_t length = 1; length <= whole.size(); ++length) {
    const std::string body = whole.substr(0, length);
    for (const size_t part_bytes : {size_t{1}, length}) {
      const Outcome outcome = relayed(body, part_bytes);
      EXPECT_EQ(outcome.step, Step::done) << length;
      EXPECT_EQ(outcome.output, body);
    }
  }
}

}  // namespace
}  // namespace seawall::proxy
