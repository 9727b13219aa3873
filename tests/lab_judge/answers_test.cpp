// Whose answer a client may read, and what may be done to it: declined attempts, borrowed keys, innocent
// answers.
#include "story.hpp"

namespace seawall::lab::test {
namespace {

using history::Attempt;
using history::Receipt;
using testing::ElementsAre;
using testing::IsEmpty;

/// Try `number` of a request, on a connection of its own, with the answer that the application made for it.
struct Try {
  Try(std::uint64_t request, int number, int status) {
    const double sent_s = 10 * request + number;
    const std::uint64_t nonce = 100 * request + number;
    attempt = {at(sent_s + 0.2), at(sent_s), request, number, nonce, 0};
    attempt.status = status;
    attempt.answer_for = 7;
    attempt.nonce = nonce;
    receipt = {at(sent_s + 0.1), 0, history::Sender::client, request, number, 7, nonce, status};
    receipt.declined = status == 429;
  }

  Attempt attempt;
  Receipt receipt;
};

report::Report judge(const std::vector<history::Record>& records) {
  Story story;
  story.add(history::Request{.at = at(10), .id = 1, .hash = 7});
  for (const history::Record& record : records) {
    story.add(record);
    if (const auto* attempt = std::get_if<Attempt>(&record); attempt != nullptr && attempt->position == 0)
      story.add(history::Connection{.at = at(100), .established = attempt->sent, .id = attempt->connection});
  }
  return story.judge();
}

TEST(Declined, AttemptsAreNeitherDuplicatesNorAnswers) {
  const Try first(1, 0, 429);
  const Try second(1, 1, 200);
  const Try third(1, 2, 200);
  EXPECT_EQ(judge({first.attempt, first.receipt}).answered, 0);

  const report::Report retried = judge({first.attempt, first.receipt, second.attempt, second.receipt});
  EXPECT_THAT(violations(retried), IsEmpty());
  EXPECT_EQ(retried.answered, 1);
  EXPECT_THAT(violations(judge({first.attempt, first.receipt, second.attempt, second.receipt, third.attempt,
                                third.receipt})),
              ElementsAre("exactly_once: duplicate"));
}

TEST(Declined, AttemptsLeaveTheKeyUnused) {
  const Try first(1, 0, 429);
  Try retry(1, 1, 429);
  retry.attempt.nonce = first.attempt.nonce;
  EXPECT_THAT(violations(judge({first.attempt, first.receipt, retry.attempt})),
              ElementsAre("exactly_once: declined answer stored"));

  retry.attempt.nonce = 0;
  retry.attempt.status = 409;
  EXPECT_THAT(violations(judge({first.attempt, first.receipt, retry.attempt})),
              ElementsAre("cap: conflict on an unused key"));
}

TEST(Declined, AnAttemptLeavesNoHoleEvenIfItsAnswerWasNeverRead) {
  Try first(1, 0, 429);
  first.attempt = {at(21), at(10), 1, 0, 5, 0, false, history::Ending::reset};
  Try next(2, 0, 200);
  next.attempt = {at(21), at(10), 2, 0, 5, 1, false, history::Ending::reset};
  const history::Request second{.at = at(10), .id = 2, .hash = 7};
  EXPECT_THAT(violations(judge({second, first.attempt, first.receipt, next.attempt, next.receipt})),
              IsEmpty());
  EXPECT_THAT(violations(judge({second, first.attempt, next.attempt, next.receipt})),
              ElementsAre("exactly_once: hole"));
}

TEST(Refused, OnlyAnAnswerThatNamesItsReasonLeavesNoHole) {
  Attempt first{at(21), at(10), 1, 0, 5, 0};
  first.status = 400;
  Try next(2, 0, 200);
  next.attempt = {at(21), at(10), 2, 0, 5, 1, false, history::Ending::reset};
  const history::Request second{.at = at(10), .id = 2, .hash = 7};
  const auto has_hole = testing::Contains("exactly_once: hole");
  EXPECT_THAT(violations(judge({second, first, next.attempt, next.receipt})), has_hole);
  first.reason = "bad_request";
  EXPECT_THAT(violations(judge({second, first, next.attempt, next.receipt})), testing::Not(has_hole));
}

TEST(Borrowed, AKeyGetsAConflictOrAnAnswerOfItsOwnButNeverTheLenders) {
  const Try lender(1, 0, 200);
  const history::Request request{
      .at = at(20), .id = 2, .purpose = history::Purpose::borrowed, .hash = 7, .lender = 1};
  Try stranger(2, 0, 200);
  EXPECT_THAT(
      violations(judge({lender.attempt, lender.receipt, request, stranger.attempt, stranger.receipt})),
      IsEmpty());

  stranger.attempt.nonce = lender.attempt.nonce;
  EXPECT_THAT(violations(judge({lender.attempt, lender.receipt, request, stranger.attempt})),
              ElementsAre("exactly_once: answer to a stranger"));

  stranger.attempt.nonce = 0;
  stranger.attempt.status = 409;
  const report::Report refused = judge({lender.attempt, lender.receipt, request, stranger.attempt});
  EXPECT_THAT(violations(refused), IsEmpty());
  EXPECT_EQ(refused.requests, 1);
}

TEST(Innocent, AnAnswerThatNamesNoOriginComesUnchanged) {
  for (bool Attempt::* const part : {&Attempt::intact, &Attempt::fields_intact}) {
    Try only(1, 0, 402);
    only.receipt.look_alike = true;
    EXPECT_THAT(violations(judge({only.attempt, only.receipt})), IsEmpty());
    only.attempt.*part = false;
    const report::Report report = judge({only.attempt, only.receipt});
    EXPECT_THAT(violations(report), ElementsAre("hidden_origin: innocent answer changed"));
    EXPECT_EQ(report.answered, 0);
  }
}

}  // namespace
}  // namespace seawall::lab::test
