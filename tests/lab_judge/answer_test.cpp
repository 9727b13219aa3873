// What a client makes of the application's answers, as they were sent and as a gateway might change them.
#include "lab/traffic/answer.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "lab/traffic/text.hpp"

namespace seawall::lab::traffic {
namespace {

const Endpoint kApplication{*IpAddress::parse("10.7.0.2"), 8080};

TEST(Answer, AnyChangedByteOfALongBodyShows) {
  const Answer answer(1, 2, Style::plain);
  const Answer::Message message = answer.message(5000, kApplication);
  EXPECT_TRUE(answer.compare(message.head, message.body, message.body, true).intact);
  for (size_t byte = 0; byte < message.body.size(); byte += 7) {
    std::string body = message.body;
    body[byte] ^= 1;
    ASSERT_FALSE(answer.compare(message.head, body, body, true).intact) << byte;
  }
}

TEST(Answer, ALookAlikeMustKeepItsFieldsAndItsCoding) {
  const Answer answer(1, 2, Style::look_alike);
  const Answer::Message message = answer.message(600, kApplication);
  EXPECT_TRUE(answer.compare(message.head, message.body, message.body, true).fields_intact);
  const std::string zeroed = absl::StrReplaceAll(message.head, {{"2.1.0.4", "0.0.0.0"}});
  EXPECT_FALSE(answer.compare(zeroed, message.body, message.body, true).fields_intact);

  const Answer compressed(1, 2, Style::look_alike_gzip);
  const Answer::Message coded = compressed.message(600, kApplication);
  const std::string decoded = gunzip(coded.body);
  EXPECT_TRUE(compressed.compare(coded.head, coded.body, decoded, true).intact);
  EXPECT_FALSE(compressed.compare(coded.head, decoded, decoded, true).intact);
}

TEST(Answer, OnlyTheAddressInALeakyBodyMayChange) {
  const Answer answer(1, 2, Style::leak_in_body);
  const Answer::Message message = answer.message(600, kApplication);
  const auto read = [&](const std::string& body) { return answer.compare(message.head, body, body, true); };
  const std::string hidden =
      absl::StrReplaceAll(message.body, {{"http://10.7.0.2:8080", "https://pay.test"}});
  ASSERT_NE(hidden, message.body);
  EXPECT_TRUE(read(hidden).intact);
  EXPECT_EQ(read(hidden).checked_bytes, message.checked_bytes);
  EXPECT_FALSE(read(hidden.substr(0, hidden.size() - 1)).intact);
  EXPECT_FALSE(read(hidden.substr(0, message.checked_bytes)).intact);
}

}  // namespace
}  // namespace seawall::lab::traffic
