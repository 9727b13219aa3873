// Seeded bodies of every type, in every coding, cut anywhere, with the head leaving at any moment. A planted
// address never arrives, and a body without one arrives byte for byte.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "proxy/hiding/body_masker.hpp"
#include "proxy/hiding/frame_masker.hpp"
#include "tests/proxy_support/coder.hpp"

namespace seawall::proxy {
namespace {

using Step = BodyMasker::Step;
using Text = std::string_view;

/// Each has one spelling of 10.20.1.23 or fd00::17, which only '7' and '3' tell from its mask.
constexpr std::array<Text, 16> kPlanted = {"10.20.1.23",
                                           "10.20.1.23:8080",
                                           "http://10.20.1.23:8080/next",
                                           R"(https:\/\/10.20.1.23\/a)",
                                           "::ffff:10.20.1.23",
                                           "%2F10%2E20%2E1%2E23",
                                           "10&#46;20&#46;1&#46;23",
                                           "ip-10-20-1-23",
                                           R"(IP\u002D10\u002D20\u002D1\u002D23)",
                                           "9F86D081884CFE66.10.20.1.23",
                                           "api-v2.10.20.1.23.nip.io",
                                           "10.20.1.23.80",
                                           "[fd00::17]:80",
                                           "db:fd00::17",
                                           "%5Bfd00%3A%3A17%5D",
                                           "10.20.1.23:8080:_connect:_connection_refused,_retry"};
constexpr std::array<Text, 18> kLookAlikes = {"10.20.1.2",
                                              "10.20.1.230",
                                              "110.20.1.23",
                                              "0.20.1.23",
                                              "Rp10.020.001.023",
                                              "1.3.10.20.1.23",
                                              "10.20.1.23.1",
                                              "169083159",
                                              "10_20_1_23",
                                              "trip-10-20-1-23",
                                              "payouts-2026-10-20-1-23.csv",
                                              "http://10.20.1.24:8080/x",
                                              "https",
                                              "fd00::1",
                                              "fd00::170",
                                              "2001:fd00::17",
                                              "2027-01-07T10:00:00.400Z",
                                              "Chrome/120.0.0.0"};

enum class Shape : std::uint8_t { words, utf16_le, utf16_be, protobuf, framed_words, framed_protobuf };
struct Type {
  Text name;
  Shape shape;
  bool keeps_length = true;
};
constexpr std::array<Type, 12> kTypes = {{{"application/json", Shape::words, false},
                                          {"text/event-stream", Shape::words, false},
                                          {"", Shape::words, false},
                                          {"application/octet-stream", Shape::words},
                                          {"text/plain; charset=utf-16", Shape::utf16_le},
                                          {"text/csv", Shape::utf16_be},
                                          {"application/vnd.ms-excel", Shape::utf16_le},
                                          {"application/x-protobuf", Shape::protobuf},
                                          {"application/octet-stream", Shape::protobuf},
                                          {"application/connect+json", Shape::framed_words},
                                          {"application/grpc-web+json", Shape::framed_words},
                                          {"application/grpc-web+proto", Shape::framed_protobuf}}};
constexpr std::array<Text, 7> kCodings = {"identity", "gzip",        "deflate", "br",
                                          "zstd",     "UTF-8, gzip", "gzip, br"};

/// Bytes, and beside each whether it may change ('x') or not ('.').
struct Body {
  std::string bytes;
  std::string may_change;

  void add(Text more, bool is_planted = false) {
    bytes += more;
    may_change.append(more.size(), is_planted ? 'x' : '.');
  }
  void add(const Body& more) {
    bytes += more.bytes;
    may_change += more.may_change;
  }
  [[nodiscard]] std::string around(size_t at) const {
    return bytes.substr(at - std::min<size_t>(at, 40), 100);
  }
  [[nodiscard]] bool is_innocent() const { return may_change.find('x') == Text::npos; }
};

class Maker {
 public:
  explicit Maker(std::uint64_t seed) : random(seed), plants_(random.chance(0.6)) {}

  auto pick(const auto& choices) { return choices[random.below(choices.size())]; }

  Body body(Shape shape) {
    if (shape == Shape::words) return words();
    if (shape == Shape::protobuf) return protobuf(0);
    Body out;
    if (shape == Shape::utf16_le || shape == Shape::utf16_be) {
      const Body narrow = words();
      for (size_t i = 0; i < narrow.bytes.size(); ++i) {
        std::string unit =
            narrow.bytes[i] == ' ' && random.chance(0.5) ? "k0" : std::string{narrow.bytes[i], 0};
        if (shape == Shape::utf16_be) std::swap(unit[0], unit[1]);
        out.add(unit, narrow.may_change[i] == 'x');
      }
      return out;
    }
    for (size_t count = 1 + random.below(4); count > 0; --count) {
      const Body message = shape == Shape::framed_words ? words() : protobuf(0);
      std::string header(1, '\0');
      append_little_endian(header, __builtin_bswap32(message.bytes.size()), 4);
      out.add(header);
      out.add(message);
    }
    return out;
  }

  /// At a few places or, if it is short, now and then at all.
  std::vector<std::string> cut(Text bytes) {
    const size_t longest =
        bytes.size() < 2000 && random.chance(0.2) ? 1 : 1 + bytes.size() / (1 + random.below(6));
    std::vector<std::string> parts;
    do {
      parts.emplace_back(bytes.substr(0, 1 + random.below(longest)));
      bytes.remove_prefix(parts.back().size());
    } while (!bytes.empty());
    return parts;
  }

  std::string coded(Text codings, std::string bytes) {
    for (const Text coding : list_items(codings)) {
      const test::Coder coder = test::make_coder(coding);
      const std::vector<std::string> parts = cut(bytes);
      bytes.clear();
      for (const std::string& part : parts)
        bytes += coder(part, random.chance(0.7) ? test::Flush::yes : test::Flush::no);
      bytes += coder("", test::Flush::finish);
    }
    return bytes;
  }

  Random random;

 private:
  void add_word(Body& out) {
    if (plants_ && random.chance(0.15)) return out.add(pick(kPlanted), true);
    if (random.chance(0.6)) return out.add(pick(kLookAlikes));
    for (size_t count = pick(std::array{1, 1, 3, 50}); count > 0; --count)
      out.add(fmt::format("{:x}", random()));
  }

  Body words() {
    Body out;
    add_word(out);
    for (size_t count = pick(std::array{0, 2, 20, 100}); count > 0; --count) {
      out.add(" ");
      add_word(out);
    }
    return out;
  }

  static std::string varint(std::uint64_t value) {
    std::string bytes;
    for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
    return bytes + static_cast<char>(value);
  }

  /// It begins with an id. The tags of fields 6 and 7 are digits.
  Body protobuf(int depth) {
    Body out;
    out.add(
        "\x0a\x04"
        "ch_1");
    for (size_t count = 1 + random.below(8); count > 0; --count) {
      const std::uint64_t number = random.chance(0.5) ? 6 + random.below(2) : 1 + random.below(20);
      if (random.chance(0.3)) {
        out.add(varint(number << 3) + varint(random() >> random.below(64)));
        continue;
      }
      Body value;
      if (depth < 3 && random.chance(0.2)) {
        value = protobuf(depth + 1);
      } else {
        if (random.chance(0.3)) value.add("failed at ");
        add_word(value);
      }
      out.add(varint(number << 3 | 2) + varint(value.bytes.size()));
      out.add(value);
    }
    return out;
  }

  bool plants_;
};

/// `got` may be only the start. Says what is wrong with it, if anything.
std::string fault_in(const Body& sent, Text got, bool keeps_length, bool is_whole) {
  size_t at = 0;
  for (const char byte : got) {
    if (at >= sent.bytes.size() && keeps_length) return "it has grown";
    if (at < sent.bytes.size() && sent.may_change[at] == 'x') {
      if (byte == '3' || byte == '7') return "an address arrived: " + sent.around(at);
      if (keeps_length) ++at;
      if (keeps_length || byte != ' ') continue;
      at = std::min(sent.may_change.find('.', at), sent.bytes.size());
    }
    if (at >= sent.bytes.size() || sent.bytes[at] != byte) return "changed: " + sent.around(at);
    ++at;
  }
  const size_t missing = keeps_length ? at : sent.may_change.find('.', at);
  return is_whole && missing < sent.bytes.size() ? "its end is missing" : "";
}

class HidingProperty : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint64_t kSeedsEach = 1500;

  void check_body(std::uint64_t seed) {
    Maker maker(seed);
    const Type type = maker.pick(kTypes);
    const Text codings = maker.pick(kCodings);
    const Body body = maker.body(type.shape);
    const std::string sent = maker.coded(codings, body.bytes);
    const std::vector<std::string> parts = maker.cut(sent);
    const size_t head_leaves = maker.random.chance(0.3) ? parts.size() : maker.random.below(parts.size());
    const bool has_length = maker.random.chance(0.3);
    SCOPED_TRACE(fmt::format("seed {}: {} in {}", seed, type.name, codings));

    Head head{.status = 200, .fields = {{"Content-Encoding", std::string(codings)}}};
    if (!type.name.empty()) head.set("Content-Type", type.name);
    if (has_length) head.set("Content-Length", std::to_string(sent.size()));
    BodyMasker masker(hider, viewer, head);
    bool length_has_left = false;
    Step step = Step::needs_input;
    for (size_t i = 0; i < parts.size() && step == Step::needs_input; ++i) {
      if (i == head_leaves) masker.commit(length_has_left = has_length && !masker.has_changed());
      masker.add(parts[i], i + 1 == parts.size());
      do step = masker.step();
      while (step == Step::went_on);
    }
    if (body.is_innocent())
      EXPECT_TRUE(step == Step::done && masker.output() == sent && !masker.has_changed());
    const bool may_be_cut =
        head_leaves < parts.size() && codings != "identity" && (has_length || codings == "gzip, br");
    EXPECT_TRUE(step == Step::done || (step == Step::failed && may_be_cut));
    if (length_has_left && step == Step::done) EXPECT_EQ(masker.output().size(), sent.size());
    test::Decoded read{masker.output(), true};
    for (auto items = list_items(masker.is_decoded() ? "" : codings); !items.empty(); items.pop_back()) {
      const test::Decoded inner = test::decoded(items.back(), read.text);
      read = {inner.text, read.is_whole && inner.is_whole};
    }
    EXPECT_TRUE(read.is_whole || step != Step::done);
    EXPECT_EQ(fault_in(body, read.text, type.keeps_length, step == Step::done), "");
  }

  void check_message(std::uint64_t seed) {
    Maker maker(seed);
    const Shape shape =
        maker.pick(std::array{Shape::words, Shape::utf16_le, Shape::utf16_be, Shape::protobuf});
    const Body message = maker.body(shape);
    Body frames;
    for (size_t at = 0; at < message.bytes.size();) {
      const size_t size = std::min(1 + maker.random.below(125), message.bytes.size() - at);
      const int opcode = at > 0 ? 0 : shape == Shape::words ? 1 : 2;
      const int last = at + size == message.bytes.size() ? 0x80 : 0;
      frames.add(std::string{static_cast<char>(opcode | last), static_cast<char>(size)});
      frames.add(Body{message.bytes.substr(at, size), message.may_change.substr(at, size)});
      at += size;
    }
    FrameMasker masker(hider, viewer);
    std::string input;
    std::string out;
    for (const std::string& part : maker.cut(frames.bytes)) {
      Text unread = input += part;
      do ASSERT_TRUE(masker.mask(unread, out)) << seed;
      while (masker.is_busy());
      input.erase(0, input.size() - unread.size());
    }
    EXPECT_EQ(fault_in(frames, out, true, true), "") << seed;
  }

  Hider hider{{.known = {*IpAddress::parse("10.20.1.23"), *IpAddress::parse("fd00::17")}}};
  Head request{.method = "GET", .target = "/", .fields = {{"Host", "pay.example"}}};
  Viewer viewer{true, request, ""};
};

INSTANTIATE_TEST_SUITE_P(, HidingProperty, testing::Range<std::uint64_t>(0, 4));

// --gtest_random_seed=N tries others.
TEST_P(HidingProperty, APlantedAddressNeverArrivesAndNothingElseChanges) {
  const std::uint64_t first = (std::uint64_t{4} * GTEST_FLAG_GET(random_seed) + GetParam()) * kSeedsEach;
  for (std::uint64_t seed = first; seed < first + kSeedsEach && !HasFailure(); ++seed) {
    check_body(seed);
    check_message(seed);
  }
}

}  // namespace
}  // namespace seawall::proxy
