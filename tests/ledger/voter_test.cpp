// One voter alone, which is given a new term whenever it has a new run.
#include "ledger/voter/voter.hpp"

#include <gtest/gtest.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "ledger/storage/files.hpp"
#include "ledger/storage/log_store.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/mesh_shape.hpp"
#include "tests/ledger/storage/simulated_disk.hpp"

namespace seawall::ledger {
namespace {

constexpr NodeId kSelf{0};

class LoneVoter {
 public:
  explicit LoneVoter(storage::Store& disk) : disk_(disk) { restart(); }

  void restart(Bookmark earlier = {}) {
    voter_.emplace(kSelf, ++attempts_, disk_, Voter::Settings{.earlier = earlier});
  }

  Vote::Kind claim(char key, Request request = Request::claim, OriginId origin = {}) {
    voter_->step({}, now);
    const Term term{{++terms_}, 1, {{kSelf, voter_->status().run}}};
    Attempt attempt{
        .owner_run = 1, .number = ++attempts_, .stamp = term.number, .origin = origin, .request = request};
    attempt.key.fill(key);
    last_claim_ = attempt;
    std::string batch = header_for(Kind::batch);
    put(batch, BatchHead());
    put_item(batch, attempt);
    const Letters replies =
        voter_->step({{kSelf, wrap(Kind::roster, roster_with({{}, {term}}))}, {kSelf, batch}}, now);
    std::string_view reply = unwrap(replies.at(0).bytes)->body;
    take<ReplyHead>(reply);
    return take<Vote>(reply).value().kind;
  }

  /// Claims the key, and if that wins, says that its outcome is lost.
  Vote::Kind use(char key) {
    const Vote::Kind vote = claim(key);
    if (vote == Vote::Kind::yes) settle_last_claim(State::lost);
    return vote;
  }

  void settle_last_claim(State state) {
    last_claim_.request = Request::update;
    last_claim_.state = state;
    std::string batch = header_for(Kind::batch);
    put(batch, BatchHead());
    put_item(batch, last_claim_);
    voter_->step({{kSelf, batch}}, now);
  }

  void supersede_last_claim() {
    last_claim_ = supersede(last_claim_);
    settle_last_claim(State::freed);
  }

  void hear(Reach reach) {
    reach.set_voter(kSelf.value);
    Reaches kept;
    *kept.add_reaches() = std::move(reach);
    voter_->step({{NodeId{1}, wrap(Kind::reaches, kept)}}, now);
    voter_->step({}, now);
  }

  void hear_of_absence(Duration span) {
    voter_->step({}, now);
    Roster roster = roster_with({{}, {{{++terms_}, 1, {{kSelf, status().run}}}}});
    Roster::Return& back = *roster.add_returns();
    back.set_run(status().run);
    back.set_left_in(2);
    back.set_away_s(span / 1s);
    voter_->step({{kSelf, wrap(Kind::roster, roster)}}, now);
  }

  /// How many keys it lists.
  size_t survey(std::uint32_t limit) {
    Survey survey;
    survey.set_limit(limit);
    const Letters replies = voter_->step({{kSelf, wrap(Kind::survey, survey)}}, now);
    const SurveyReply reply = parse<SurveyReply>(unwrap(replies.at(0).bytes)->body).value();
    size_t keys = 0;
    for (std::string_view items = reply.attempts(); take_item(items);) ++keys;
    return keys;
  }

  [[nodiscard]] Bookmark bookmark() const { return voter_->bookmark(); }
  [[nodiscard]] Reach reach() const { return voter_->reach().value(); }
  [[nodiscard]] Voter::Status status() const { return voter_->status(); }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 20s) voter_->step({}, now);
  }

  Instant now{1h};

 private:
  storage::Store& disk_;
  std::uint32_t terms_ = 0;
  Attempt last_claim_;
  std::optional<Voter> voter_;
  std::uint64_t attempts_ = 0;
};

TEST(Voter, HoldsItsVotesWhileTheirCommitIsWrittenAndWithdrawsThemIfItFails) {
  for (const bool fails : {false, true}) {
    FakeStore disk;
    Voter voter(kSelf, 1, disk, {});
    const Instant now{1h};
    voter.step({}, now);
    const Term term{{1}, 1, {{kSelf, voter.status().run}}};
    std::string batch = header_for(Kind::batch);
    put(batch, BatchHead{7});
    put_item(batch, {.number = 9, .stamp = term.number, .request = Request::claim});
    EXPECT_TRUE(
        voter.step({{kSelf, wrap(Kind::roster, roster_with({{}, {term}}))}, {kSelf, batch}}, now, true)
            .empty());

    if (fails) disk.failure = FakeStore::Failure::before_writing;
    const Letters replies = voter.step({}, now);
    ASSERT_EQ(replies.size(), 1);
    std::string_view reply = unwrap(replies[0].bytes)->body;
    const ReplyHead head = take<ReplyHead>(reply).value();
    EXPECT_EQ(head.batch.id, 7);
    EXPECT_EQ(head.voter_run == 0, fails);
    const Vote vote = take<Vote>(reply).value();
    EXPECT_EQ(vote.number, 9);
    EXPECT_EQ(vote.kind, fails ? Vote::Kind::abstain : Vote::Kind::yes);
  }
}

TEST(Voter, KeepsAKeyForItsRetentionInRunningTime) {
  const TempDirectory folder;
  storage::LogStore disk(folder.path());
  LoneVoter voter(disk);
  EXPECT_EQ(voter.use('a'), Vote::Kind::yes);
  voter.run_for(30min);
  EXPECT_EQ(voter.use('b'), Vote::Kind::yes);

  voter.now += 1000h;  // switched off
  voter.restart();
  voter.run_for(30min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
  voter.run_for(4min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  EXPECT_EQ(voter.claim('b'), Vote::Kind::no);
  EXPECT_GT(disk.begin(), 0);
}

TEST(Voter, ItsOpenClaimsHaveAgedWhileTheLedgerRanWithoutIt) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.use('a'), Vote::Kind::yes);
  voter.restart();
  voter.hear_of_absence(50min);
  EXPECT_EQ(voter.use('b'), Vote::Kind::yes);
  voter.hear_of_absence(50min);  // every later roster says so too
  voter.run_for(9min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
  voter.run_for(2min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  EXPECT_EQ(voter.claim('b'), Vote::Kind::no);
}

TEST(Voter, KeepsASilentOwnersClaimUntilARetentionAfterItIsSettled) {
  const TempDirectory folder;
  storage::LogStore disk(folder.path());
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  voter.run_for(90min);
  voter.now += 3h;  // paused
  voter.run_for(1min);
  voter.restart();
  voter.run_for(90min);
  EXPECT_GT(disk.begin(), 0);
  voter.settle_last_claim(State::lost);
  voter.run_for(59min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
  voter.run_for(2min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  voter.run_for(2h);
  EXPECT_EQ(voter.status().overdue_keys.at(1), 1);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
}

TEST(Voter, DropsItsClaimsOnlyIfItWasAwayUntilTheirOutcomesCouldExpire) {
  for (const Duration absence : {59min, 61min}) {
    FakeStore disk;
    LoneVoter voter(disk);
    EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
    voter.restart();
    voter.hear_of_absence(absence);
    voter.run_for(10min);
    EXPECT_EQ(voter.claim('a'), absence < 1h ? Vote::Kind::no : Vote::Kind::yes);
  }
}

TEST(Voter, FillsAPageOfLostKeysWhileOthersExpire) {
  FakeStore disk;
  LoneVoter voter(disk);
  for (char key = 1; key <= 10; ++key) voter.use(key);
  voter.run_for(1min);
  for (char key = 11; key <= 20; ++key) voter.use(key);
  voter.run_for(59min);
  voter.now += 10s;
  EXPECT_EQ(voter.survey(8), 8);
}

TEST(Voter, DisownsItsPastOnlyIfItsLogOnceReachedFurther) {
  const TempDirectory folder;
  storage::LogStore disk(folder.path());
  LoneVoter voter(disk);
  EXPECT_EQ(voter.use('a'), Vote::Kind::yes);
  Reach reach = voter.reach();
  voter.run_for(2h);
  voter.restart();
  EXPECT_EQ(voter.claim('b'), Vote::Kind::yes);
  voter.hear(reach);
  EXPECT_EQ(voter.status().runs.size(), 2);

  reach.set_end(reach.end() + 1);  // which the second run has used again
  voter.hear(reach);
  EXPECT_EQ(voter.status().runs, std::vector{voter.status().run});
  EXPECT_EQ(voter.status().complete[0], TermNumber());
  const std::uint64_t run = voter.status().run;
  voter.hear(reach);
  EXPECT_EQ(voter.status().run, run);
  EXPECT_EQ(voter.claim('b'), Vote::Kind::no);
}

TEST(Voter, KeepsItsRunOnlyIfItsDiskHasAllThatItSaid) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  const Bookmark first = voter.bookmark();
  const auto keeps_run = [&](const Bookmark& bookmark) {
    voter.restart(bookmark);
    EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
    return voter.status().run == bookmark.run;
  };
  EXPECT_TRUE(keeps_run(first));
  EXPECT_FALSE(keeps_run({first.run, first.end + 1}));
  EXPECT_FALSE(keeps_run(first));  // another has written since
}

TEST(Voter, AFullDiskRefusesNewKeysAndForgetsNone) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  disk.full = true;
  EXPECT_EQ(voter.claim('b'), Vote::Kind::abstain);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
  disk.full = false;
  EXPECT_EQ(voter.claim('b'), Vote::Kind::yes);
}

TEST(Voter, SaysNothingThatIsNotOnItsDiskAndResumesByItself) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  disk.failure = FakeStore::Failure::before_writing;
  EXPECT_EQ(voter.claim('b'), Vote::Kind::abstain);
  disk.failure = FakeStore::Failure::none;
  voter.run_for(1min);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
  EXPECT_EQ(voter.claim('b'), Vote::Kind::yes);
}

/// Fills a small file system under a voter, then frees it. Returns the votes on new and old keys along the
/// way.
std::string votes_as_a_disk_fills(const Path& folder) {
  check_errno(unshare(CLONE_NEWNS), "make a mount namespace");
  check_errno(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
  check_errno(mount("tmpfs", folder.c_str(), "tmpfs", 0, "size=16m"), "mount a small file system");
  storage::LogStore disk(folder / "ledger");
  LoneVoter voter(disk);
  std::string votes;
  const auto vote_on = [&](char key) {
    votes += std::array{"ABSTAIN ", "YES ", "NO "}.at(static_cast<size_t>(voter.claim(key)));
  };
  vote_on('a');
  std::ofstream(folder / "filler") << std::string(20 << 20, 'x');
  vote_on('b');
  voter.run_for(40min);  // the age is saved until that fails too
  vote_on('b');
  std::filesystem::remove(folder / "filler");
  voter.run_for(1min);
  vote_on('a');
  vote_on('b');
  return votes;
}

TEST(VoterDeathTest, ResumesAfterItsFileSystemWasFull) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a fresh process, all of whose threads see the mount
  const auto run = [] {
    const TempDirectory folder;
    fmt::print(stderr, "{}", votes_as_a_disk_fills(folder.path()));
    return umount(folder.path().c_str());
  };
  EXPECT_EXIT(_exit(run()), testing::ExitedWithCode(0), "^YES ABSTAIN ABSTAIN NO YES $");
}

TEST(Voter, StandsForNothingOnceItsDiskHasLostCommits) {
  const TempDirectory folder;
  {
    storage::LogStore earlier(folder.path());
    LoneVoter voter(earlier);
    EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
    voter.restart();
    EXPECT_EQ(voter.claim('b'), Vote::Kind::yes);
    EXPECT_GT(voter.status().complete[0], TermNumber());
  }
  write_file(folder.path() / "journal-0000000000000002", "rubbish");
  storage::LogStore disk(folder.path());
  LoneVoter voter(disk);
  voter.run_for(1min);
  EXPECT_EQ(voter.status().complete[0], TermNumber());
  voter.claim('c');  // so that the next attempt has a number of its own
  EXPECT_EQ(voter.claim('a'), Vote::Kind::no);
}

TEST(Voter, AloneItTellsDamageToItsLastCommitFromATornWrite) {
  const storage::LogStore::Options options{.jobs = {[] { return true; }}};
  const auto disk = std::make_shared<storage::SimulatedDisk>();
  storage::LogStore store(disk, options);
  ASSERT_EQ(LoneVoter(store).claim('a'), Vote::Kind::yes);
  Random random(1);
  for (int cut = 0; cut < 20; ++cut) {
    auto image = disk->after_power_cut(random);
    std::string& journal = image.at(storage::file_name("journal", 1));
    journal.at(journal.rfind(std::string(sizeof(Key), 'a'))) ^= 1;
    storage::LogStore damaged(std::make_shared<storage::SimulatedDisk>(image), options);
    damaged.open();
    EXPECT_TRUE(damaged.has_lost_keys());
  }
}

TEST(Voter, WhenFullItStoresOnlyWhatBecameOfItsOwnClaims) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  disk.full = true;
  voter.settle_last_claim(State::released);
  EXPECT_EQ(disk.end(), 2);
  EXPECT_EQ(voter.claim('b'), Vote::Kind::abstain);
  voter.settle_last_claim(State::released);
  EXPECT_EQ(disk.end(), 2);
}

TEST(Voter, WhenFullItStillStoresThatAClaimIsSuperseded) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::Kind::yes);
  disk.full = true;
  voter.supersede_last_claim();
  EXPECT_GT(disk.end(), 1);
}

TEST(Voter, ADiskWithNoByteToSpareIsClearedWhenItsKeysHaveExpired) {
  const auto disk = std::make_shared<storage::SimulatedDisk>();
  storage::LogStore store(disk, {.generation_records = 10, .jobs = {[] { return true; }}});
  LoneVoter voter(store);
  for (char key = 1; key < 105; ++key) EXPECT_EQ(voter.claim(key), Vote::Kind::yes);
  voter.restart();
  for (int generation = 1; disk->open(storage::file_name("journal", generation + 1)); ++generation)
    disk->remove(storage::file_name("journal", generation));  // its answers have gone already
  disk->capacity -= disk->space().available;
  voter.run_for(59min);
  EXPECT_EQ(voter.claim(105), Vote::Kind::abstain);
  voter.run_for(3min);
  EXPECT_EQ(voter.claim(105), Vote::Kind::yes);
}

TEST(Voter, ARepeatMayJoinOnlyAttemptsAtItsOwnOrigin) {
  FakeStore disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a', Request::claim, {1}), Vote::Kind::yes);
  EXPECT_EQ(voter.claim('a', Request::claim, {1}), Vote::Kind::no);
  EXPECT_EQ(voter.claim('a', Request::repeat, {2}), Vote::Kind::no);
  EXPECT_EQ(voter.claim('a', Request::repeat, {1}), Vote::Kind::yes);
}

}  // namespace
}  // namespace seawall::ledger
