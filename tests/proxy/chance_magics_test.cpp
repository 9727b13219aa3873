#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "proxy/coding/base64_letters.hpp"
#include "proxy/hiding/body_masker.hpp"

namespace seawall::proxy {
namespace {

class ChanceMagics : public testing::Test {
 protected:
  bool passes(std::string_view body, size_t part_bytes = SIZE_MAX) {
    using Step = BodyMasker::Step;
    BodyMasker masker(hider, viewer, head);
    Step step = Step::needs_input;
    for (std::string_view rest = body; step == Step::needs_input || step == Step::went_on;
         step = masker.step()) {
      if (step == Step::went_on) continue;
      const std::string_view part = rest.substr(0, part_bytes);
      rest.remove_prefix(part.size());
      masker.add(std::string(part), rest.empty());
    }
    return step == Step::done && masker.output() == body;
  }

  std::string draw(std::string_view alphabet, size_t length) {
    std::string word;
    while (word.size() < length) word += alphabet[random() % alphabet.size()];
    return word;
  }

  std::string token(size_t kind) {
    const auto hex = [&](size_t length) { return draw(alphabets[1], length); };
    const auto bytes = [&](size_t length) { return absl::HexStringToBytes(hex(2 * length)); };
    const auto claims = [&] {
      return fmt::format(R"({{"sub":"{}","iat":{}}})", draw(base62, 24), random() >> 33);
    };
    switch (kind) {
      case 0:
        return fmt::format("{}-{}-4{}-{}-{}", hex(8), hex(4), hex(3), hex(4), hex(12));
      case 1:
        return "pi_" + draw(base62, 24) + "_secret_" + draw(base62, 25);
      case 2:  // a JWT
        return "eyJhbGciOiJIUzI1NiJ9." + absl::WebSafeBase64Escape(claims()) + "." +
               absl::WebSafeBase64Escape(bytes(32));
      case 3:  // a cookie of Rails
        return absl::Base64Escape(R"({"_rails":{"message":")" + absl::Base64Escape(claims()) + "\"}}") +
               "--" + hex(40);
      case 4:
        return absl::Base64Escape(absl::Base64Escape(bytes(16 + random() % 50)));
      default:
        return draw(alphabets.at(kind % 5), 16 + random() % 50);
    }
  }

  /// Each x of the shape becomes a letter of the alphabet.
  std::string fill(std::string shape, std::string_view alphabet) {
    for (char& letter : shape) letter = letter == 'x' ? draw(alphabet, 1)[0] : letter;
    return shape;
  }

  std::string bytes(size_t count) {
    std::string drawn;
    while (drawn.size() < count) drawn += static_cast<char>(random());
    return drawn;
  }

  std::string jwt(size_t signature_bytes) {
    const std::string claims = fill(R"({"sub":"xxxxxxxxxxxxxxxx","jti":"xxxxxxxxxxxxxxxxxxxxxx"})", base62);
    return absl::WebSafeBase64Escape(R"({"alg":"RS256","typ":"JWT"})") + "." +
           absl::WebSafeBase64Escape(claims) + "." + absl::WebSafeBase64Escape(bytes(signature_bytes));
  }

  std::array<std::string, 20> draw_usual_ids() {
    const std::string& hex = alphabets[1];
    const std::string digits = hex.substr(0, 10);
    return {fill("xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx", hex),
            fill("{xxxxxxxx-xxxx-4xxx-xxxx-xxxxxxxxxxxx}", digits + "ABCDEF"),
            fill("00-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-01", hex),
            fill("xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx:xx", hex),
            fill("xxx-xxxxxxx-xxxxxxx", digits),
            fill("xxx.xxx.xxx-xx", digits),
            draw(digits, 6 + random() % 14),
            draw(hex, 24),
            draw(hex, 64),
            draw(alphabets[0], 26),
            draw(base62, 27),
            "pi_" + draw(base62, 24),
            draw(alphabets[4], 21),
            absl::Base64Escape(bytes(16 + random() % 49)),
            absl::Base64Escape(bytes(256)),
            absl::WebSafeBase64Escape(bytes(16 + random() % 49)),
            absl::StrReplaceAll(absl::Base64Escape(bytes(64)), {{"+", "%2B"}, {"/", "%2F"}, {"=", "%3D"}}),
            absl::StrReplaceAll(absl::Base64Escape(bytes(64)), {{"+", "\\u002B"}, {"/", "\\/"}}),
            jwt(32),
            jwt(256)};
  }

  std::mt19937_64 random{1};
  const std::string base62{base64::kAlphanumerics};
  const std::array<std::string, 5> alphabets = {"0123456789ABCDEFGHJKMNPQRSTVWXYZ", "0123456789abcdef",
                                                base62, base62 + "+/", base62 + "-_"};
  Hider hider{{.known = {*IpAddress::parse("10.0.0.40")}}};
  Head request{.method = "POST", .fields = {{"Host", "a"}}};
  Head head{.status = 200, .fields = {{"Content-Type", "application/json"}}};
  Viewer viewer{true, request, ""};
};

TEST_F(ChanceMagics, RandomIdsPass) {
  for (int page = 0; page < 1000; ++page) {
    std::string body;
    for (int id = 0; id < 100; ++id) body += '"' + draw(alphabets.at(id % 5), 16 + random() % 50) + "\",";
    ASSERT_TRUE(passes(body)) << body;
  }
}

// Each --gtest_random_seed=N tries another 100,000.
TEST_F(ChanceMagics, TokensOfTheUsualKindsPass) {
  random.seed(GTEST_FLAG_GET(random_seed));
  hider = Hider({.known = {*IpAddress::parse("10.0.0.40"), *IpAddress::parse("fd00::17")}});
  for (int page = 0; page < 1000; ++page) {
    const bool is_grpc = page % 4 == 0;
    head.set("Content-Type", is_grpc ? "application/grpc" : "application/json");
    std::string body;
    for (size_t id = 0; id < 100; ++id) {
      const std::string word = token((id + page) % 10);
      const auto size = static_cast<char>(word.size());
      const std::string field =
          word.size() < 128 ? std::string{'\n', size} + word : std::string{'\n', size, 1} + word;
      body += is_grpc ? std::string{0, 0, 0, 0, static_cast<char>(field.size())} + field : '"' + word + "\",";
    }
    ASSERT_TRUE(passes(body, page % 3 == 0 ? 1 + random() % 2000 : SIZE_MAX)) << absl::CEscape(body);
  }
}

// 100,000 of them. Each round of --gtest_repeat draws new ones.
TEST_F(ChanceMagics, UsualIdsAndTokensPassInBodiesAndHeaders) {
  static std::uint64_t round = 0;
  random.seed(++round);
  Hider::Addresses addresses;
  for (const char* text : {"10.0.0.4", "172.16.5.9", "192.168.1.20", "203.0.113.7", "fd00::4", "2001:db8::7"})
    addresses.known.push_back(*IpAddress::parse(text));
  hider = Hider(addresses);
  for (int page = 0; page < 5000; ++page) {
    std::string body = "{";
    std::vector<Field> fields;
    for (const std::string& id : draw_usual_ids()) {
      body += R"("id":")" + id + "\",";
      fields.push_back(page % 2 == 0 ? Field{"Request-Id", id} : Field{"Set-Cookie", "s=" + id + "; Secure"});
    }
    body.back() = '}';
    ASSERT_TRUE(passes(body, page % 4 == 0 ? 1 + random() % 500 : SIZE_MAX)) << body;
    TextMasker masker(hider, viewer);
    masker.options.is_field = true;
    masker.mask(fields);
    ASSERT_FALSE(masker.has_changed() || masker.is_spoiled()) << body;
  }
}

TEST_F(ChanceMagics, IdsThatSpellAShortMagicPass) {
  for (const char* magic : {"BCJNG", "KLUv_", "KLUv/", "Td6WFo", "H4sI", "Qlpo", "eJw", "JVBERi", "iVBORw"}) {
    for (int id = 0; id < 2000; ++id) {
      const std::string& alphabet = alphabets.at(id % 5);
      std::string body = '"' + draw(alphabet, id % 2 == 0 ? 0 : 1 + random() % 9) + magic;
      body += draw(alphabet, random() % 30) + '"';
      ASSERT_TRUE(passes(body, 1 + random() % 50)) << body;
    }
  }
}

TEST_F(ChanceMagics, AFileThatCannotBeSearchedCountsOnlyWhereAWordBegins) {
  // LZ4, LZ4 with its size, 7z, RAR, and zstd with a dictionary.
  for (const char* hex : {"04224d186440a7010000806100000000", "04224d186c4001000000000000004901000080610000",
                          "377abcaf271c0004", "526172211a070100", "28b52ffd01580709000061"}) {
    const std::string word = absl::Base64Escape(absl::HexStringToBytes(hex));
    for (const size_t part_bytes : {1, 3, 100}) {
      for (const char* before : {"", "\"", "base64,", "base64%2C", "line\\n", "\\u0022"})
        EXPECT_FALSE(passes(before + word, part_bytes)) << before << word;
      EXPECT_TRUE(passes("\"01J9ZK3M7Q" + word, part_bytes)) << word;
    }
  }
}

}  // namespace
}  // namespace seawall::proxy
