#include "ledger/compression.hpp"

#include <gtest/gtest.h>

#include "ledger/keys/keyring.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

TEST(Compression, ASealedAnswerComesBackWhetherOrNotItShrank) {
  Keyring keyring({});
  Random random(1);
  std::string noise(1000, '\0');
  std::ranges::generate(noise, [&] { return static_cast<char>(random()); });
  const std::string text(kMaxAnswerBytes, 'a');
  // An answer that is itself compressed must not be expanded.
  for (const std::string& answer : {std::string(), noise, text, compress_answer(text).value()}) {
    const std::string sealed = keyring.seal(key_number(1), "binding", answer);
    EXPECT_LE(sealed.size(), std::min<size_t>(answer.size(), 1000) + 40);
    EXPECT_EQ(keyring.open(key_number(1), "binding", sealed), answer);
    EXPECT_EQ(keyring.open(key_number(2), "binding", sealed), std::nullopt);
  }
}

TEST(Compression, OneAnswerLeavesNoTraceInTheNext) {
  const std::string answer =
      R"(HTTP/1.1 200 OK, {"status":"succeeded","secret":"8fj39dk20slq7vn4", "amount":1})";
  const auto first = compress_answer(answer);
  ASSERT_TRUE(first);
  compress_answer(answer + answer);
  EXPECT_EQ(compress_answer(answer), first);
}

TEST(Compression, AnswersOfAnySizeComeBackAfterOnesThatDidNotShrink) {
  Random random(1);
  for (size_t size = 200; size < kMaxAnswerBytes; size += size / 3) {
    std::string noise(size, '\0');
    std::ranges::generate(noise, [&] { return static_cast<char>(random()); });
    EXPECT_EQ(compress_answer(noise), std::nullopt) << size;
    std::string answer;
    while (answer.size() < size)
      answer += R"({"status":"pending","amount":)" + std::to_string(random.below(100'000)) + "},";
    const std::string compressed = compress_answer(answer).value();
    EXPECT_LT(compressed.size(), answer.size() * 2 / 3) << size;
    EXPECT_EQ(expand_answer(compressed), answer) << size;
  }
}

}  // namespace
}  // namespace seawall::ledger
