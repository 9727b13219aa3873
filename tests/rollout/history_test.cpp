#include <gmock/gmock.h>

#include "rollout/recovery.hpp"
#include "tests/rollout/paper_store.hpp"

namespace seawall::rollout {
namespace {

using testing::ElementsAre;

stored::Receipt make_receipt(std::uint64_t version, const std::string& user, size_t undo_bytes) {
  stored::Receipt receipt;
  receipt.set_version(version);
  receipt.set_user(user);
  receipt.set_id(std::to_string(version));
  receipt.set_undo_bytes(undo_bytes);
  return receipt;
}

TEST(History, AFeedPushesOutOnlyItsOwnWrites) {
  History history;
  history.add(make_receipt(1, "person", 10));
  for (size_t i = 0; i < kReceiptsPerUser; ++i)
    ASSERT_TRUE(history.add(make_receipt(2 + i, "feed", 10)).receipts.empty());
  const History::Evicted evicted = history.add(make_receipt(2 + kReceiptsPerUser, "feed", 10));
  EXPECT_THAT(evicted.receipts, ElementsAre(Version{2}));
  EXPECT_THAT(evicted.undos, ElementsAre(Version{2}));
  EXPECT_EQ(history.find("feed", "2"), nullptr);
  EXPECT_EQ(history.find("feed", "1"), nullptr);
  EXPECT_NE(history.find("person", "1"), nullptr);
}

TEST(History, UndoDataThatIsEvictedAtOnceIsNotPutAndErasedInOneWrite) {
  test::VirtualTime time;
  Quorum quorum{time};
  PaperStore store(quorum);
  LogWriter writer(store, quorum.term, {}, [] {});
  History history;
  for (const std::uint64_t version : {1, 2}) {
    const stored::Receipt receipt = make_receipt(version, "feed", kUndoBytesPerUser);
    writer.add_version(receipt, {.applied = {.undo = {{"page"}}}}, history.add(receipt), std::nullopt);
  }
  time.run_for(1s);
  EXPECT_EQ(writer.stored().head(), 2);
  EXPECT_EQ(std::ranges::count(quorum.entries, "page", [](const auto& entry) { return entry.second; }), 1);
}

}  // namespace
}  // namespace seawall::rollout
