// One voter alone in its layout, so that it votes at once.
#include "ledger/voter.hpp"

#include <gtest/gtest.h>
#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "ledger/rocks_disk.hpp"
#include "tests/ledger/fake_disk.hpp"
#include "tests/ledger/mesh_shape.hpp"

namespace seawall::ledger {
namespace {

constexpr NodeId kSelf{0};

class LoneVoter {
 public:
  explicit LoneVoter(Disk& disk) : disk_(disk) { restart(); }

  void restart() { voter_.emplace(kSelf, ++attempts_, layout_, disk_, 1h); }

  Vote::Kind claim(char key) {
    ToVoter message;
    message.mutable_batch()->set_layout(layout_.id());
    Ask& ask = *message.mutable_batch()->add_asks();
    ask.set_key(std::string(sizeof(Key), key));
    ask.mutable_attempt()->set_number(++attempts_);
    return voter_->step({{kSelf, message.SerializeAsString()}}, now).replies.at(0).second.votes(0).kind();
  }

  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 20s) voter_->step({}, now);
  }

  Instant now{1h};

 private:
  Disk& disk_;
  Layout layout_ = layout_of(mesh_of(1, 1));
  std::optional<Voter> voter_;
  std::uint64_t attempts_ = 0;
};

TEST(Voter, KeepsAKeyForItsRetentionInRunningTime) {
  const TempDirectory folder;
  RocksDisk disk(folder.path(), false, 1h);
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::YES);
  voter.run_for(30min);
  EXPECT_EQ(voter.claim('b'), Vote::YES);

  voter.now += 1000h;  // switched off
  voter.restart();
  voter.run_for(30min);
  EXPECT_EQ(voter.claim('a'), Vote::NO);
  voter.run_for(4min);
  EXPECT_EQ(voter.claim('a'), Vote::YES);
  EXPECT_EQ(voter.claim('b'), Vote::NO);
  EXPECT_FALSE(disk.read_entry(0));
}

TEST(Voter, AFullDiskRefusesNewKeysAndForgetsNone) {
  FakeDisk disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::YES);
  disk.full = true;
  EXPECT_EQ(voter.claim('b'), Vote::ABSTAIN);
  EXPECT_EQ(voter.claim('a'), Vote::NO);
  disk.full = false;
  EXPECT_EQ(voter.claim('b'), Vote::YES);
}

TEST(Voter, SaysNothingThatIsNotOnItsDiskAndResumesByItself) {
  FakeDisk disk;
  LoneVoter voter(disk);
  EXPECT_EQ(voter.claim('a'), Vote::YES);
  disk.failure = FakeDisk::Failure::before_writing;
  EXPECT_EQ(voter.claim('b'), Vote::ABSTAIN);
  disk.failure = FakeDisk::Failure::none;
  voter.run_for(1min);
  EXPECT_EQ(voter.claim('a'), Vote::NO);
  EXPECT_EQ(voter.claim('b'), Vote::YES);
}

/// Fills a small file system under a voter, then frees it. Returns the votes on new and old keys along the
/// way.
std::string votes_as_a_disk_fills(const Path& folder) {
  check_errno(unshare(CLONE_NEWNS), "make a mount namespace");
  check_errno(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
  check_errno(mount("tmpfs", folder.c_str(), "tmpfs", 0, "size=16m"), "mount a small file system");
  RocksDisk disk(folder / "ledger", false, 1h);
  LoneVoter voter(disk);
  std::string votes;
  const auto vote_on = [&](char key) {
    std::this_thread::sleep_for(150ms);  // free space is read ten times a second
    votes += Vote::Kind_Name(voter.claim(key)) + ' ';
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

TEST(VoterDeathTest, RocksDbResumesAfterItsFileSystemWasFull) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a fresh process, all of whose threads see the mount
  const auto run = [] {
    const TempDirectory folder;
    fmt::print(stderr, "{}", votes_as_a_disk_fills(folder.path()));
    return umount(folder.path().c_str());
  };
  EXPECT_EXIT(_exit(run()), testing::ExitedWithCode(0), "^YES ABSTAIN ABSTAIN NO YES $");
}

TEST(Voter, WithoutCopiesItNeverDiscardsADamagedDisk) {
  const TempDirectory folder;
  write_file(folder.path() / "CURRENT", "rubbish");
  RocksDisk disk(folder.path(), false, 1h);
  EXPECT_EQ(LoneVoter(disk).claim('a'), Vote::ABSTAIN);
}

TEST(Layout, HasThreeSeatsWheneverItCan) {
  for (const auto& [origins, gateways, seats, members] :
       {std::array{1, 1, 1, 1}, {1, 2, 3, 3}, {1, 5, 3, 5}, {2, 2, 3, 5}, {3, 2, 3, 6}, {5, 1, 5, 5}}) {
    const Layout layout = layout_of(mesh_of(origins, gateways));
    EXPECT_EQ(layout.seat_count(), seats) << origins << " x " << gateways;
    EXPECT_EQ(layout.members().size(), members) << origins << " x " << gateways;
  }
}

TEST(Layout, IgnoresTheOrderOfTheFile) {
  config::MeshConfig mesh = mesh_of(3, 2);
  const std::uint64_t id = layout_of(mesh).id();
  std::ranges::reverse(mesh.origins);
  std::ranges::reverse(mesh.origins[0].gateways);
  EXPECT_EQ(layout_of(mesh).id(), id);
  EXPECT_NE(layout_of(mesh, {"1"}).id(), id);
}

}  // namespace
}  // namespace seawall::ledger
