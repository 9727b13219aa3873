#include "proxy/request/outcome.hpp"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "proxy/keys/stored_answer.hpp"
#include "tests/proxy_support/h2_peer.hpp"

namespace seawall::proxy {
namespace {

Head head_of(std::string type, int status = 200) {
  return {.status = status, .fields = {{"content-type", std::move(type)}}};
}

std::string framed(char flags, const std::string& text) {
  return flags + test::h2_number(text.size()) + text;
}

TEST(Outcomes, ACallIsJudgedByItsOwnStatusInTheHeadOrTheTrailers) {
  for (const auto& [code, status] :
       {std::pair("0", 200), {"1", 500}, {"3", 400}, {"10", 409}, {"14", 503}, {"16", 401}, {"259", 500}}) {
    const Answer late{head_of("application/grpc+proto"), "", {{"grpc-status", code}}};
    EXPECT_EQ(stored_status(encode_stored(&late, std::nullopt).value()), status);
    Answer early{late.head};
    early.head.set("grpc-status", code);
    EXPECT_EQ(Outcome::of(early).status, status);
  }
}

TEST(Outcomes, AnyOtherAnswerIsJudgedByItsHead) {
  EXPECT_EQ(Outcome::of({head_of("text/plain"), "", {{"grpc-status", "14"}}}).status, 200);
  EXPECT_EQ(Outcome::of({head_of("application/grpc", 502), "", {{"grpc-status", "3"}}}).status, 502);
}

TEST(Outcomes, OnlyAFailureBeforeAnyMessageCanDecline) {
  const auto declining_status = [](std::string_view body, std::string code) {
    OutcomeReader reader(head_of("application/grpc"));
    reader.add(body);
    reader.end({{"grpc-status", std::move(code)}});
    const std::optional<Head> late = reader.take_late_head();
    return late ? equivalent_status(*late) : 200;
  };
  EXPECT_EQ(declining_status("", "16"), 401);
  EXPECT_EQ(declining_status(framed(0, "paid"), "16"), 200);
  EXPECT_EQ(declining_status("", "6"), 200);
}

TEST(Outcomes, GrpcWebHasItsStatusInItsLastFrameHoweverThatIsCut) {
  const std::string trailers = framed('\x80', "grpc-message: a:b\r\ngrpc-status: 16\r\n");
  for (const std::string& message : {std::string(), framed(0, framed('\x80', "grpc-status:3\r\n"))}) {
    for (const bool is_text : {false, true}) {
      OutcomeReader reader(head_of(is_text ? "application/grpc-web-text" : "application/grpc-web+proto"));
      for (const char byte :
           is_text ? absl::Base64Escape(message) + absl::Base64Escape(trailers) : message + trailers)
        reader.add({&byte, 1});
      reader.end({});
      EXPECT_EQ(reader.outcome().status, 401);
      EXPECT_EQ(reader.take_late_head().has_value(), message.empty());
    }
  }
}

}  // namespace
}  // namespace seawall::proxy
